//! The publisher: a Raft group that orders edits into signed versions. See `docs/publisher.md`.

#[allow(dead_code)]
mod config;

pub use config::{Config, EditSettings, RaftSettings};
