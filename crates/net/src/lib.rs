//! The client side of every tpir link: HTTP/2 over TLS 1.3, frame streams and configuration files.
//!
//! Each organisation (the owner and each operator) has its own certificate authority. A server is verified against
//! the expected authority under a fixed server name, so its address can change without a new certificate.

mod body;
mod client;
mod coalescing;
pub mod config;
mod connection;
mod error;
mod frames;
mod identity;
pub mod tls;
mod traffic;

pub use body::{Body, create_body, read_body};
pub use client::HttpClient;
pub use config::{ConfigError, ResolvePaths, load_config, load_toml, resolve_path};
pub use connection::{MAX_HTTP2_FRAME_BYTES, prepare_socket};
pub use error::{BoxError, NetError};
pub use frames::{FrameStream, create_frame_body, read_frames};
pub use identity::{Identity, IdentityFiles};
pub use tls::{TlsClientConfig, TlsError};
pub use traffic::Traffic;
