//! What only the leader does: compare its head with the mirrors, then turn queued requests into versions.

mod backlog_indexing;
mod batch;
mod bulk_preparation;
mod connectivity;
mod mirror_comparison;
mod pacer;
mod row_width;
mod scope_limits;
mod sequencer;

pub use connectivity::build_router;
pub use row_width::Growth;
pub use sequencer::run_terms;
