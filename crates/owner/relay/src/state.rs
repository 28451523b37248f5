//! What a relay's request handlers share.

use std::sync::Arc;

use crate::admission::Admission;
use crate::metrics::Metrics;
use crate::operators::Operators;
use crate::query_limits::QueryMemory;
use crate::sampler::Sampler;
use crate::view::Views;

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
