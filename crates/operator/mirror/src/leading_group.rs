//! Which group of publishers gets receipts.
//!
//! After a change of `publishers`, a majority of the former group can run beside the new one. Neither sees the other, and the
//! epoch of one would supersede what the other has acknowledged since its comparison with the mirrors.

use std::time::Instant;

use parking_lot::Mutex;
use tpir_replication::{HeadReply, RECEIPT_LIFETIME};

/// The replica count of the group that had a leader first, and when that leader last replied.
#[derive(Default)]
pub(crate) struct LeadingGroup(Mutex<Option<(usize, Instant)>>);

impl LeadingGroup {
    /// `reply` is a publisher's.
    pub fn record_reply(&self, reply: &HeadReply) {
        let mut group = self.0.lock();
        if let Some(replica_count) = reply.replica_count
            && reply.draft_order.is_some()
            && !is_other_group(*group, replica_count)
        {
            *group = Some((replica_count, Instant::now()));
        }
    }

    /// Returns whether a group of another size than `replica_count` has a leader.
    pub fn excludes_group(&self, replica_count: usize) -> bool {
        is_other_group(*self.0.lock(), replica_count)
    }
}

fn is_other_group(group: Option<(usize, Instant)>, replica_count: usize) -> bool {
    group.is_some_and(|(count, replied_at)| count != replica_count && replied_at.elapsed() < RECEIPT_LIFETIME)
}
