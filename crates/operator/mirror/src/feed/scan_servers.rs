//! The operator's scan servers, as their polls show them.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tpir_table::Hash;

/// A running scan server polls at least once a second.
const POLL_TIMEOUT: Duration = Duration::from_secs(5);

/// For each `instance_id`, the time of its last poll and the draft that it had loaded.
#[derive(Default)]
pub(crate) struct ScanServers(Mutex<HashMap<u64, (Instant, Option<Hash>)>>);

impl ScanServers {
    /// Returns whether some scan server has polled recently, and all that did have loaded the draft with `draft_hash`.
    pub fn have_loaded_draft(&self, draft_hash: Hash, now: Instant) -> bool {
        let polls = self.0.lock();
        let mut recent_polls = polls.values().filter(|(polled_at, _)| is_recent(*polled_at, now)).peekable();
        recent_polls.peek().is_some() && recent_polls.all(|(_, loaded_hash)| *loaded_hash == Some(draft_hash))
    }

    pub(super) fn record_poll(&self, instance_id: u64, loaded_draft_hash: Option<Hash>, now: Instant) {
        let mut polls = self.0.lock();
        polls.retain(|_, (polled_at, _)| is_recent(*polled_at, now));
        polls.insert(instance_id, (now, loaded_draft_hash));
    }
}

fn is_recent(polled_at: Instant, now: Instant) -> bool {
    now.saturating_duration_since(polled_at) < POLL_TIMEOUT
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_draft_is_loaded_once_every_running_scan_server_holds_it() {
        let (servers, start, draft_hash) = (ScanServers::default(), Instant::now(), [1; 32]);
        assert!(!servers.have_loaded_draft(draft_hash, start));
        servers.record_poll(1, Some([2; 32]), start);
        servers.record_poll(2, Some(draft_hash), start + POLL_TIMEOUT / 2);
        let are_loaded =
            [1, 2, 3].map(|halves| servers.have_loaded_draft(draft_hash, start + POLL_TIMEOUT / 2 * halves));
        assert_eq!(are_loaded, [false, true, false]);
    }
}
