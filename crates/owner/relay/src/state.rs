//! What a relay's request handlers share.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use tpir_pir::{OperatorSet, QUORUM_SIZE};

use crate::admission::Admission;
use crate::metrics::Metrics;
use crate::operators::Operators;
use crate::query_limits::QueryMemory;
use crate::sampler::Sampler;
use crate::view::Views;

/// A quorum with an operator that has failed an audit probably leads to a full query, which adds to the load that makes a member
/// late. Such a quorum counts only once a query has waited this long, since the operator may have recovered.
pub(crate) const SUSPECT_QUORUM_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Relay {
    pub operators: Arc<Operators>,
    pub views: Arc<Views>,
    pub metrics: Metrics,
    pub sampler: Sampler,
    /// Held during an audit.
    pub audit_lock: tokio::sync::Mutex<()>,
    pub admission: Arc<Admission>,
    pub query_memory: QueryMemory,
    pub accepts_injected_faults: bool,
}

impl Relay {
    /// Returns whether the reader of a query that arrived at `received_at` can do without `operators`, if need be at an older
    /// version. Otherwise it is better to wait for them.
    pub fn has_other_quorum(&self, operators: OperatorSet, received_at: Instant) -> bool {
        let (now, mut others) = (Instant::now(), self.views.get_current().responsive_operators - operators);
        if now < received_at + SUSPECT_QUORUM_DELAY {
            others = others - self.operators.list_suspects(now);
        }
        others.len() >= QUORUM_SIZE
    }
}
