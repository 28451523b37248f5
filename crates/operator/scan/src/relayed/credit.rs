//! The credit that this server grants to all of its relays together.
//!
//! The credit does not depend on direct queries. When those add to the delay, the load controller sheds them instead.

use std::time::Duration;

use tpir_scan_engine::MEMORY_BOUND_BATCH_COST;

/// The I/O threads need about this long for each query, whatever the size of the matrix. They run beside the scan.
const QUERY_OVERHEAD: Duration = Duration::from_micros(50);

/// Returns the number of masks that take `max_delay`. A smaller batch than the memory-bound one would be no faster. Each shard
/// also scans the queries that enter at the other shards' servers, so one server grants only its part.
pub(super) fn compute_total_credit(max_delay: Duration, query_cost: Duration, shard_count: u32) -> u32 {
    let mask_count = max_delay.div_duration_f64(query_cost.max(QUERY_OVERHEAD)).round() as u32;
    (mask_count / shard_count).max(MEMORY_BOUND_BATCH_COST as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_credit_fills_max_delay_at_the_slower_of_the_scan_and_the_io_threads() {
        for (cost_us, shard_count, expected) in [(100, 1, 4000), (10, 1, 8000), (100, 4, 1000), (9000, 1, 128)] {
            let (max_delay, query_cost) = (Duration::from_millis(400), Duration::from_micros(cost_us));
            assert_eq!(compute_total_credit(max_delay, query_cost, shard_count), expected);
        }
    }
}
