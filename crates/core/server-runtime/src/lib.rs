//! What every server role shares: configuration, TLS listeners, peer authentication, logs, metrics and shutdown.
//!
//! A role calls [`Node::start`], builds an `axum::Router` and passes it to [`Node::serve`]. Handlers learn who is
//! calling from `axum::Extension<PeerIdentity>` and `axum::Extension<ClientId>`, and how the caller was admitted from
//! `axum::Extension<GateFraction>`.

mod activity;
mod buffer_budget;
mod build_info;
mod cache_file;
mod certificates;
mod client_limiter;
mod client_policy;
mod client_table;
mod config;
mod connection;
mod connection_table;
mod cpu_meter;
mod delay_meter;
mod gate;
mod link_limiter;
mod link_meter;
mod load_controller;
mod logging;
mod monitoring;
mod newest_deployment;
mod node;
mod peer;
mod request_body;
mod root_reports;
mod root_state;
mod run_queue_meter;
mod server;
mod signals;
mod trusted_proxy;

pub use build_info::{get_build_commit, set_build_commit};
pub use certificates::has_certificate_expired;
pub use client_limiter::ClientLimits;
pub use client_table::ClientTable;
pub use config::{Limits, LogFormat, NodeConfig, do_listeners_overlap};
pub use delay_meter::DelayMeter;
pub use load_controller::{GateFraction, LoadController};
pub use logging::{flush_logs, install_panic_hook};
pub use newest_deployment::fetch_newest_deployment;
pub use node::Node;
pub use peer::{PeerIdentity, PeerKey, PeerVerifier};
pub use request_body::{Rejection, decode_request, read_request};
pub use root_state::RootState;
pub use server::{LinkHandler, LinkStream};
pub use trusted_proxy::{ClientAddressSource, ProxyConfig};
