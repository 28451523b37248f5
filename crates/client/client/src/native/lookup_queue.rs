//! The limit on a client's concurrent lookups, and the refusal of those that it cannot serve in time.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

/// Lookups that arrive within this time of the first waiting one are a burst, and may wait for their whole timeout.
const MAX_BURST_DURATION: Duration = Duration::from_millis(500);
/// An outage lengthens at most two samples, so the least of three does not predict another.
const SAMPLE_COUNT: usize = 3;

pub(super) struct LookupQueue {
    permits: Arc<Semaphore>,
    permit_count: usize,
    /// Held by the one late lookup that waits for `permits`.
    late_lock: tokio::sync::Mutex<()>,
    load: Mutex<QueueLoad>,
}

#[derive(Default)]
struct QueueLoad {
    waiting_count: usize,
    /// When `waiting_count` was last 0.
    busy_since: Option<Instant>,
    /// The time in which each of the latest samples served `permit_count` lookups, on average for a permit.
    service_times: [Duration; SAMPLE_COUNT],
    /// The number of lookups in the unfinished sample, and the sum of their service times.
    sample: (usize, Duration),
}

/// The client has more waiting lookups than it can start within half of their timeout.
pub(super) struct QueueFull;

/// Counts a lookup as waiting until it is dropped.
struct Waiter<'a>(&'a Mutex<QueueLoad>);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let mut load = self.0.lock();
        load.waiting_count -= 1;
        load.busy_since = load.busy_since.filter(|_| load.waiting_count > 0);
    }
}

impl LookupQueue {
    pub(super) fn new(permit_count: usize) -> Self {
        let permit_count = permit_count.min(Semaphore::MAX_PERMITS);
        let permits = Arc::new(Semaphore::new(permit_count));
        Self { permits, permit_count, late_lock: tokio::sync::Mutex::default(), load: Mutex::default() }
    }

    /// Returns `None` after `duration`. Lookups are served in order of arrival, but those that have waited for half of
    /// `duration` rejoin the queue one at a time. After an outage, every lookup would otherwise start just before its deadline.
    pub(super) async fn acquire_permit(&self, duration: Duration) -> Result<Option<OwnedSemaphorePermit>, QueueFull> {
        let _waiter = self.admit_waiter(duration / 2)?;
        let acquire_in_turn = async {
            if let Ok(permit) = timeout(duration / 2, self.permits.clone().acquire_owned()).await {
                return permit;
            }
            let _guard = self.late_lock.lock().await;
            self.permits.clone().acquire_owned().await
        };
        Ok(timeout(duration, acquire_in_turn).await.ok().and_then(Result::ok))
    }

    /// Takes the time from a permit to the verified rows, which does not depend on the key.
    pub(super) fn record_service_time(&self, duration: Duration) {
        let mut load = self.load.lock();
        load.sample = (load.sample.0 + 1, load.sample.1 + duration);
        if load.sample.0 == self.permit_count {
            load.service_times.rotate_left(1);
            load.service_times[0] = std::mem::take(&mut load.sample).1.div_f64(self.permit_count as f64);
        }
    }

    fn admit_waiter(&self, max_wait: Duration) -> Result<Waiter<'_>, QueueFull> {
        let mut load = self.load.lock();
        let is_burst = load.busy_since.get_or_insert_with(Instant::now).elapsed() < MAX_BURST_DURATION.min(max_wait);
        let service_time = load.service_times.into_iter().min().unwrap_or_default();
        // The margin of a quarter keeps the admitted lookups from yielding to newer ones and timing out.
        let expected_wait = service_time.mul_f64(1.25 * load.waiting_count as f64 / self.permit_count as f64);
        if !is_burst && expected_wait > max_wait {
            return Err(QueueFull);
        }
        load.waiting_count += 1;
        Ok(Waiter(&self.load))
    }
}
