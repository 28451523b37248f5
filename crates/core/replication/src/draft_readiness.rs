//! The rule by which a leader may commit the switch to a draft. No I/O.

use tpir_pir::{OPERATOR_COUNT, QUORUM_SIZE};

/// Whether each node claims to hold the draft, which the leader itself does.
#[derive(Clone, Debug, Default)]
pub struct DraftReadiness {
    /// In operator order.
    pub operators: Vec<bool>,
    pub other_replicas: Vec<bool>,
}

impl DraftReadiness {
    pub fn count_ready_operators(&self) -> usize {
        self.operators.iter().filter(|&&is_ready| is_ready).count()
    }

    /// Two liars among five ready operators would leave three serving, hence all seven by default. A majority of the
    /// replicas must hold the draft, so that any majority can apply the committed switch.
    pub fn allows_switch(&self, allows_missing_operators: bool) -> bool {
        let required_count = if allows_missing_operators { QUORUM_SIZE } else { OPERATOR_COUNT };
        let ready_replica_count = self.other_replicas.iter().filter(|&&is_ready| is_ready).count() + 1;
        self.count_ready_operators() >= required_count && 2 * ready_replica_count > self.other_replicas.len() + 1
    }
}
