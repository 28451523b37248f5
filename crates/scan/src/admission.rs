//! Load shedding by the lookup's priority, so that operators under equal load refuse the same lookups.
//!
//! The load is one delay: the time that the admitted queries need in the scan, plus the time that finished answers
//! wait for an I/O thread and the network. Nothing here reads a clock.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tpir_engine::CountGuard;
use tpir_node::{DelayMeter, compute_admitted_fraction};
use tpir_protocol::lookup::{QueryKind, Refusal};

use crate::resend_budget::ResendBudget;

/// The target duration of a pass is `max_delay` divided by this.
const PASSES_PER_MAX_DELAY: u32 = 5;
/// A resend that would wait longer than this beyond a paced pass only lengthens the queue that made it late.
const MAX_RESEND_QUEUE_DELAY: Duration = Duration::from_millis(50);
/// Shedding by priority starts at this fraction of the memory limit, so that the limit itself is rarely reached.
const MEMORY_SHED_FRACTION: f64 = 0.4;

pub(crate) struct Admission {
    max_delay: Duration,
    max_memory_bytes: usize,
    reserved_bytes: Arc<AtomicUsize>,
    write_delay: Mutex<DelayMeter>,
    resend_budget: Mutex<ResendBudget>,
}

impl Admission {
    pub fn new(max_delay: Duration, max_memory_bytes: usize, now: Instant) -> Self {
        Self {
            max_delay,
            max_memory_bytes,
            reserved_bytes: Arc::default(),
            write_delay: Mutex::new(DelayMeter::new(now)),
            resend_budget: Mutex::new(ResendBudget::new(now)),
        }
    }

    pub fn get_target_pass_duration(&self) -> Duration {
        self.max_delay / PASSES_PER_MAX_DELAY
    }

    /// Enforces the hard limit on the memory of the queries in progress. One query is admitted whatever its size.
    pub fn reserve_memory(&self, byte_count: usize) -> Result<CountGuard, Refusal> {
        let guard = CountGuard::new(&self.reserved_bytes, byte_count);
        let is_within_limit = self.reserved_bytes.load(Relaxed) <= self.max_memory_bytes.max(byte_count);
        is_within_limit.then_some(guard).ok_or(Refusal::Overloaded)
    }

    /// Records that an answer which was ready at `ready_at` has been written to its socket.
    pub fn record_write(&self, ready_at: Instant, now: Instant) {
        self.write_delay.lock().record_sample(now - ready_at, now);
    }

    pub fn get_write_delay(&self, now: Instant) -> Duration {
        self.write_delay.lock().get_delay(now)
    }

    /// Decides on a query that would wait for `delay` at the slowest of its shards.
    pub fn admit_query(&self, priority: u8, kind: QueryKind, delay: Duration, now: Instant) -> Result<(), Refusal> {
        let memory_load =
            self.reserved_bytes.load(Relaxed) as f64 / self.max_memory_bytes as f64 / MEMORY_SHED_FRACTION;
        let admitted_fraction = compute_admitted_fraction(delay.div_duration_f64(self.max_delay).max(memory_load));
        if f64::from(u8::MAX - priority) >= 256.0 * admitted_fraction {
            return Err(Refusal::Overloaded);
        }
        let mut resend_budget = self.resend_budget.lock();
        if kind != (QueryKind::Quorum { is_resend: true }) {
            resend_budget.record_first_attempt();
        } else if delay > self.get_target_pass_duration() + MAX_RESEND_QUEUE_DELAY || !resend_budget.try_take_token(now)
        {
            return Err(Refusal::Overloaded);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KIND: QueryKind = QueryKind::Quorum { is_resend: false };

    fn find_lowest_admitted_priority(admission: &Admission, delay_ms: u64) -> Option<u8> {
        let (delay, now) = (Duration::from_millis(delay_ms), Instant::now());
        (0..=u8::MAX).find(|&priority| admission.admit_query(priority, KIND, delay, now).is_ok())
    }

    #[test]
    fn the_lowest_priorities_are_shed_as_the_delay_grows() {
        let admission = Admission::new(Duration::from_millis(400), 1000, Instant::now());
        for (delay_ms, expected) in [(0, 0), (400, 0), (800, 192), (1600, 240)] {
            assert_eq!(find_lowest_admitted_priority(&admission, delay_ms), Some(expected));
        }
    }

    #[test]
    fn a_server_with_a_queue_refuses_resends() {
        let (admission, now) = (Admission::new(Duration::from_millis(400), 1000, Instant::now()), Instant::now());
        let resend =
            |ms| admission.admit_query(u8::MAX, QueryKind::Quorum { is_resend: true }, Duration::from_millis(ms), now);
        assert_eq!([resend(130), resend(131)], [Ok(()), Err(Refusal::Overloaded)]);
    }

    #[test]
    fn memory_sheds_by_priority_before_it_refuses_every_query() {
        let admission = Admission::new(Duration::from_millis(400), 1000, Instant::now());
        let reservation = admission.reserve_memory(800).unwrap();
        assert_eq!(find_lowest_admitted_priority(&admission, 0), Some(192));
        assert!(admission.reserve_memory(201).is_err() && admission.reserve_memory(200).is_ok());
        drop(reservation);
        assert!(admission.reserve_memory(5000).is_ok());
    }
}
