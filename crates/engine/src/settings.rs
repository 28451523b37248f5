//! The engine's settings, and the values that follow from them.

use std::time::Duration;

use tpir_kernel::Kernel;
use tpir_protocol::feed::Shard;

use crate::pacer::Pacer;

/// Stripes can rotate only if they outnumber the threads, but each one transposes every share again.
const THREADS_PER_EXTRA_STRIPE: u32 = 8;
/// Pacing extends a pass to at most this fraction of `max_backlog`.
const PACED_BACKLOG_FRACTION: f64 = 0.375;

#[derive(Clone, Copy)]
pub struct EngineSettings {
    pub kernel: Kernel,
    pub shard: Shard,
    pub thread_count: u32,
    /// The number of cores that are this process's share of a busy host. It enables pacing.
    pub core_share: Option<f64>,
    /// Calibrated rate of one thread, in matrix bytes times queries.
    pub scan_bytes_per_second: f64,
    pub max_backlog: Duration,
}

impl EngineSettings {
    /// Returns the duration to which pacing may extend a pass; zero without pacing.
    pub fn get_paced_pass_duration(self) -> Duration {
        self.create_pacer().map_or(Duration::ZERO, |pacer| pacer.max_pass_duration)
    }

    pub(crate) fn create_pacer(self) -> Option<Pacer> {
        let max_pass_duration = self.max_backlog.mul_f64(PACED_BACKLOG_FRACTION);
        self.core_share.map(|core_share| Pacer { core_share, max_pass_duration })
    }

    pub(crate) fn get_stripe_count(self) -> u32 {
        self.thread_count + (self.thread_count - 1).div_ceil(THREADS_PER_EXTRA_STRIPE)
    }

    /// Returns the calibrated rate of one stripe at full load.
    pub(crate) fn estimate_stripe_rate(self) -> f64 {
        let cores_per_stripe = self.core_share.map_or(1.0, |share| share / f64::from(self.get_stripe_count()));
        self.scan_bytes_per_second * cores_per_stripe.min(1.0)
    }
}
