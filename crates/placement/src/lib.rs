//! Decides which row holds each record. Only the publisher runs it; other nodes apply the resulting row patches.
//!
//! [`plan_genesis`] lays out a new table. A [`Planner`] turns edits into row patches and grows the table as it fills.

mod error;
mod genesis;
mod growth;
mod layout;
mod plan;
mod planner;
mod rebalance;
mod row;

pub use error::PlacementError;
pub use genesis::{GenesisLayout, plan_genesis};
pub use plan::{Edit, Plan, RowReader};
pub use planner::Planner;
pub use row::Item;
