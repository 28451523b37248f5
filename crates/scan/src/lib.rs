//! The scan server: holds one shard of an operator's matrix in memory and answers queries at any leased version.
//!
//! It has no durable state. `docs/scan-server.md` describes the design.

mod admission;
mod config;
mod dispatch;
mod feed;
mod forward;
mod io_runtime;
pub mod lease;
mod local;
mod membership;
mod metrics;
mod rate;
mod routes;
mod server;
mod window;

pub use config::{Config, ScanSettings};
pub use server::run;
