//! Episodes in which nodes are upgraded or an operator is replaced. Either counts as one of the two faulty operators.

use rand::RngExt;
use tpir_pir::OperatorId;

use super::builder::{Builder, Span, list_publishers};
use crate::fault::Fault;

const UPGRADE_SPAN: Span = Span { start: 0.0, end: 8.0 };
/// Lasts into the restarts of the scan servers, each of which drains for some seconds.
const LIE_SPAN: Span = Span { start: 0.0, end: 25.0 };

pub fn add_upgrade(builder: &mut Builder, operators: &[OperatorId]) {
    add_operator_fault(builder, operators[0]);
    builder.add_fault(UPGRADE_SPAN, Fault::Upgrade);
}

pub fn add_interrupted_upgrade(builder: &mut Builder, operators: &[OperatorId]) {
    let start = builder.rng.random_range(UPGRADE_SPAN.start..UPGRADE_SPAN.end);
    let nodes = [list_publishers(), builder.list_nodes(operators)].concat();
    builder.add_faults(Span { start, end: start + 1.0 }, nodes, Fault::PowerLoss);
    builder.add_fault(UPGRADE_SPAN, Fault::Upgrade);
}

pub fn add_replacement(builder: &mut Builder, operators: &[OperatorId]) {
    add_operator_fault(builder, operators[0]);
    builder.add_fault(Span { start: 0.0, end: 1.0 }, Fault::ReplaceOperator(operators[1]));
}

fn add_operator_fault(builder: &mut Builder, operator: OperatorId) {
    if builder.rng.random() {
        builder.add_random_lie(LIE_SPAN, &[operator]);
    } else {
        builder.add_benign_operator_fault(operator);
    }
}
