//! What every server role shares: configuration, TLS listeners, peer authentication, logs, metrics and shutdown.
//!
//! A role calls [`Node::start`], builds an `axum::Router` and passes it to [`Node::serve`]. Handlers learn who is
//! calling from `axum::Extension<PeerIdentity>`.

mod activity;
mod buffer_budget;
mod certificates;
mod client_policy;
mod config;
mod connection;
mod connection_table;
mod handshake_gate;
mod logging;
mod monitoring;
mod node;
mod overload;
mod peer;
mod root_state;
mod server;
mod signals;

pub use config::{Limits, LogFormat, NodeConfig};
pub use node::Node;
pub use overload::{DelayMeter, compute_admitted_fraction};
pub use peer::{PeerIdentity, PeerVerifier};
pub use root_state::RootState;
