//! The rule by which a new publisher leader decides that it has every acknowledged version. No I/O.

use tpir_pir::{OPERATOR_COUNT, QUORUM_SIZE};

use crate::HeadReply;

/// The mirrors' replies, relative to the leader's head.
#[derive(Default)]
pub struct MirrorTally {
    /// The mirrors that claim no newer version.
    agreeing_count: usize,
    /// Those among them that have an intact disk.
    pub intact_count: usize,
    /// The indices of the mirrors that claim a newer version.
    pub newer_indices: Vec<usize>,
}

impl MirrorTally {
    pub fn add_reply(&mut self, mirror_index: usize, reply: &HeadReply, own_version: u64) {
        if reply.position.is_some_and(|position| position.version > own_version) {
            self.newer_indices.push(mirror_index);
        } else {
            self.agreeing_count += 1;
            self.intact_count += usize::from(reply.status.is_disk_intact);
        }
    }

    /// Mirrors become intact only through a confirmed leader, so empty ones count for a new table. They also count if
    /// all seven agree, since no newer copy then exists.
    pub fn has_quorum(&self, is_new_table: bool) -> bool {
        let required_count = if is_new_table { QUORUM_SIZE } else { OPERATOR_COUNT };
        self.intact_count >= QUORUM_SIZE || self.agreeing_count >= required_count
    }

    /// A backup of a new table also looks new, but one intact mirror shows that the table has had a leader. A mirror
    /// that claims so falsely costs one empty version.
    pub fn requires_epoch(&self, is_new_table: bool) -> bool {
        !is_new_table || self.intact_count > 0
    }
}
