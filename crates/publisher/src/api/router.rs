//! The routes, their shared state and their limits.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::middleware::map_response_with_state;
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tpir_net::NetError;
use tpir_protocol::edit::{self, ErrorCode, ErrorReply};

use super::error::{create_invalid_error, create_unavailable_error};
use super::{edits, reads, scans};
use crate::replica::Replica;

/// Requests of up to this size have their own limit, so that a bulk release cannot crowd them out.
const SMALL_BODY_BYTES: u64 = 64 << 10;
const MAX_OPEN_SMALL_REQUEST_COUNT: usize = 4096;
const MAX_OPEN_LARGE_BODY_BYTES: usize = 256 << 20;
const MAX_OPEN_SCAN_COUNT: usize = 64;

#[derive(Clone)]
pub struct ApiState {
    pub replica: Arc<Replica>,
    small_requests: Arc<Semaphore>,
    large_body_bytes: Arc<Semaphore>,
    scans: Arc<Semaphore>,
}

pub fn build_router(replica: &Arc<Replica>) -> Router {
    let [small_requests, large_body_bytes, scans] =
        [MAX_OPEN_SMALL_REQUEST_COUNT, MAX_OPEN_LARGE_BODY_BYTES, MAX_OPEN_SCAN_COUNT]
            .map(Semaphore::new)
            .map(Arc::new);
    let state = ApiState { replica: replica.clone(), small_requests, large_body_bytes, scans };
    Router::new()
        .route(edit::EDITS_PATH, post(edits::apply_edits))
        .route(edit::RESERVE_PATH, post(edits::reserve_capacity))
        .route(edit::EDITORS_PATH, post(edits::update_credential).get(scans::list_editors))
        .route(edit::READ_PATH, post(reads::read_user_record))
        .route(edit::TABLE_PATH, get(reads::get_table_info))
        .route(edit::KEYS_PATH, get(scans::list_keys))
        .route(edit::EXPORT_PATH, get(scans::export_records))
        .route_layer(map_response_with_state(state.clone(), count_response))
        .route(edit::STATUS_PATH, get(async |state: State<ApiState>| Json(state.replica.get_status())))
        .with_state(state)
}

async fn count_response(State(state): State<ApiState>, response: Response) -> Response {
    state.replica.metrics.api_requests.get_or_create(&[("status", response.status().as_u16())]).inc();
    response
}

impl ApiState {
    /// Reserves memory for `body`, then reads it. The caller holds the permit until it replies.
    pub async fn read_body(&self, body: Body) -> Result<(Bytes, OwnedSemaphorePermit), ErrorReply> {
        let declared_bytes = axum::body::HttpBody::size_hint(&body).upper().unwrap_or(u64::MAX);
        let permit = match declared_bytes.min(edit::MAX_REQUEST_BYTES as u64) {
            ..=SMALL_BODY_BYTES => acquire_permits(&self.small_requests, 1, "requests")?,
            byte_count => acquire_permits(&self.large_body_bytes, byte_count as u32, "large requests")?,
        };
        match tpir_net::read_body(body, edit::MAX_REQUEST_BYTES).await {
            Ok(bytes) => Ok((bytes, permit)),
            Err(error @ NetError::TooLarge { .. }) => Err(ErrorReply::new(ErrorCode::TooLarge, error)),
            Err(error) => Err(create_unavailable_error(error)),
        }
    }

    pub fn admit_scan(&self) -> Result<OwnedSemaphorePermit, ErrorReply> {
        acquire_permits(&self.scans, 1, "listings and exports")
    }
}

fn acquire_permits(semaphore: &Arc<Semaphore>, count: u32, subject: &str) -> Result<OwnedSemaphorePermit, ErrorReply> {
    let permit = semaphore.clone().try_acquire_many_owned(count);
    permit.map_err(|_| ErrorReply::new(ErrorCode::Overloaded, format!("too many {subject} are open")))
}

pub fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, ErrorReply> {
    /// serde quotes the offending input, which may be the whole body.
    const MAX_REASON_CHARS: usize = 300;
    serde_json::from_slice(body)
        .map_err(|error| create_invalid_error(format!("invalid JSON body: {:.MAX_REASON_CHARS$}", error.to_string())))
}

/// Runs `read`, which changes nothing, on the blocking thread pool.
pub async fn run_blocking<T: Send + 'static>(
    read: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> Result<T, ErrorReply> {
    tokio::task::spawn_blocking(read).await.map_err(create_unavailable_error)?.map_err(create_unavailable_error)
}
