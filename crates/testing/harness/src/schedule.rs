//! Everything that a seed decides: the cluster's shape, the load's mix and the episodes of faults.

use std::time::Duration;

use clap::ValueEnum;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use tpir_pir::{MAX_FAULT_COUNT, OperatorId};

use crate::cluster::Shape;
use crate::fault::Fault;
use crate::random::{SeededRng, choose_one};
use crate::scenario::{Episode, Scenario, generate_episode};

/// Record count, value size, and whether the values are text. The empty table grows throughout its schedule.
const TABLES: [(usize, usize, bool); 9] = [
    (0, 64, false),
    (3000, 64, false),
    (3000, 200, false),
    (20_000, 16, false),
    (500, 1500, false),
    (5000, 1000, false),
    (300, 2500, true),
    (3000, 400, true),
    (5000, 1000, true),
];
/// Shard count and replica count.
const LAYOUTS: [(usize, usize); 6] = [(1, 1), (1, 1), (1, 1), (1, 2), (2, 1), (2, 2)];
/// The last seed of each range of seeds, and the number of scenarios that it draws from. A new scenario therefore changes
/// none of their schedules.
const CATALOGUES: [(u64, usize); 5] = [(100, 49), (125, 54), (137, 58), (155, 67), (156, 68)];

#[derive(Debug, PartialEq)]
pub struct Schedule {
    pub seed: u64,
    pub shape: Shape,
    /// Operators that are down at the table's first start.
    pub late_operators: Vec<OperatorId>,
    pub edits_per_second: f64,
    pub insert_share: f64,
    pub episodes: Vec<Episode>,
}

impl Schedule {
    /// Returns one episode for each of `scenarios`. If there are none, returns episodes that last `min_duration`
    /// together; consecutive seeds then start with consecutive scenarios, so that a campaign covers them all.
    pub fn generate(seed: u64, min_duration: Duration, scenarios: &[Scenario]) -> Self {
        let (mut rng, (first_scenarios, all_scenarios)) = (SeededRng::seed_from_u64(seed), select_catalogue(seed));
        let first_scenario = [first_scenarios[(seed % first_scenarios.len() as u64) as usize]];
        let required = if scenarios.is_empty() { &first_scenario } else { scenarios };
        let shape = std::iter::repeat_with(|| choose_shape(&mut rng))
            .find(|&shape| required.iter().all(|scenario| scenario.supports_shape(shape)))
            .expect("the iterator is endless");
        let mut episodes: Vec<_> =
            required.iter().map(|&scenario| generate_episode(scenario, shape, &mut rng)).collect();
        while scenarios.is_empty() && episodes.iter().map(Episode::get_duration).sum::<Duration>() < min_duration {
            let scenario = if rng.random_bool(0.3) { Scenario::Combined } else { choose_one(&mut rng, all_scenarios) };
            let lacks_relays = scenario.needs_relays() && required[0].needs_old_release();
            if scenario.supports_shape(shape) && scenario.may_be_added() && !lacks_relays {
                episodes.push(generate_episode(scenario, shape, &mut rng));
            }
        }
        // Clients keep their first configuration, so after a replacement a new one tolerates only one faulty operator.
        if scenarios.is_empty() {
            episodes.sort_by_key(|episode| episode.scenario == Scenario::OperatorReplacement);
        }
        let (edits_per_second, insert_share) =
            (choose_one(&mut rng, &[10.0, 30.0]), choose_one(&mut rng, &[0.15, 0.7]));
        let late_count = choose_one(&mut rng, &[0, MAX_FAULT_COUNT]);
        let late_operators = OperatorId::all().sample(&mut rng, late_count);
        Self { seed, shape, late_operators, edits_per_second, insert_share, episodes }
    }

    pub fn needs_relays(&self) -> bool {
        self.episodes.iter().any(|episode| episode.scenario.needs_relays())
    }

    pub fn iterate_faults(&self) -> impl Iterator<Item = &Fault> {
        self.episodes.iter().flat_map(|episode| &episode.faults).map(|timed| &timed.fault)
    }
}

/// Returns the scenarios with which a schedule of `seed` may start, and those that it may add.
fn select_catalogue(seed: u64) -> (&'static [Scenario], &'static [Scenario]) {
    let (scenarios, mut previous_count) = (Scenario::value_variants(), 0);
    for (max_seed, scenario_count) in CATALOGUES {
        if seed <= max_seed {
            return (&scenarios[previous_count..scenario_count], &scenarios[..scenario_count]);
        }
        previous_count = scenario_count;
    }
    (scenarios, scenarios)
}

fn choose_shape(rng: &mut SeededRng) -> Shape {
    let ((record_count, value_bytes, is_text), (shard_count, replica_count)) =
        (choose_one(rng, &TABLES), choose_one(rng, &LAYOUTS));
    Shape { record_count, value_bytes, is_text, shard_count, replica_count, kernel: None }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tpir_bench::history::Digest;

    use super::*;
    use crate::liar::Lie;

    fn generate_campaign() -> Vec<Schedule> {
        (1..=156).map(|seed| Schedule::generate(seed, Duration::from_secs(60), &[])).collect()
    }

    #[test]
    fn schedules_are_reproducible_and_distinct() {
        let schedules = generate_campaign();
        assert_eq!(schedules, generate_campaign());
        let distinct: BTreeSet<_> = schedules.iter().map(|schedule| format!("{:?}", schedule.episodes)).collect();
        assert_eq!(distinct.len(), schedules.len());
    }

    #[test]
    fn seeds_that_once_failed_keep_their_scenarios() {
        use Scenario::*;
        let schedules = generate_campaign();
        let list_scenarios =
            |seed: usize| Vec::from_iter(schedules[seed - 1].episodes.iter().map(|episode| episode.scenario));
        assert_eq!(list_scenarios(1), [DamagedLeader, Combined, PoisonedVersions, Lag]);
        assert_eq!(list_scenarios(64), [MatrixBitFlip, MatrixBitFlip, ForcedRecovery, Combined, Lag]);
    }

    #[test]
    fn seeds_up_to_125_keep_their_schedules() {
        let description = format!("{:?}", &generate_campaign()[..125]);
        assert_eq!(format!("{:?}", Digest::from_value(description.as_bytes())), "79adb467585560b0");
    }

    #[test]
    fn only_seeds_above_137_need_relays() {
        assert!(generate_campaign().iter().all(|schedule| schedule.needs_relays() == (schedule.seed > 137)));
    }

    #[test]
    fn campaign_contains_every_scenario() {
        let episodes = generate_campaign().into_iter().flat_map(|schedule| schedule.episodes);
        let scenarios = Vec::from_iter(episodes.map(|episode| episode.scenario));
        assert_eq!(Scenario::value_variants().iter().find(|scenario| !scenarios.contains(scenario)), None);
    }

    #[test]
    fn campaign_contains_every_lie_and_every_process_and_disk_fault() {
        let kinds: BTreeSet<_> =
            generate_campaign().iter().flat_map(Schedule::iterate_faults).map(Fault::get_kind).collect();
        let count_kinds = |prefix| kinds.iter().filter(|kind| kind.starts_with(prefix)).count();
        assert_eq!(["kill", "terminate", "pause", "power loss", "clock step"].map(count_kinds), [4, 4, 4, 3, 3]);
        assert_eq!(["disk", "lie"].map(count_kinds), [20, Lie::value_variants().len()]);
    }
}
