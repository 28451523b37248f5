//! Decides which row holds each record. Only the publisher runs it; other nodes apply the resulting row patches.
//!
//! [`plan_matrix`] lays out a new matrix. A [`Planner`] turns edits into row patches and grows its matrix as it fills.

mod error;
mod genesis;
mod growth;
mod layout;
mod plan;
mod planner;
mod rebalance;
mod row;

pub use error::PlacementError;
pub use genesis::{MatrixLayout, plan_matrix};
pub use plan::{Edit, Plan, PreparedRequest, Reservation, RowReader};
pub use planner::Planner;
pub use rebalance::Compaction;
pub use row::Item;
