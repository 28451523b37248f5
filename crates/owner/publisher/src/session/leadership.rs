//! The period during which this replica accepts requests: from the mirror comparison until it stops leading.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use openraft::ReadPolicy;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tpir_protocol::replication::SourceStatus;

use super::queue::RequestQueue;
use super::relayout_slot::RelayoutSlot;
use crate::posting_locations::PostingLocationCache;
use crate::raft::{LeaderId, Raft};

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Session {
    raft: Raft,
    leader_id: LeaderId,
    pub queue: RequestQueue,
    pub relayout: RelayoutSlot,
    /// The newest version that a handler has seen acknowledged. Receipts expire, but an acknowledgment does not.
    pub acknowledged_version: AtomicU64,
    pub end_token: CancellationToken,
    pub posting_locations: PostingLocationCache,
}

/// Holds the current session, if there is one.
#[derive(Default)]
pub struct Leadership {
    session: Mutex<Option<Arc<Session>>>,
    /// Whether this process has had a session, or a reply from a confirmed leader.
    pub has_seen_leader: AtomicBool,
}

/// Ends the session when it is dropped.
pub struct SessionGuard<'a> {
    leadership: &'a Leadership,
    pub session: Arc<Session>,
}

impl Leadership {
    pub fn get_session(&self) -> Option<Arc<Session>> {
        self.session.lock().clone()
    }

    pub async fn get_source_status(self: Arc<Self>) -> SourceStatus {
        let is_confirmed_leader = match self.get_session() {
            Some(session) => session.confirm_leadership(ReadPolicy::ReadIndex).await.is_ok(),
            None => false,
        };
        SourceStatus { is_confirmed_leader, ..SourceStatus::default() }
    }

    pub fn begin_session(&self, raft: Raft, leader_id: LeaderId, parent_token: &CancellationToken) -> SessionGuard<'_> {
        let ((queue, relayout, acknowledged_version), end_token) = (Default::default(), parent_token.child_token());
        let session = Arc::new(Session {
            raft,
            leader_id,
            queue,
            relayout,
            acknowledged_version,
            end_token,
            posting_locations: Default::default(),
        });
        *self.session.lock() = Some(session.clone());
        self.has_seen_leader.store(true, Ordering::SeqCst);
        SessionGuard { leadership: self, session }
    }
}

impl Drop for SessionGuard<'_> {
    fn drop(&mut self) {
        *self.leadership.session.lock() = None;
        self.session.end_token.cancel();
    }
}

impl Session {
    /// Succeeds if the store has every version that any leader committed before the call.
    pub async fn confirm_leadership(&self, policy: ReadPolicy) -> Result<()> {
        let read_log_id = tokio::time::timeout(CONFIRMATION_TIMEOUT, self.raft.ensure_linearizable(policy)).await??;
        ensure!(*read_log_id.log_id().committed_leader_id() == self.leader_id, "the term has changed");
        ensure!(!self.end_token.is_cancelled(), "it has stopped leading");
        Ok(())
    }
}
