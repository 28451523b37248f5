//! The fifth highest version among the operators that are honest and reachable, as injected lag limits it.

use std::sync::Arc;

use parking_lot::Mutex;
use tpir_pir::{OPERATOR_COUNT, OperatorId, QUORUM_SIZE};

use super::EventLog;

/// The version of an operator without injected lag. No floor exceeds it.
pub const UNLIMITED_VERSION: u64 = u64::MAX;

/// From `time_us` until the next change, five operators may serve `version`, and no five a higher one.
#[derive(Clone, Copy, Debug)]
pub struct QuorumChange {
    pub time_us: u64,
    pub version: u64,
}

pub struct QuorumLog {
    event_log: Arc<EventLog>,
    state: Mutex<State>,
}

struct State {
    version_limits: [u64; OPERATOR_COUNT],
    is_excluded: [bool; OPERATOR_COUNT],
    changes: Vec<QuorumChange>,
}

impl QuorumLog {
    pub fn new(event_log: Arc<EventLog>) -> Self {
        let changes = vec![QuorumChange { time_us: 0, version: UNLIMITED_VERSION }];
        let state =
            State { version_limits: [UNLIMITED_VERSION; OPERATOR_COUNT], is_excluded: Default::default(), changes };
        Self { event_log, state: state.into() }
    }

    /// `version` is the newest that the operator's scan servers have been offered.
    pub fn set_version_limit(&self, operator: OperatorId, version: u64) {
        self.update_state(|state| state.version_limits[operator.index()] = version);
    }

    /// An excluded operator lies to clients, or no client reaches it.
    pub fn set_excluded(&self, operator: OperatorId, is_excluded: bool) {
        self.update_state(|state| state.is_excluded[operator.index()] = is_excluded);
    }

    pub fn list_changes(&self) -> Vec<QuorumChange> {
        self.state.lock().changes.clone()
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        update(&mut state);
        let included = (0..OPERATOR_COUNT).filter(|&index| !state.is_excluded[index]);
        let mut versions: Vec<_> = included.map(|index| state.version_limits[index]).collect();
        versions.sort_unstable();
        let version = versions.into_iter().nth_back(QUORUM_SIZE - 1).unwrap_or(UNLIMITED_VERSION);
        state.changes.push(QuorumChange { time_us: self.event_log.get_time_us(), version });
    }
}
