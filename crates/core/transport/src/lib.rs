//! What carries every tpir link: TLS 1.3, the socket of both ends, the HTTP/2 client and frame streams.
//!
//! Each organisation (the owner and each operator) has its own certificate authority. A server is verified against
//! the expected authority under a fixed server name, so its address can change without a new certificate.

mod body;
pub mod browser;
mod client;
mod client_id;
mod connection;
mod dial;
mod egress;
mod error;
mod frame_limiter;
mod frames;
mod identity;
mod lost_path;
mod relay_link;
mod revocations;
mod round_trip;
mod socket;
mod stall;
mod tcp_info;
pub mod tls;
mod traffic;

pub use body::{Body, ReplyBody, read_body};
pub use client::HttpClient;
pub use client_id::ClientId;
pub use connection::MAX_HTTP2_FRAME_BYTES;
pub use egress::{Egress, EgressSample};
pub use error::{BoxError, NetError};
pub use frames::{FrameStream, create_frame_body, read_frames};
pub use identity::{Identity, IdentityFiles};
pub use relay_link::{ReadPause, exchange_frames, run_relay_link};
pub use revocations::{KeyHash, Revocations, hash_certificate_key};
pub use socket::{BufferedSocket, SocketDriver};
pub use tcp_info::{TcpInfo, read_tcp_info};
pub use tls::{TlsClientConfig, TlsError, load_certificate, load_certificates};
pub use traffic::Traffic;
