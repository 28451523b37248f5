//! Episodes in which the owner rotates its keys and revokes certificates.

use rand::RngExt;
use tpir_pir::OperatorId;

use super::builder::{Builder, Span, list_publishers};
use crate::fault::{Fault, NodeId};
use crate::random::choose_one;

const ROTATION_SECONDS: f64 = 5.0;

/// The revoked certificates belong to a publisher and to two of the five operators without faults.
pub fn add_operator_faults(builder: &mut Builder, operators: &[OperatorId]) {
    builder.add_operator_faults(&operators[..2]);
    add_rotation(builder, operators);
}

pub fn add_any_faults(builder: &mut Builder, operators: &[OperatorId]) {
    builder.add_publisher_faults();
    add_operator_faults(builder, operators);
}

pub fn add_total_outage(builder: &mut Builder, operators: &[OperatorId]) {
    let start = builder.rng.random_range(0.0..2.0 * ROTATION_SECONDS);
    let nodes = [list_publishers(), builder.list_nodes(operators)].concat();
    builder.add_faults(Span { start, end: start + 1.0 }, nodes, Fault::PowerLoss);
    add_rotation(builder, operators);
}

fn add_rotation(builder: &mut Builder, operators: &[OperatorId]) {
    let publisher = choose_one(builder.rng, &list_publishers());
    let revoked_nodes = [publisher, NodeId::Mirror(operators[2]), NodeId::Scan(operators[3], 0)];
    let start = builder.rng.random_range(0.0..2.0);
    builder.add_fault(Span { start, end: start + ROTATION_SECONDS }, Fault::RotateKeys { revoked_nodes });
}
