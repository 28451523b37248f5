//! Chooses among the replicas of one operator that are equally able to answer a query.
//!
//! A replica reads its whole matrix for however few queries it has, so on one host a second one that is not needed doubles the
//! memory traffic and shortens no pass. All relays therefore fill each host's replicas in the same order. Separate hosts all get
//! queries, because smaller batches then shorten the passes. `journal/relay-routing.md` has the measurements.

use std::time::Duration;

/// A replica is full at this backlog, which is one and a half of its target passes.
const FULL_BACKLOG_PERCENT: u32 = 15;
/// A replica that takes longer, for example because it is far away, is not used alone.
const MAX_CONCENTRATED_LATENCY: Duration = Duration::from_millis(150);

#[derive(Clone, Copy)]
pub(crate) struct ReplicaLoad<'a> {
    /// The replica's address without its port.
    pub host: &'a str,
    pub latency: Duration,
    pub backlog_percent: u8,
    /// Every shard takes part in each query, so concentrating would only overload one server's network.
    pub is_sharded: bool,
}

/// Returns an index into `replicas`, which are in the order of their addresses. Among each host's needed replicas, it draws with
/// a weight that falls with the square of the latency.
pub(crate) fn draw_replica(replicas: &[ReplicaLoad]) -> Option<usize> {
    let are_needed = replicas.chunk_by(|left, right| left.host == right.host).flat_map(mark_needed_replicas);
    let needed = replicas.iter().enumerate().zip(are_needed).filter(|&(_, is_needed)| is_needed);
    // The least of exponential draws belongs to each replica with a probability in proportion to its rate.
    let draws = needed
        .map(|((index, replica), _)| (index, -rand::random::<f64>().ln() * replica.latency.as_secs_f64().powi(2)));
    draws.min_by(|(_, left), (_, right)| left.total_cmp(right)).map(|(index, _)| index)
}

/// Yields `true` for as many of one host's first `replicas` as their total backlog needs, and `false` for the others.
fn mark_needed_replicas(replicas: &[ReplicaLoad]) -> impl Iterator<Item = bool> {
    let total_percent: u32 = replicas.iter().map(|replica| u32::from(replica.backlog_percent)).sum();
    let mut capacity_percent = 0;
    replicas.iter().map(move |replica| {
        let is_needed = capacity_percent <= total_percent;
        if !replica.is_sharded && replica.latency <= MAX_CONCENTRATED_LATENCY {
            capacity_percent += FULL_BACKLOG_PERCENT;
        }
        is_needed
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn list_drawn_indices(replicas: &[ReplicaLoad]) -> BTreeSet<usize> {
        (0..500).filter_map(|_| draw_replica(replicas)).collect()
    }

    #[test]
    fn every_host_gets_queries_and_fills_its_own_replicas_in_order() {
        let replicas = [("a", 0), ("a", 0), ("b", 0), ("c", 20), ("c", 0), ("c", 0)].map(|(host, backlog_percent)| {
            ReplicaLoad { host, latency: Duration::from_millis(50), backlog_percent, is_sharded: false }
        });
        assert_eq!(list_drawn_indices(&replicas), BTreeSet::from([0, 2, 3, 4]));
    }

    #[test]
    fn replicas_join_in_order_when_the_earlier_ones_are_full_slow_or_sharded() {
        for (latencies_ms, backlogs, is_sharded, expected_count) in [
            ([60, 50, 50], [14, 0, 0], false, 1),
            ([60, 50, 50], [10, 5, 0], false, 2),
            ([60, 50, 50], [20, 10, 0], false, 3),
            ([160, 100, 50], [0, 0, 0], false, 2),
            ([60, 50, 50], [0, 0, 0], true, 3),
        ] {
            let replicas = latencies_ms.into_iter().zip(backlogs).map(|(latency_ms, backlog_percent)| ReplicaLoad {
                host: "a",
                latency: Duration::from_millis(latency_ms),
                backlog_percent,
                is_sharded,
            });
            let chosen = list_drawn_indices(&Vec::from_iter(replicas));
            assert_eq!(chosen, BTreeSet::from_iter(0..expected_count), "{latencies_ms:?} {backlogs:?}");
        }
    }
}
