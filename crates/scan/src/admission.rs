//! Load shedding by the attempt's priority, so that operators under equal load refuse the same attempts.

use std::time::Duration;

use tpir_protocol::peer::Backlog;
use tpir_table::Geometry;

/// The share, the stripes' accumulators and the assembled answer of one query are in memory together.
const ANSWER_COPY_COUNT: usize = 2;
/// A batch up to this size costs about one pass over memory, so shedding from it would gain nothing.
const MIN_SHED_QUERY_COUNT: f64 = 64.0;
/// Shedding by priority starts at this fraction of the memory limit, so that the limit itself is rarely reached.
const MEMORY_SHED_FRACTION: f64 = 0.4;

#[derive(Clone, Copy)]
pub(crate) struct AdmissionPolicy {
    pub max_backlog: Duration,
    pub max_memory_bytes: usize,
}

impl AdmissionPolicy {
    /// Returns the hard limit on queries in progress.
    pub fn get_max_query_count(self, geometry: Geometry) -> usize {
        (self.max_memory_bytes / (geometry.share_bytes() + ANSWER_COPY_COUNT * geometry.answer_bytes())).max(1)
    }

    /// The admitted fraction falls with the square of the excess backlog. A gradual slope keeps the priority
    /// threshold steady, and therefore equal between operators, while queries complete in bursts.
    pub fn is_admitted(self, priority: u8, backlog: Backlog, geometry: Geometry) -> bool {
        let time_limit = self.max_backlog.as_nanos() as f64 / backlog.query_cost_ns as f64;
        let memory_limit = self.get_max_query_count(geometry) as f64 * MEMORY_SHED_FRACTION;
        let limit = time_limit.max(MIN_SHED_QUERY_COUNT).min(memory_limit);
        f64::from(u8::MAX - priority) < 256.0 * (limit / f64::from(backlog.query_count)).powi(2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_priorities_are_shed_as_the_backlog_grows() {
        let policy = AdmissionPolicy { max_backlog: Duration::from_millis(400), max_memory_bytes: 1 << 30 };
        let geometry = Geometry { group_count: 64, row_block_count: 300 };
        for (query_count, expected_threshold) in [(0, 0), (400, 0), (800, 192), (1600, 240)] {
            let backlog = Backlog { query_count, query_cost_ns: 1_000_000, pass_overhead_ns: 0 };
            for priority in 0..=u8::MAX {
                assert_eq!(policy.is_admitted(priority, backlog, geometry), priority >= expected_threshold);
            }
        }
    }
}
