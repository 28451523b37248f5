//! The routes that start a relayout and report its progress.

use axum::body::Body;
use axum::{Extension, Json};
use tpir_protocol::relayout::{RelayoutRequest, RelayoutStatus};
use tpir_table::{MAX_ROW_BLOCK_COUNT, PLANE_BYTES};

use super::authentication::Caller;
use super::error::ApiResult;
use super::validation::parse_json;
use crate::credentials::require_unrestricted_scope;
use crate::rejection::create_invalid_error;

const MAX_ROW_BYTES: u32 = MAX_ROW_BLOCK_COUNT * PLANE_BYTES as u32;

pub async fn start_relayout(Extension(caller): Extension<Caller>, body: Body) -> ApiResult<Json<RelayoutStatus>> {
    let (body, _permit) = caller.read_body(body).await?;
    let request: RelayoutRequest = parse_json(&body)?;
    if let Some(row_bytes) = request.row_bytes.filter(|&row_bytes| row_bytes > MAX_ROW_BYTES) {
        return Err(create_invalid_error(format!("row_bytes is {row_bytes}; expected 0 to {MAX_ROW_BYTES}")).into());
    }
    let (view, scope) = caller.read_scoped_view().await?;
    // An import needs the default relayout to index its titles.
    if request != RelayoutRequest::default() {
        require_unrestricted_scope(&scope, "start a relayout with options")?;
    }
    // Like an automatic request, one with key prefixes neither replaces nor alters a running job.
    let job = caller.session.relayout.submit_request(request, !scope.is_unrestricted(), view.get_manifest());
    Ok(Json(RelayoutStatus { layout_id: view.get_manifest().layout_id, job: Some(job) }))
}

pub async fn get_relayout_status(Extension(caller): Extension<Caller>) -> ApiResult<Json<RelayoutStatus>> {
    // Read first, so that the version is at least as new as the job.
    let job = caller.session.relayout.get_job();
    Ok(Json(RelayoutStatus { layout_id: caller.read_scoped_view().await?.0.get_manifest().layout_id, job }))
}
