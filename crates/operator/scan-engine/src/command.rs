//! What a matrix's back end receives, and what it reports.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use tokio::sync::OwnedSemaphorePermit;

use crate::job::Job;
use crate::update::{InitialRows, MatrixUpdate};

/// A version's changes to the row matrix and, in the shard that holds them, to each proof tier's matrix.
pub(crate) struct VersionUpdate {
    pub version: u64,
    pub rows: MatrixUpdate,
    pub tiers: Vec<MatrixUpdate>,
}

/// A permit is released when every stripe has executed its command, which bounds the queued data.
#[derive(Clone)]
pub(crate) enum Command {
    Update(Arc<(VersionUpdate, OwnedSemaphorePermit)>),
    /// Initial contents of a proof tier's matrix, or of the row matrix if `tier` is `None`.
    Load {
        tier: Option<usize>,
        rows: Arc<(InitialRows, OwnedSemaphorePermit)>,
    },
    /// No later query names a version below this one.
    Prune(u64),
    Query(Arc<Job>),
}

/// The figures of one stripe, or of a whole matrix on a device.
#[derive(Default)]
pub(crate) struct Statistics {
    /// See [`crate::ScanMatrix::get_query_cost`].
    pub query_cost_ns: AtomicU64,
    pub matrix_bytes: AtomicU64,
    pub delta_bytes: AtomicU64,
}
