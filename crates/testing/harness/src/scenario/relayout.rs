//! Episodes in which the owner runs a relayout.

use rand::RngExt;
use tpir_pir::OperatorId;

use super::builder::{Builder, Span, list_mirrors, list_publishers, list_stateful_nodes};
use crate::fault::{Fault, LEADER, NodeId};
use crate::liar::Lie;
use crate::random::choose_one;
use crate::step::Step;

const ROW_WIDTHS: [Option<u32>; 4] = [None, None, Some(8192), Some(12_288)];
/// Longer than the leader's interval between polls for readiness, so that faults also fall into the pause.
const MAX_STEP_DELAY_SECONDS: f64 = 0.35;

/// The second begins while clients may still use the layout before the first.
pub fn add_two_relayouts(builder: &mut Builder, operators: &[OperatorId]) {
    if builder.rng.random() {
        let lie = choose_one(builder.rng, &[Lie::RandomErrors, Lie::StaleAnswers, Lie::FalseRanges, Lie::Alternating]);
        builder.add_lie(Span { start: 0.0, end: 10.0 }, &operators[..2], lie);
    }
    add_relayout(builder, 1.0, false);
    builder.step = Some(Step::End);
    add_relayout(builder, 1.0, false);
}

pub fn add_tolerated_kills(builder: &mut Builder, operators: &[OperatorId]) {
    let span = add_interrupted_relayout(builder);
    let mut nodes = vec![choose_one(builder.rng, &[LEADER, LEADER, NodeId::Publisher(1)])];
    nodes.extend(builder.list_nodes(&operators[..2]).into_iter().filter(|_| builder.rng.random()));
    let create_fault = choose_one(builder.rng, &[Fault::Kill, Fault::PowerLoss, Fault::Pause]);
    builder.add_faults(span, nodes, create_fault);
}

pub fn add_total_outage(builder: &mut Builder, operators: &[OperatorId]) {
    let span = add_interrupted_relayout(builder);
    let create_fault = choose_one(builder.rng, &[Fault::Kill, Fault::PowerLoss]);
    let nodes = [list_publishers(), builder.list_nodes(operators)].concat();
    builder.add_faults(Span { end: span.start + 1.0, ..span }, nodes, create_fault);
}

pub fn add_lagging_operators(builder: &mut Builder, operators: &[OperatorId]) {
    let span = Span { start: 0.0, end: 16.0 };
    if builder.rng.random() {
        let operator_count = choose_one(builder.rng, &[1, 3, operators.len()]);
        builder.add_lags(span, &operators[..operator_count], 0.5..8.0);
        add_relayout(builder, 4.0, false);
    } else {
        builder.add_partition(span, &list_mirrors(&operators[..2]), &list_stateful_nodes());
        add_relayout(builder, 1.0, true);
    }
}

/// Six operators claim to be ready, but only four of them are. The relayout must wait for the seventh.
pub fn add_false_readiness(builder: &mut Builder, operators: &[OperatorId]) {
    let (span, (pair, others)) = (Span { start: 0.0, end: 18.0 }, operators.split_at(2));
    builder.add_lie(span, pair, Lie::FalseReadiness);
    pair.iter().for_each(|&operator| builder.add_fault(span, Fault::BlockClients(operator)));
    builder.add_fault(Span { start: 0.0, end: 9.0 }, Fault::WithholdDrafts(others[0]));
    let row_bytes = choose_one(builder.rng, &ROW_WIDTHS);
    builder.add_fault(Span { start: 1.0, end: 8.5 }, Fault::Relayout { row_bytes, allows_missing_operators: false });
}

pub fn add_any_faults(builder: &mut Builder, operators: &[OperatorId]) {
    builder.add_publisher_faults();
    builder.add_operator_faults(&operators[..2]);
    let start = builder.rng.random_range(0.0..2.0);
    add_relayout(builder, start, false);
}

/// Returns a span that starts at a random step of the relayout.
fn add_interrupted_relayout(builder: &mut Builder) -> Span {
    add_relayout(builder, 0.1, false);
    builder.step = Some(choose_one(builder.rng, &Step::RELAYOUT));
    let start = if builder.rng.random() { 0.0 } else { builder.rng.random_range(0.0..MAX_STEP_DELAY_SECONDS) };
    Span { start, end: start + builder.rng.random_range(1.0..8.0) }
}

fn add_relayout(builder: &mut Builder, start: f64, allows_missing_operators: bool) {
    let row_bytes = choose_one(builder.rng, &ROW_WIDTHS);
    builder.add_fault(Span { start, end: start }, Fault::Relayout { row_bytes, allows_missing_operators });
}
