//! The division of queries between the replicas of a shard. It reads no clock.
//!
//! A lookup waits for the slowest of five operators, so replicas are balanced by the time that their scans take.
//! `journal/national-peak.md` has the measurements.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tpir_protocol::peer::ReplicaLoad;

/// A replica whose delay exceeds the target pass duration by this factor is late, and takes no other replica's queries.
const LATE_DELAY_RATIO: f64 = 3.0;
/// A replica whose scans exceed the target pass duration by this factor is slow, and lowers its weight.
const SLOW_SCAN_RATIO: f64 = 1.25;
/// A slow replica keeps all its queries while it has this fraction of its peers' mean weight.
const MIN_WEIGHT_RATIO: f64 = 0.7;
/// A peer that replies to nothing for this many scans is treated as stalled.
const SILENT_SCAN_COUNT: u32 = 2;
/// Below this scan cost, the cost of the request dominates.
const MIN_QUERY_COST: Duration = Duration::from_micros(20);
/// The time constant of the mean scan duration. It exceeds the heartbeat interval, so that weights do not oscillate.
const SMOOTHING_DURATION: Duration = Duration::from_millis(300);
/// One scan counts as at most this multiple of the mean, so that a pause of the process moves few queries.
const MAX_SAMPLE_RATIO: u32 = 2;

pub(crate) struct Balancer {
    target_pass_duration: Duration,
    /// The mean duration of this replica's scans, and when the latest ended.
    scan_duration: Mutex<(Duration, Instant)>,
}

impl Balancer {
    pub fn new(target_pass_duration: Duration, now: Instant) -> Self {
        Self { target_pass_duration, scan_duration: Mutex::new((target_pass_duration, now)) }
    }

    /// Records that this replica has computed a query's part in `duration`.
    pub fn record_scan(&self, duration: Duration, now: Instant) {
        let (mean, updated_at) = &mut *self.scan_duration.lock();
        let decay = (-now.saturating_duration_since(*updated_at).div_duration_f64(SMOOTHING_DURATION)).exp();
        let sample = duration.min(*mean * MAX_SAMPLE_RATIO);
        *mean = (mean.mul_f64(decay) + sample.mul_f64(1.0 - decay)).max(self.target_pass_duration);
        *updated_at = now.max(*updated_at);
    }

    /// The weight is the scan's capacity in queries per second, which a slow replica lowers.
    pub fn describe_load(&self, query_cost: Duration, delay: Duration) -> ReplicaLoad {
        let capacity = query_cost.max(MIN_QUERY_COST).as_secs_f64().recip();
        ReplicaLoad { delay, weight: (capacity * self.compute_weight_factor(delay)).ceil() as u32 }
    }

    /// Returns the fraction of its queries that a replica with `load` forwards to peers of `mean_peer_weight`.
    /// Forwarding costs CPU and bandwidth, so between equally slow replicas it would only add to their load.
    pub fn compute_forwarded_fraction(&self, load: ReplicaLoad, mean_peer_weight: f64) -> f64 {
        let relative_weight = f64::from(load.weight) / (MIN_WEIGHT_RATIO * mean_peer_weight.max(1.0));
        1.0 - relative_weight.clamp(self.compute_weight_factor(load.delay), 1.0)
    }

    pub fn is_late(&self, delay: Duration) -> bool {
        delay > self.target_pass_duration.mul_f64(LATE_DELAY_RATIO)
    }

    /// Returns how long a peer may leave every request unanswered before another replica is asked.
    pub fn get_silence_timeout(&self) -> Duration {
        self.scan_duration.lock().0 * SILENT_SCAN_COUNT
    }

    /// A pass shortens less than its batch does, so the factor falls with the square of the excess.
    fn compute_weight_factor(&self, delay: Duration) -> f64 {
        let duration = delay.max(self.scan_duration.lock().0);
        (SLOW_SCAN_RATIO * self.target_pass_duration.div_duration_f64(duration)).min(1.0).powi(2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);
    /// The capacity is 8,000 queries per second.
    const QUERY_COST: Duration = Duration::from_micros(125);

    /// Returns a balancer with a target of 40 ms that has recorded one scan each millisecond.
    fn record_scans(durations_ms: &[u32]) -> Balancer {
        let start = Instant::now();
        let balancer = Balancer::new(40 * MILLISECOND, start);
        for (index, &duration_ms) in (1..).zip(durations_ms) {
            balancer.record_scan(duration_ms * MILLISECOND, start + index * MILLISECOND);
        }
        balancer
    }

    #[test]
    fn a_replica_forwards_only_while_it_is_slow_and_its_peers_are_faster() {
        for (scan_ms, delay_ms, peer_weight, expected_weight, expected_percent) in [
            (50, 20, 80_000.0, 8000, 0.0),
            (100, 20, 8000.0, 2000, 64.0),
            (40, 100, 8000.0, 2000, 64.0),
            (100, 20, 80_000.0, 2000, 75.0),
            (100, 20, 2500.0, 2000, 0.0),
        ] {
            let balancer = record_scans(&[scan_ms; 5000]);
            let load = balancer.describe_load(QUERY_COST, delay_ms * MILLISECOND);
            assert!(load.weight.abs_diff(expected_weight) <= 1, "{load:?}");
            assert_eq!((balancer.compute_forwarded_fraction(load, peer_weight) * 100.0).round(), expected_percent);
        }
    }

    #[test]
    fn the_scans_that_a_pause_interrupts_do_not_lower_the_weight() {
        assert_eq!(record_scans(&[2000; 50]).describe_load(QUERY_COST, Duration::ZERO).weight, 8000);
    }
}
