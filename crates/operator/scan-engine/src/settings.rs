//! The engine's settings.

use std::time::Duration;

use tpir_kernel::Kernel;
use tpir_protocol::feed::Shard;

/// Stripes can rotate only if they outnumber the threads, but each one transposes every share again.
const THREADS_PER_EXTRA_STRIPE: u32 = 8;

#[derive(Clone, Copy)]
pub struct EngineSettings {
    pub kernel: Kernel,
    pub shard: Shard,
    pub thread_count: u32,
    /// The cores that the scan may keep busy. Threads beyond them run only while there are few queries.
    pub core_count: f64,
    /// The scan lets a pass take up to three times the target duration before it uses more than this fraction of the cores.
    pub max_cpu_fraction: f64,
    /// Under load, the scan waits between steps until a pass takes this long.
    pub target_pass_duration: Duration,
}

impl EngineSettings {
    pub(crate) fn get_stripe_count(self) -> u32 {
        self.thread_count + (self.thread_count - 1).div_ceil(THREADS_PER_EXTRA_STRIPE)
    }
}
