//! The one process that counts as each other replica.
//!
//! A name or an address can lead to two live processes in turn. A replica's vote bound holds only if its predecessor
//! completes no later majority, so a process that has been replaced never counts again.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;

/// Random, and different after every start.
pub type ProcessId = [u8; 16];

/// By replica index.
pub struct PeerProcesses(Mutex<Vec<Succession>>);

#[derive(Clone, Default)]
struct Succession {
    current_id: Option<ProcessId>,
    /// Each with whether its return has been logged.
    replaced_ids: HashMap<ProcessId, bool>,
}

impl PeerProcesses {
    pub fn new(replica_count: usize) -> Self {
        Self(Mutex::new(vec![Succession::default(); replica_count]))
    }

    pub fn get_current_id(&self, replica_index: usize) -> Option<ProcessId> {
        self.0.lock()[replica_index].current_id
    }

    /// Makes `process_id` current. That process has replied at the replica's address to a request that was sent while
    /// `previous_id` was current. Fails if it has been replaced, or may be older than a process that has replied since.
    pub fn accept_process(
        &self,
        replica_index: usize,
        previous_id: Option<ProcessId>,
        process_id: ProcessId,
    ) -> Result<()> {
        let Succession { current_id, replaced_ids } = &mut self.0.lock()[replica_index];
        if *current_id == Some(process_id) {
            return Ok(());
        }
        if let Some(was_logged) = replaced_ids.get_mut(&process_id) {
            let message = format!("two processes have run as replica {replica_index}; stop one and restart the other");
            if !std::mem::replace(was_logged, true) {
                tracing::warn!("{message}");
            }
            bail!(message);
        }
        ensure!(*current_id == previous_id, "the process of replica {replica_index} changed during the request");
        replaced_ids.extend(current_id.replace(process_id).map(|replaced_id| (replaced_id, false)));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD_ID: ProcessId = [1; 16];
    const NEW_ID: ProcessId = [2; 16];

    #[test]
    fn a_replaced_process_never_counts_again() {
        let processes = PeerProcesses::new(3);
        processes.accept_process(1, None, OLD_ID).unwrap();
        processes.accept_process(1, Some(OLD_ID), NEW_ID).unwrap();
        processes.accept_process(1, Some(NEW_ID), OLD_ID).unwrap_err();
        assert_eq!(processes.get_current_id(1), Some(NEW_ID));
    }

    #[test]
    fn a_late_reply_does_not_replace_a_newer_process() {
        let processes = PeerProcesses::new(3);
        processes.accept_process(1, None, NEW_ID).unwrap();
        processes.accept_process(1, None, OLD_ID).unwrap_err();
        processes.accept_process(1, None, NEW_ID).unwrap();
    }
}
