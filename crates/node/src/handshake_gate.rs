//! Admission of TLS handshakes when they exceed the CPU or the network. See `journal/load-control.md`.

use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::overload::{DelayMeter, compute_admitted_fraction};

/// Connections are shed once even the fastest handshakes take longer than this.
const MAX_HANDSHAKE_DELAY: Duration = Duration::from_millis(400);
/// A lookup needs five operators, so they must shed the same clients, and a new connection carries no priority. Each
/// admits the start of every period of the wall clock, because a client connects to all of them at once.
const ADMISSION_PERIOD: Duration = Duration::from_millis(250);
/// The handshakes that may start between two polls for I/O.
const MAX_STARTING_COUNT: usize = 32;

pub(crate) struct HandshakeGate {
    start_permits: Semaphore,
    delay: Mutex<DelayMeter>,
}

impl HandshakeGate {
    pub fn new(now: Instant) -> Self {
        Self { start_permits: Semaphore::new(MAX_STARTING_COUNT), delay: Mutex::new(DelayMeter::new(now)) }
    }

    pub fn is_admitted(&self, now: Instant, wall_time: SystemTime) -> bool {
        let load = self.delay.lock().get_delay(now).div_duration_f64(MAX_HANDSHAKE_DELAY);
        let since_epoch = wall_time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        since_epoch.div_duration_f64(ADMISSION_PERIOD).fract() < compute_admitted_fraction(load)
    }

    /// Excess handshakes queue here, so that they delay neither established connections nor the accept loop.
    pub async fn wait_for_turn(&self) {
        let _permit = self.start_permits.acquire().await;
        tokio::task::yield_now().await;
    }

    pub fn record_handshake(&self, accepted_at: Instant, now: Instant) {
        self.delay.lock().record_sample(now - accepted_at, now);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Seven servers complete 1,000 handshakes a second each. Their clocks differ by up to 10 ms, and each connection
    /// of a client arrives up to 20 ms late. The load is three times the capacity for 20 s, and then half of it.
    #[test]
    fn overloaded_operators_admit_the_same_clients_and_recover() {
        let (start, mut rng) = (Instant::now(), StdRng::seed_from_u64(1));
        let arrivals_ms = Vec::from_iter((0..60_000).map(|index| index / 3).chain((20_000..25_000).step_by(2)));
        let mut connection_counts = vec![0; arrivals_ms.len()];
        for _ in 0..7 {
            let (gate, clock_offset_ms) = (HandshakeGate::new(start), rng.random_range(0..10));
            let mut arrivals = Vec::from_iter(arrivals_ms.iter().map(|ms| ms + rng.random_range(0..20)).zip(0..));
            arrivals.sort_unstable();
            let (mut arrivals, mut queue) = (VecDeque::from(arrivals), VecDeque::new());
            for ms in 0..26_000 {
                let now = start + Duration::from_millis(ms);
                while let Some((_, client)) = arrivals.pop_front_if(|(arrival_ms, _)| *arrival_ms == ms) {
                    let wall_time = SystemTime::UNIX_EPOCH + Duration::from_millis(ms + clock_offset_ms);
                    queue.extend(gate.is_admitted(now, wall_time).then_some((now, client)));
                }
                if let Some((accepted_at, client)) = queue.pop_front() {
                    gate.record_handshake(accepted_at, now);
                    connection_counts[client] += 1;
                }
            }
        }
        let count_served = |range: std::ops::Range<u64>| {
            arrivals_ms.iter().zip(&connection_counts).filter(|(ms, count)| range.contains(ms) && **count >= 5).count()
        };
        assert!(count_served(5000..20_000) >= 15_000 * 85 / 100, "{}", count_served(5000..20_000));
        assert_eq!(count_served(22_000..25_000), 1500);
    }
}
