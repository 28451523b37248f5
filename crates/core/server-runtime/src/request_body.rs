//! Reading and decoding the body of a request from an untrusted client.

use axum::body::{Body, Bytes};
use axum::http::StatusCode;
use serde::Deserialize;
use tpir_protocol::decode;
use tpir_transport::{NetError, read_body};

/// A status and its plain-text reason.
pub type Rejection = (StatusCode, String);

pub async fn read_request(body: Body, max_bytes: usize) -> Result<Bytes, Rejection> {
    read_body(body, max_bytes).await.map_err(|error| match error {
        NetError::TooLarge { .. } => (StatusCode::PAYLOAD_TOO_LARGE, error.to_string()),
        _ => (StatusCode::BAD_REQUEST, error.to_string()),
    })
}

pub fn decode_request<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, Rejection> {
    decode(body).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))
}
