//! The operator's scan servers, as their polls show them.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tpir_protocol::feed::{PollRequest, Shard};
use tpir_table::Hash;

/// A running scan server polls at least once a second.
const POLL_TIMEOUT: Duration = Duration::from_secs(5);

/// The last poll of each `instance_id`.
#[derive(Default)]
pub(crate) struct ScanServers(Mutex<HashMap<u64, Poll>>);

struct Poll {
    received_at: Instant,
    shard: Shard,
    has_table: bool,
    loaded_draft_hash: Option<Hash>,
}

impl ScanServers {
    /// Returns whether the scan servers that have polled recently have loaded the draft with `draft_hash` for every shard.
    /// Only one without a table need not have loaded it.
    pub fn have_loaded_draft(&self, draft_hash: Hash, now: Instant) -> bool {
        let polls = self.0.lock();
        let recent_polls = polls.values().filter(|poll| is_recent(poll.received_at, now));
        let (loaded, pending): (Vec<_>, Vec<_>) =
            recent_polls.partition(|poll| poll.loaded_draft_hash == Some(draft_hash));
        let has_all_shards =
            |count| (0..count).all(|index| loaded.iter().any(|poll| poll.shard == Shard { index, count }));
        let is_covered = loaded.iter().any(|poll| has_all_shards(poll.shard.count));
        is_covered && pending.iter().all(|poll| !poll.has_table)
    }

    pub(super) fn record_poll(&self, request: &PollRequest, has_table: bool, now: Instant) {
        let PollRequest { instance_id, shard, loaded_draft_hash, .. } = *request;
        let mut polls = self.0.lock();
        polls.retain(|_, poll| is_recent(poll.received_at, now));
        polls.insert(instance_id, Poll { received_at: now, shard, has_table, loaded_draft_hash });
    }
}

fn is_recent(polled_at: Instant, now: Instant) -> bool {
    now.saturating_duration_since(polled_at) < POLL_TIMEOUT
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_request(instance_id: u64, shard: Shard, loaded_draft_hash: Option<Hash>) -> PollRequest {
        PollRequest { shard, version: 1, manifest_hash: [0; 32], wait_ms: 0, instance_id, loaded_draft_hash }
    }

    #[test]
    fn a_shard_that_does_not_poll_is_awaited() {
        let (servers, now, draft_hash) = (ScanServers::default(), Instant::now(), [1; 32]);
        servers.record_poll(&create_request(0, Shard { index: 0, count: 2 }, Some(draft_hash)), true, now);
        assert!(!servers.have_loaded_draft(draft_hash, now));
    }

    #[test]
    fn a_scan_server_without_a_table_is_awaited_only_while_a_shard_is_missing() {
        for (has_table, loaded_shard_count, expected) in [(false, 2, true), (false, 1, false), (true, 2, false)] {
            let (servers, now, draft_hash) = (ScanServers::default(), Instant::now(), [1; 32]);
            servers.record_poll(&create_request(9, Shard { index: 1, count: 2 }, None), has_table, now);
            for index in 0..loaded_shard_count {
                servers.record_poll(
                    &create_request(index.into(), Shard { index, count: 2 }, Some(draft_hash)),
                    true,
                    now,
                );
            }
            assert_eq!(servers.have_loaded_draft(draft_hash, now), expected, "{has_table}, {loaded_shard_count}");
        }
    }

    #[test]
    fn a_draft_is_loaded_once_every_running_scan_server_holds_it() {
        let (servers, start, draft_hash) = (ScanServers::default(), Instant::now(), [1; 32]);
        assert!(!servers.have_loaded_draft(draft_hash, start));
        servers.record_poll(&create_request(1, Shard::WHOLE, Some([2; 32])), true, start);
        servers.record_poll(&create_request(2, Shard::WHOLE, Some(draft_hash)), true, start + POLL_TIMEOUT / 2);
        let are_loaded =
            [1, 2, 3].map(|halves| servers.have_loaded_draft(draft_hash, start + POLL_TIMEOUT / 2 * halves));
        assert_eq!(are_loaded, [false, true, false]);
    }
}
