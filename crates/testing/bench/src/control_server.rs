//! The server of a control run. It handles connections as a scan server does, but replies with padding at once.

use anyhow::Result;
use axum::Router;
use axum::routing::post;
use bytes::Bytes;
use http::StatusCode;
use tpir_server_runtime::{Node, NodeConfig};

pub(crate) const PADDING_PATH: &str = "/v1/padding";
const MAX_REPLY_BYTES: usize = 2 << 20;

/// Returns a request of at least `request_bytes` that asks for a reply of `reply_bytes`.
pub(crate) fn encode_padding_request(request_bytes: usize, reply_bytes: usize) -> Bytes {
    let mut request = (reply_bytes as u32).to_le_bytes().to_vec();
    request.resize(request_bytes.max(request.len()), 0);
    request.into()
}

/// Serves until the process is told to shut down.
pub async fn serve_padding(config: &NodeConfig) -> Result<()> {
    let padding = Bytes::from(vec![0; MAX_REPLY_BYTES]);
    let handle_request = async move |request: Bytes| {
        let reply_bytes = request.first_chunk().map(|&prefix| u32::from_le_bytes(prefix) as usize);
        let reply_bytes = reply_bytes.filter(|&reply_bytes| reply_bytes <= MAX_REPLY_BYTES);
        reply_bytes.map(|reply_bytes| padding.slice(..reply_bytes)).ok_or(StatusCode::BAD_REQUEST)
    };
    Node::start("control", config).await?.serve(Router::new().route(PADDING_PATH, post(handle_request))).await
}
