//! The scan server: holds one shard of an operator's matrices in memory and answers queries at any leased version.
//!
//! It stores nothing about the table or lookups. `docs/architecture.md` describes the design.

mod admission;
mod balance;
mod bulk_throttle;
mod config;
mod device;
mod directory_log;
mod dispatch;
mod draft;
mod fallback_monitor;
mod feed;
mod forward;
mod layout;
pub mod lease;
mod local;
mod membership;
mod metrics;
mod mirror_link;
mod query;
mod query_ages;
mod rate;
mod relayed;
mod root_offers;
mod routes;
mod served_versions;
mod server;
mod state_files;
mod version;
mod window;

pub use config::{Config, ScanSettings};
pub use server::run;
