//! Episodes in which a cluster of release 0.1.0 is migrated.
//!
//! No operator lies, since the lying proxy speaks only the current wire format.

use std::time::Duration;

use rand::RngExt;
use tpir_pir::OperatorId;

use super::builder::{Builder, Span, list_publishers, list_stateful_nodes};
use crate::fault::{Fault, MigrationParameters, NodeId};
use crate::random::choose_one;
use crate::step::Step;

/// The old release takes edits for this long.
const MIGRATION_START_SECONDS: f64 = 8.0;
/// About the time that one step takes.
const MAX_STEP_SECONDS: f64 = 0.4;

pub fn add_operator_faults(builder: &mut Builder, operators: &[OperatorId]) {
    add_benign_faults(builder, &operators[..2]);
    add_migration(builder, false);
}

pub fn add_old_source(builder: &mut Builder, operators: &[OperatorId]) {
    add_benign_faults(builder, &operators[..2]);
    add_migration(builder, true);
}

pub fn add_total_outage(builder: &mut Builder, operators: &[OperatorId]) {
    let has_old_source = builder.rng.random();
    add_migration(builder, has_old_source);
    builder.step = Some(choose_one(builder.rng, &Step::MIGRATION));
    let start = builder.rng.random_range(0.0..MAX_STEP_SECONDS);
    let nodes = [list_publishers(), builder.list_nodes(operators)].concat();
    builder.add_faults(Span { start, end: start + 1.0 }, nodes, Fault::PowerLoss);
}

fn add_benign_faults(builder: &mut Builder, operators: &[OperatorId]) {
    for &operator in operators {
        let start = builder.rng.random_range(0.0..MIGRATION_START_SECONDS);
        let span = Span { start, end: MIGRATION_START_SECONDS + builder.rng.random_range(0.0..6.0) };
        if builder.rng.random() {
            builder.add_partition(span, &[NodeId::Mirror(operator)], &list_stateful_nodes());
        } else {
            let create_fault = choose_one(builder.rng, &[Fault::Kill, Fault::Pause]);
            builder.add_faults(span, builder.list_nodes(&[operator]), create_fault);
        }
    }
}

/// With `has_old_source`, the converting replica misses the last edits.
fn add_migration(builder: &mut Builder, has_old_source: bool) {
    let (replica, start) = (choose_one(builder.rng, &list_publishers()), MIGRATION_START_SECONDS);
    if has_old_source {
        builder.add_partition(Span { start: 2.0, end: start + 0.5 }, &[replica], &list_stateful_nodes());
    }
    let parameters = MigrationParameters {
        kills_publishers: has_old_source || builder.rng.random(),
        kill_delay: Duration::from_secs_f64(builder.rng.random_range(0.0..MAX_STEP_SECONDS)),
    };
    builder.add_fault(Span { start, end: start }, Fault::Migrate { replica, parameters });
}
