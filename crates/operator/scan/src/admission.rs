//! What a scan server tells the load controller, its hard limits, and the advice that it publishes. It reads no clock.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tpir_protocol::lookup::Refusal;
use tpir_scan_engine::CountGuard;
use tpir_server_runtime::{DelayMeter, GateFraction, LoadController};
use tpir_transport::ClientId;

use crate::query_ages::QueryAges;

/// Shedding by priority starts at this fraction of the memory limit, so that the limit itself is rarely reached.
const MEMORY_SHED_FRACTION: f64 = 0.4;
/// The weight of one answer in the mean time that queries spend in the server.
const QUERY_DURATION_WEIGHT: f64 = 1.0 / 16.0;

pub(crate) struct Admission {
    pub controller: Arc<Mutex<LoadController>>,
    max_memory_bytes: usize,
    reserved_bytes: Arc<AtomicUsize>,
    write_delay: Mutex<DelayMeter>,
    query_duration: Mutex<Duration>,
    query_ages: Mutex<QueryAges>,
}

/// Counts a query as waiting for the local scan until it is dropped.
pub(crate) struct ScanGuard<'a> {
    admission: &'a Admission,
    started_at: Instant,
}

impl Drop for ScanGuard<'_> {
    fn drop(&mut self) {
        self.admission.query_ages.lock().remove_query(self.started_at);
    }
}

impl Admission {
    pub fn new(controller: Arc<Mutex<LoadController>>, max_memory_bytes: usize, now: Instant) -> Self {
        let (reserved_bytes, query_duration) = Default::default();
        Self {
            controller,
            max_memory_bytes,
            reserved_bytes,
            write_delay: Mutex::new(DelayMeter::new(now)),
            query_duration,
            query_ages: Mutex::new(QueryAges::new(now)),
        }
    }

    /// Enforces the hard limit on the memory of the queries in progress. One query is admitted whatever its size.
    pub fn reserve_memory(&self, byte_count: usize) -> Result<CountGuard, Refusal> {
        let guard = CountGuard::new(&self.reserved_bytes, byte_count);
        let is_within_limit = self.reserved_bytes.load(Relaxed) <= self.max_memory_bytes.max(byte_count);
        is_within_limit.then_some(guard).ok_or(Refusal::Overloaded)
    }

    /// Decides on a query that would wait for `delay` at the slowest of its shards. The published priority is not
    /// enforced: a client that has read an earlier one has already sent its masks to four other operators.
    pub fn admit_query(
        &self,
        priority: u8,
        gate_fraction: GateFraction,
        delay: Duration,
        now: Instant,
    ) -> Result<(), Refusal> {
        let memory_load =
            self.reserved_bytes.load(Relaxed) as f64 / self.max_memory_bytes as f64 / MEMORY_SHED_FRACTION;
        let measured_delay = self.query_ages.lock().estimate_delay(now);
        let mut controller = self.controller.lock();
        controller.record_query(priority, gate_fraction, delay.max(measured_delay), now);
        // Refusing a new reader also wastes five handshakes, so it may wait twice as long.
        let delay = if gate_fraction.0.is_some() { delay / 2 } else { delay };
        // The hard limit acts at once, so it ignores `measured_delay`, which a pause of the process raises briefly.
        if !controller.is_within_hard_limit(priority, delay, memory_load) {
            return Err(Refusal::Overloaded);
        }
        Ok(())
    }

    /// Records that a query, forwarded or not, has entered the local scan. The guard must cover no other wait, such as
    /// that for a peer, because shedding would not shorten it.
    pub fn track_scan(&self, now: Instant) -> ScanGuard<'_> {
        self.query_ages.lock().add_query(now);
        ScanGuard { admission: self, started_at: now }
    }

    /// Records that a query has its answer after `duration`.
    pub fn record_answer(&self, duration: Duration, now: Instant) {
        self.controller.lock().record_answer(now);
        let mut mean = self.query_duration.lock();
        *mean = mean.mul_f64(1.0 - QUERY_DURATION_WEIGHT) + duration.mul_f64(QUERY_DURATION_WEIGHT);
    }

    /// Records that an answer which was ready at `ready_at` has been written to the socket of `client`.
    pub fn record_write(&self, client: ClientId, ready_at: Instant, now: Instant) {
        self.write_delay.lock().record_sample(client, now - ready_at, now);
    }

    pub fn get_write_delay(&self, now: Instant) -> Duration {
        self.write_delay.lock().get_min_sample(now).unwrap_or_default()
    }

    /// Returns the `min_priority` and the delay to publish to a client.
    pub fn get_advice(&self, gate_fraction: GateFraction, now: Instant) -> (u8, Duration) {
        let mut controller = self.controller.lock();
        let min_priority = controller.get_min_priority(gate_fraction, now);
        (min_priority, controller.get_delay(now).max(*self.query_duration.lock()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queries_that_the_scan_never_starts_cause_shedding_until_they_end() {
        let mut now = Instant::now();
        let controller = LoadController::new(LoadController::DEFAULT_MAX_DELAY, now);
        let admission = Admission::new(Arc::new(Mutex::new(controller)), 1000, now);
        let mut queries = Vec::new();
        for is_starved in [false, true, false] {
            for index in 0..1000u32 {
                now += Duration::from_millis(5);
                admission.admit_query((index * 101) as u8, GateFraction(None), Duration::ZERO, now).unwrap();
                queries.push(admission.track_scan(now));
                if !is_starved {
                    queries.drain(..).for_each(|_| admission.record_answer(Duration::ZERO, now));
                }
            }
            assert_eq!(admission.get_advice(GateFraction(None), now).0 > 0, is_starved);
        }
    }

    #[test]
    fn queries_that_wait_for_another_shard_cause_no_shedding() {
        let mut now = Instant::now();
        let controller = LoadController::new(LoadController::DEFAULT_MAX_DELAY, now);
        let admission = Admission::new(Arc::new(Mutex::new(controller)), 1000, now);
        // No query is answered, and none is in the local scan.
        let mut results = Vec::new();
        for index in 0..1000u32 {
            now += Duration::from_millis(5);
            results.push(admission.admit_query((index * 101) as u8, GateFraction(None), Duration::ZERO, now));
            assert_eq!(admission.get_advice(GateFraction(None), now).0, 0, "min_priority after query {index}");
        }
        assert!(results.iter().all(Result::is_ok));
    }

    #[test]
    fn memory_sheds_by_priority_before_it_refuses_every_query() {
        let now = Instant::now();
        let controller = LoadController::new(LoadController::DEFAULT_MAX_DELAY, now);
        let admission = Admission::new(Arc::new(Mutex::new(controller)), 1000, now);
        let reservation = admission.reserve_memory(800).unwrap();
        let is_admitted =
            |&priority: &u8| admission.admit_query(priority, GateFraction(None), Duration::ZERO, now).is_ok();
        assert_eq!((0..=u8::MAX).find(is_admitted), Some(192));
        assert!(admission.reserve_memory(201).is_err() && admission.reserve_memory(200).is_ok());
        drop(reservation);
        assert!(admission.reserve_memory(5000).is_ok());
    }
}
