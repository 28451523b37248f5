//! Asking the other nodes whether they hold a draft. [`DraftReadiness`] decides.

use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::time::timeout;
use tpir_protocol::relayout::RelayoutPhase;
use tpir_replication::{DraftReadiness, SourceClient};
use tpir_table::Hash;

use crate::catch_up::{HEAD_TIMEOUT, Sources};

/// Once enough nodes are ready, the others get this long, plus the time that those took. Each would need a snapshot.
const BASE_GRACE_PERIOD: Duration = Duration::from_secs(3);

pub struct ReadinessTracker {
    draft_hash: Hash,
    readiness: DraftReadiness,
    started_at: Instant,
    grace_deadline: Option<Instant>,
}

impl ReadinessTracker {
    pub fn new(draft_hash: Hash) -> Self {
        Self { draft_hash, readiness: DraftReadiness::default(), started_at: Instant::now(), grace_deadline: None }
    }

    pub async fn poll_nodes(&mut self, sources: &Sources) {
        let draft_hash = self.draft_hash;
        let is_ready = |source: &SourceClient| {
            let source = source.clone();
            async move {
                let reply = timeout(HEAD_TIMEOUT, source.get_head()).await;
                reply.is_ok_and(|reply| reply.is_ok_and(|reply| reply.status.ready_draft_hash == Some(draft_hash)))
            }
        };
        let (operators, other_replicas) = tokio::join!(
            join_all(sources.mirrors.iter().map(is_ready)),
            join_all(sources.publishers.iter().map(is_ready))
        );
        self.readiness = DraftReadiness { operators, other_replicas };
    }

    pub fn is_sufficient(&mut self, allows_missing_operators: bool) -> bool {
        if !self.readiness.allows_switch(allows_missing_operators) {
            return false;
        }
        let now = Instant::now();
        let deadline = *self
            .grace_deadline
            .get_or_insert(now + BASE_GRACE_PERIOD + (now - self.started_at).min(Duration::from_secs(30)));
        now >= deadline
            || self.readiness.operators.iter().chain(&self.readiness.other_replicas).all(|&is_ready| is_ready)
    }

    pub fn count_ready_operators(&self) -> usize {
        self.readiness.count_ready_operators()
    }

    pub fn describe_phase(&self) -> RelayoutPhase {
        RelayoutPhase::Distributing {
            unready_operators: self.list_unready_operators(),
            unready_replica_count: self.count_unready_replicas(),
        }
    }

    pub fn describe_unready_nodes(&self) -> String {
        let (operators, replica_count) = (self.list_unready_operators(), self.count_unready_replicas());
        format!("operators {operators:?} and {replica_count} publisher replicas have not loaded the new layout")
    }

    fn list_unready_operators(&self) -> Vec<u8> {
        (1..).zip(&self.readiness.operators).filter(|(_, is_ready)| !**is_ready).map(|(id, _)| id).collect()
    }

    fn count_unready_replicas(&self) -> usize {
        self.readiness.other_replicas.iter().filter(|is_ready| !**is_ready).count()
    }
}
