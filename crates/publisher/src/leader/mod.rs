//! What only the leader does: compare its head with the mirrors, then turn queued requests into versions.

mod batch;
mod connectivity;
mod mirror_comparison;
mod pacer;
mod queue;
mod request;
mod sequencer;
mod session;

pub use request::{Change, ConditionalEdit, Request};
pub use sequencer::run_terms;
pub use session::{Leadership, Session};
