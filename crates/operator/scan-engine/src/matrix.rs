//! The handle through which a matrix receives queries.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;
use tpir_device::DeviceError;
use tpir_protocol::feed::Shard;

use crate::command::{Command, Statistics};
use crate::count_guard::CountGuard;
use crate::device::{DevicePool, DeviceQueueHandle};
use crate::job::{Job, Progress};
use crate::part::{PartLayout, Product, has_proof};
use crate::pool::{MatrixKey, Pool};
use crate::settings::EngineSettings;
use crate::stripe::Stripe;
use crate::version::MatrixVersion;

enum Backend {
    Cpu(Arc<Pool>, MatrixKey),
    Device(DeviceQueueHandle),
}

/// One shard of one matrix in an engine. Dropping it frees the memory and withholds the answers in progress.
pub struct ScanMatrix {
    pub(crate) shard: Shard,
    backend: Backend,
    /// A device has one stripe.
    stripe_statistics: Vec<Arc<Statistics>>,
    /// The sum of [`Product::cost`] over the queries in progress.
    pending_cost: Arc<AtomicUsize>,
    failure_token: CancellationToken,
}

impl ScanMatrix {
    pub(crate) fn create_on_cpu(settings: EngineSettings, pool: Arc<Pool>) -> Self {
        let stripe_count = settings.get_stripe_count();
        let stripe_statistics: Vec<_> = (0..stripe_count).map(|_| Arc::default()).collect();
        let stripes = (0..).zip(&stripe_statistics).map(|(index, statistics)| {
            let columns = Shard { index, count: stripe_count };
            Stripe::new(settings, columns, has_proof(settings.shard) && has_proof(columns), Arc::clone(statistics))
        });
        let failure_token = CancellationToken::new();
        let key = pool.add_matrix(stripes.collect(), failure_token.clone());
        let backend = Backend::Cpu(pool, key);
        Self { shard: settings.shard, backend, stripe_statistics, pending_cost: Arc::default(), failure_token }
    }

    pub(crate) fn create_on_device(settings: EngineSettings, pool: &Arc<DevicePool>) -> Self {
        let (statistics, failure_token) = (Arc::<Statistics>::default(), CancellationToken::new());
        let backend = Backend::Device(pool.add_matrix(settings, statistics.clone(), failure_token.clone()));
        let stripe_statistics = vec![statistics];
        Self { shard: settings.shard, backend, stripe_statistics, pending_cost: Arc::default(), failure_token }
    }

    /// Returns the name of the device that holds the matrix, or `None` if the CPU scans it.
    pub fn get_device_name(&self) -> Option<&str> {
        match &self.backend {
            Backend::Cpu(..) => None,
            Backend::Device(queue) => Some(queue.get_device_name()),
        }
    }

    /// Returns the cause of the matrix's failure, unless it has not failed or a known-answer check has.
    pub fn get_device_error(&self) -> Option<&DeviceError> {
        match &self.backend {
            Backend::Cpu(..) => None,
            Backend::Device(queue) => queue.get_error(),
        }
    }

    /// Starts a query at an applied version that has not been pruned. `share` must have that version's length.
    /// The reply has a [`PartLayout`].
    pub fn submit_query(
        &self,
        MatrixVersion { version, geometry, .. }: MatrixVersion,
        product: Product,
        share: Bytes,
    ) -> oneshot::Receiver<Vec<u8>> {
        let (sender, receiver) = oneshot::channel();
        let reply = Some((sender, CountGuard::new(&self.pending_cost, product.cost())));
        let layout = PartLayout { shard: self.shard, geometry, product };
        let progress = Progress { answer: Vec::new(), missing_part_count: self.stripe_statistics.len(), reply };
        self.send_command(&Command::Query(Arc::new(Job { version, share, layout, progress: Mutex::new(progress) })));
        receiver
    }

    /// Frees the deltas that only versions below `oldest_version` need.
    pub fn prune_versions(&self, oldest_version: u64) {
        self.send_command(&Command::Prune(oldest_version));
    }

    /// Returns a token that is cancelled when a known-answer check or the device has failed. This matrix then answers
    /// nothing.
    pub fn get_failure_token(&self) -> CancellationToken {
        self.failure_token.clone()
    }

    /// Returns the time that one more binary query adds to an unpaced pass.
    pub fn get_query_cost(&self) -> Duration {
        let stripe_count = self.stripe_statistics.len() as u64;
        Duration::from_nanos(self.sum_statistic(|statistics| &statistics.query_cost_ns) / stripe_count)
    }

    /// Returns the scan time that the queries in progress need.
    pub fn estimate_delay(&self) -> Duration {
        self.get_query_cost() * self.pending_cost.load(Relaxed) as u32
    }

    pub fn get_matrix_bytes(&self) -> u64 {
        self.sum_statistic(|statistics| &statistics.matrix_bytes)
    }

    pub fn get_delta_bytes(&self) -> u64 {
        self.sum_statistic(|statistics| &statistics.delta_bytes)
    }

    pub(crate) fn send_command(&self, command: &Command) {
        match &self.backend {
            Backend::Cpu(pool, key) => pool.broadcast_command(*key, command),
            Backend::Device(queue) => queue.push_command(command.clone()),
        }
    }

    fn sum_statistic(&self, select: impl Fn(&Statistics) -> &AtomicU64) -> u64 {
        self.stripe_statistics.iter().map(|statistics| select(statistics).load(Relaxed)).sum()
    }
}

impl Drop for ScanMatrix {
    fn drop(&mut self) {
        if let Backend::Cpu(pool, key) = &self.backend {
            pool.remove_matrix(*key);
        }
    }
}
