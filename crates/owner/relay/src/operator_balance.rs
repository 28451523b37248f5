//! Moves lookups from the operators with long queues to those with short ones. It reads no clock.
//!
//! A lookup waits for the slowest of its five operators, so equal shares let the weakest one set the capacity.
//! `journal/operator-balance.md` has the measurements and the reasons for the constants.

use std::time::Duration;

use tpir_pir::OPERATOR_COUNT;
use tpir_protocol::relay_link::HEARTBEAT_INTERVAL;

/// Each operator's backlog in percent, in order of id. `None` for one that is down.
pub(crate) type Backlogs = [Option<u8>; OPERATOR_COUNT];

/// The time constant of each moving average of the backlog, and the penalty for each percent of it. Readers act about 0.3 s
/// late, so a larger factor in the first would oscillate. The second removes most of a lasting difference.
const AVERAGES: [(Duration, f64); 2] = [(Duration::from_millis(100), 2.5), (Duration::from_secs(3), 7.5)];
/// A shorter queue is that of a paced pass, which less load would not shorten.
const MIN_BACKLOG_PERCENT: u8 = 5;
/// A longer queue counts as this one, so that a pause is forgotten soon.
const MAX_BACKLOG_PERCENT: u8 = 100;

#[derive(Default)]
pub(crate) struct OperatorBalance {
    averages: [[f64; AVERAGES.len()]; OPERATOR_COUNT],
}

impl OperatorBalance {
    /// Takes one sample in each [`HEARTBEAT_INTERVAL`]. An operator that is down counts as the busiest, since it may return
    /// with only some of its replicas.
    pub fn record_backlogs(&mut self, backlogs: Backlogs) {
        let max_percent = backlogs.into_iter().flatten().max().unwrap_or(0);
        for (averages, percent) in self.averages.iter_mut().zip(backlogs) {
            let sample = percent.unwrap_or(max_percent).min(MAX_BACKLOG_PERCENT).saturating_sub(MIN_BACKLOG_PERCENT);
            for (average, (time_constant, _)) in averages.iter_mut().zip(AVERAGES) {
                *average += (f64::from(sample) - *average) * HEARTBEAT_INTERVAL.div_duration_f64(time_constant);
            }
        }
    }

    /// Returns the value of [`tpir_protocol::relay::View::operator_penalties`].
    pub fn compute_penalties(&self) -> [u8; OPERATOR_COUNT] {
        let scores: [f64; OPERATOR_COUNT] = self
            .averages
            .map(|averages| averages.iter().zip(AVERAGES).map(|(average, (_, factor))| average * factor).sum());
        let min_score = scores.into_iter().fold(f64::INFINITY, f64::min);
        scores.map(|score| (score - min_score) as u8)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tpir_pir::QUORUM_SIZE;
    use tpir_protocol::relay::draw_operator_ranks;

    use super::*;

    const LOOKUPS_PER_SAMPLE: usize = 400;
    const VIEW_SAMPLE_COUNT: usize = 10;

    /// Returns the longest queue in the last 10 of 30 s, in percent. `capacities` are fractions of the rate of lookups.
    fn simulate_queues(capacities: [f64; OPERATOR_COUNT], is_balanced: bool) -> u8 {
        let (mut balance, mut rng) = (OperatorBalance::default(), StdRng::seed_from_u64(1));
        let (mut queues, mut views, mut max_percent) = ([0.0_f64; OPERATOR_COUNT], [[0; OPERATOR_COUNT]; 2], 0);
        for index in 0..1200 {
            if is_balanced && index % VIEW_SAMPLE_COUNT == 0 {
                views = [views[1], balance.compute_penalties()];
            }
            // Readers use the previous view for another 100 ms.
            let penalties = views[usize::from(index % VIEW_SAMPLE_COUNT >= 4)];
            for _ in 0..LOOKUPS_PER_SAMPLE {
                let (ranks, mut order) =
                    (draw_operator_ranks(penalties, || rng.random()), Vec::from_iter(0..OPERATOR_COUNT));
                order.sort_by_key(|&operator| ranks[operator]);
                for &operator in &order[..QUORUM_SIZE] {
                    queues[operator] += 1.0 / LOOKUPS_PER_SAMPLE as f64 / capacities[operator];
                }
            }
            queues = queues.map(|queue| (queue - 1.0).max(0.0));
            // A backlog of 100% is 16 samples.
            let backlogs = queues.map(|queue| Some((queue * 100.0 / 16.0) as u8));
            balance.record_backlogs(backlogs);
            max_percent = if index < 800 { 0 } else { backlogs.into_iter().flatten().fold(max_percent, u8::max) };
        }
        max_percent
    }

    #[test]
    fn weak_operators_stay_below_the_backlog_at_which_a_relay_sheds() {
        for capacities in [[0.9, 0.9, 0.9, 0.65, 0.65, 0.65, 0.65], [0.85, 0.85, 0.85, 0.85, 0.85, 0.85, 0.3]] {
            assert_eq!(simulate_queues(capacities, false), u8::MAX);
            let max_percent = simulate_queues(capacities, true);
            assert!(max_percent < 60, "{capacities:?}: {max_percent}%");
        }
    }

    #[test]
    fn short_queues_and_a_missing_operator_cause_no_penalty() {
        let mut balance = OperatorBalance::default();
        (0..400).for_each(|_| balance.record_backlogs([Some(0), Some(5), None, Some(2), Some(0), Some(0), Some(4)]));
        assert_eq!(balance.compute_penalties(), [0; OPERATOR_COUNT]);
    }
}
