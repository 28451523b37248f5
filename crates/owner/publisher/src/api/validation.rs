//! Rejecting every part of a request that its route would otherwise ignore or misread.

use axum::body::Body;
use axum::extract::Request;
use axum::http::Method;
use axum::http::header::{AUTHORIZATION, IF_MATCH, IF_NONE_MATCH, IF_UNMODIFIED_SINCE};
use axum::http::request::Parts;
use futures::StreamExt;
use serde::de::DeserializeOwned;
use tpir_protocol::edit::{ErrorReply, IDEMPOTENCY_KEY_HEADER};
use tpir_protocol::history::{ALLOW_HISTORY_EXPIRY_HEADER, IMPORT_ID_HEADER, START_VERSION_HEADER};
use tpir_protocol::strict_json::Object;

use super::error::ApiResult;
use super::state::SMALL_BODY_BYTES;
use crate::rejection::create_invalid_error;

/// The limit on input that an error message quotes.
const MAX_QUOTED_CHARS: usize = 300;

/// Middleware for every route.
pub async fn validate_request(request: Request) -> ApiResult<Request> {
    let (parts, mut body) = request.into_parts();
    if let Err(error) = validate_head(&parts) {
        discard_small_body(body).await;
        return Err(error.into());
    }
    if parts.method == Method::GET && discard_small_body(std::mem::take(&mut body)).await > 0 {
        return Err(create_invalid_error("a GET request takes no body").into());
    }
    Ok(Request::from_parts(parts, body))
}

fn validate_head(Parts { method, uri, headers, .. }: &Parts) -> Result<(), ErrorReply> {
    if let Some(query) = uri.query().filter(|query| !query.is_empty()) {
        let message = format!("{} takes no query parameters; got {query:.MAX_QUOTED_CHARS$}", uri.path());
        return Err(create_invalid_error(message));
    }
    for name in [
        AUTHORIZATION.as_str(),
        IDEMPOTENCY_KEY_HEADER,
        IMPORT_ID_HEADER,
        ALLOW_HISTORY_EXPIRY_HEADER,
        START_VERSION_HEADER,
    ] {
        if headers.get_all(name).iter().count() > 1 {
            return Err(create_invalid_error(format!("the {name} header is repeated")));
        }
    }
    for name in [IF_MATCH, IF_NONE_MATCH, IF_UNMODIFIED_SINCE] {
        if method == Method::POST && headers.contains_key(&name) {
            let message = format!("the {name} header is not supported; use if_absent, if_present or if_content_hash");
            return Err(create_invalid_error(message));
        }
    }
    Ok(())
}

/// Returns the number of bytes read. hyper resets an HTTP/2 stream whose body is unread, and curl then drops the error
/// reply.
pub async fn discard_small_body(body: Body) -> usize {
    let (mut chunks, mut byte_count) = (body.into_data_stream(), 0);
    while byte_count <= SMALL_BODY_BYTES
        && let Some(Ok(chunk)) = chunks.next().await
    {
        byte_count += chunk.len();
    }
    byte_count
}

/// The error names the path of the invalid field.
pub fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, ErrorReply> {
    let create_error = |reason: String| create_invalid_error(format!("invalid JSON body: {reason:.MAX_QUOTED_CHARS$}"));
    let mut deserializer = serde_json::Deserializer::from_slice(body);
    let Object(request) =
        serde_path_to_error::deserialize(&mut deserializer).map_err(|error| create_error(error.to_string()))?;
    deserializer.end().map_err(|error| create_error(error.to_string()))?;
    Ok(request)
}
