//! The Raft group, on openraft. Its members are the deployment's publishers, and never change.

mod disk_monitor;
mod disowned_table;
mod envelope;
mod log_file;
mod log_origin;
mod log_store;
mod member;
mod network;
mod peer_processes;
mod routes;
mod state_machine;
#[cfg(test)]
mod storage_tests;
mod timeline;
mod types;
mod vote_bound;

pub use log_store::LogStore;
pub use member::Member;
pub use routes::build_router;
pub use state_machine::Raft;
pub use types::{LeaderId, OversizedVersion, Proposal};
