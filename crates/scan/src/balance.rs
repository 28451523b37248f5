//! The division of queries between the replicas of a shard.

use std::time::Duration;

use tpir_protocol::peer::ReplicaLoad;

/// A replica whose delay exceeds the target pass duration by this factor is late, and forwards queries.
const FORWARD_LATENCY_RATIO: f64 = 3.0;
/// Below this scan cost, the cost of the request dominates.
const MIN_QUERY_COST: Duration = Duration::from_micros(20);

#[derive(Clone, Copy)]
pub(crate) struct BalancePolicy {
    late_delay: Duration,
}

impl BalancePolicy {
    pub fn new(target_pass_duration: Duration) -> Self {
        Self { late_delay: target_pass_duration.mul_f64(FORWARD_LATENCY_RATIO) }
    }

    /// The weight is the scan's capacity in queries per second, less the fraction that a late replica forwards.
    pub fn describe_load(self, query_cost: Duration, delay: Duration) -> ReplicaLoad {
        let capacity = query_cost.max(MIN_QUERY_COST).as_secs_f64().recip();
        ReplicaLoad { delay, weight: (capacity * (1.0 - self.compute_forwarded_fraction(delay))).ceil() as u32 }
    }

    /// Returns the fraction of its queries that a replica with `delay` forwards to peers that are not late. Forwarding
    /// costs CPU and bandwidth, so between late replicas it would only add to their load.
    pub fn compute_forwarded_fraction(self, delay: Duration) -> f64 {
        1.0 - self.late_delay.div_duration_f64(delay.max(self.late_delay))
    }

    pub fn is_late(self, delay: Duration) -> bool {
        delay > self.late_delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_replica_forwards_its_excess_and_lowers_its_weight() {
        let policy = BalancePolicy::new(Duration::from_millis(40));
        for (delay_ms, expected_fraction, expected_weight) in [(0, 0.0, 8000), (120, 0.0, 8000), (240, 0.5, 4000)] {
            let delay = Duration::from_millis(delay_ms);
            assert_eq!(policy.compute_forwarded_fraction(delay), expected_fraction);
            assert_eq!(policy.describe_load(Duration::from_micros(125), delay).weight, expected_weight);
        }
    }
}
