//! Episodes in which an editor imports a file or reverts an import.

use std::time::Duration;

use rand::RngExt;
use tpir_pir::OperatorId;

use super::builder::{Builder, Span, list_mirrors, list_publishers};
use crate::fault::{Fault, ImportParameters, LEADER};
use crate::random::choose_one;
use crate::step::Step;

/// Several requests of an import, and several pages of a revert.
const RECORD_COUNT: usize = 3000;
/// About the time that such a command takes.
const MAX_KILL_DELAY_SECONDS: f64 = 0.8;

pub fn add_import(builder: &mut Builder, operators: &[OperatorId]) {
    builder.add_publisher_faults();
    builder.add_operator_faults(&operators[..2]);
    let (start, parameters) = (builder.rng.random_range(0.0..2.0), choose_parameters(builder));
    builder.add_fault(Span { start, end: start }, Fault::Import(parameters));
}

/// The publishers apply the second import's one request before the kill, so the repeated command has nothing to write.
pub fn add_unacknowledged_import(builder: &mut Builder, operators: &[OperatorId]) {
    let parameters =
        ImportParameters { seed: builder.rng.random(), record_count: 3, kill_delay: Duration::from_secs(2) };
    builder.add_fault(Span { start: 0.1, end: 7.6 }, Fault::Import(parameters));
    builder.step = Some(Step::SecondImport);
    builder.add_partition(Span { start: 0.0, end: 8.0 }, &list_publishers(), &list_mirrors(operators));
}

/// No publisher loses its disk, because a revert rightly refuses a history with a gap.
pub fn add_revert(builder: &mut Builder, operators: &[OperatorId]) {
    builder.add_operator_faults(&operators[..2]);
    let parameters = choose_parameters(builder);
    builder.add_fault(Span { start: 0.1, end: 0.1 }, Fault::Revert(parameters));
    builder.step = Some(choose_one(builder.rng, &[Step::SecondImport, Step::Revert, Step::Revert]));
    let start = builder.rng.random_range(0.0..MAX_KILL_DELAY_SECONDS);
    let nodes = if builder.rng.random() { vec![LEADER] } else { list_publishers() };
    let create_fault = choose_one(builder.rng, &[Fault::Kill, Fault::PowerLoss, Fault::Pause]);
    builder.add_faults(Span { start, end: start + 3.0 }, nodes, create_fault);
}

fn choose_parameters(builder: &mut Builder) -> ImportParameters {
    let kill_delay = Duration::from_secs_f64(builder.rng.random_range(0.05..MAX_KILL_DELAY_SECONDS));
    ImportParameters { seed: builder.rng.random(), record_count: RECORD_COUNT, kill_delay }
}
