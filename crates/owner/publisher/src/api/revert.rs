//! The route that reverts an import or an editor's edits.

use std::collections::HashSet;

use axum::body::Body;
use axum::http::HeaderMap;
use axum::{Extension, Json};
use futures::future::try_join_all;
use tpir_protocol::edit::{
    AnnotatedEditRequest, ErrorCode, ErrorReply, MAX_OPERATION_COUNT, Operation, compute_part_title_change_count,
};
use tpir_protocol::history::{EditNote, LaterEdit, RevertReply, RevertRequest, START_VERSION_HEADER};
use tpir_table::MatrixId;

use super::authentication::Caller;
use super::edits::{compress_request, convert_edits, submit_request};
use super::error::ApiResult;
use super::history::open_history;
use super::state::{run_blocking, run_long_read};
use super::validation::parse_json;
use crate::history::{PageRetry, RevertPage, find_added_page, plan_revert_page};
use crate::quota::create_quota_key;
use crate::rejection::{create_invalid_error, create_unavailable_error};
use crate::session::Request;

/// A page lists its remaining keys as later edits after this many attempts in which other edits overtook them all.
const MAX_FAILED_ATTEMPT_COUNT: usize = 8;

pub async fn revert_page(
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Json<RevertReply>> {
    let (body, _permit) = caller.read_body(body).await?;
    let mut request: RevertRequest = parse_json(&body)?;
    request.start_version = parse_start_version(&headers)?;
    let note = EditNote { author: request.author.clone(), reason: request.reason.clone() };
    note.validate().map_err(create_invalid_error)?;
    let _scan_permit = caller.state.admit_scan()?;
    if request.cursor.is_none() {
        caller.wait_for_planned_requests().await?;
    }
    request.defer_index &= caller.state.replica.can_relayout();
    let page = plan_page(&caller, request.clone(), None).await?;
    if request.dry_run {
        return Ok(Json(page.reply));
    }
    let end = page.end;
    let mut reply = apply_page_with_retries(&caller, &request, page, &note).await?;
    if reply.next_cursor.is_none() && !request.import_id.is_empty() {
        // A request of a stopped import may have arrived since the page was planned.
        caller.wait_for_planned_requests().await?;
        let (history, ..) = open_history(&caller).await?;
        reply.next_cursor = run_blocking(move || find_added_page(&history, &request, end)).await??;
    }
    Ok(Json(reply))
}

fn parse_start_version(headers: &HeaderMap) -> Result<Option<u64>, ErrorReply> {
    let Some(value) = headers.get(START_VERSION_HEADER) else { return Ok(None) };
    let create_error = || create_invalid_error(format!("the {START_VERSION_HEADER} header must be a version number"));
    value.to_str().ok().and_then(|text| text.parse().ok()).map(Some).ok_or_else(create_error)
}

async fn plan_page(
    caller: &Caller,
    request: RevertRequest,
    retry: Option<PageRetry>,
) -> Result<RevertPage, ErrorReply> {
    let (history, view, scope) = open_history(caller).await?;
    let record_count = view.get_manifest().matrices.records.record_count;
    let editor = caller.credential.as_ref().map(|credential| credential.name.clone());
    let progress = history.progress.clone();
    let plan_page = move || {
        let read_record = |key: &[u8]| Ok(view.read_record(MatrixId::Records, key)?);
        let mut page =
            plan_revert_page(&history, &request, retry.as_ref(), editor.as_deref(), &scope, record_count, read_record)?;
        if let Some(page) = page.as_mut().ok().filter(|_| scope.is_unrestricted()) {
            // The undo of a revert changes the quota that the revert changed.
            for name in page.target_editor.take().into_iter().chain(page.earlier_editors.drain(..)) {
                if view.read_record(MatrixId::Records, &create_quota_key(&name))?.is_some() {
                    page.target_editor.get_or_insert(name);
                }
            }
        }
        Ok(page)
    };
    run_long_read(progress, plan_page).await?
}

/// Plans a key again if another edit overtakes it, since that may be a revert, and the key still needs a marker if not.
async fn apply_page_with_retries(
    caller: &Caller,
    request: &RevertRequest,
    page: RevertPage,
    note: &EditNote,
) -> Result<RevertReply, ErrorReply> {
    let (end, planned_version, mut failed_attempt_count) = (page.end, page.reply.version, 0);
    let (mut reply, mut skipped_keys) = apply_page(caller, page, note).await?;
    while !skipped_keys.is_empty() && failed_attempt_count < MAX_FAILED_ATTEMPT_COUNT {
        let key_count = skipped_keys.len();
        let page = plan_page(caller, request.clone(), Some(PageRetry { keys: skipped_keys, end })).await?;
        let retry_reply;
        (retry_reply, skipped_keys) = apply_page(caller, page, note).await?;
        failed_attempt_count += usize::from(skipped_keys.len() == key_count);
        if reply.revert_id.is_empty() {
            reply.revert_id = retry_reply.revert_id;
        } else if !retry_reply.revert_id.is_empty() && retry_reply.revert_id != reply.revert_id {
            reply.second_revert_id = Some(retry_reply.revert_id);
        }
        reply.version = retry_reply.version;
        reply.reverted += retry_reply.reverted;
        reply.unchanged += retry_reply.unchanged;
        reply.out_of_scope += retry_reply.out_of_scope;
        reply.later_edits.extend(retry_reply.later_edits);
        reply.skipped_keys.extend(retry_reply.skipped_keys);
    }
    if skipped_keys.is_empty() {
        return Ok(reply);
    }
    let (history, ..) = open_history(caller).await?;
    run_blocking(move || {
        let keys = Vec::from_iter(skipped_keys.iter().map(String::as_str));
        let mut origins = history.find_newest_edits(&keys, planned_version)?;
        reply.overtaken_keys.extend(skipped_keys.iter().cloned());
        reply.later_edits.extend(skipped_keys.into_iter().map(|key| LaterEdit { origin: origins.remove(&key), key }));
        Ok(reply)
    })
    .await
}

/// Also returns the keys that were edited since `page` was planned. The reply neither counts nor lists them.
async fn apply_page(
    caller: &Caller,
    page: RevertPage,
    note: &EditNote,
) -> Result<(RevertReply, HashSet<String>), ErrorReply> {
    let RevertPage { operations, marked_keys, revert_id, target_editor, mut reply, .. } = page;
    let mut skipped_keys = HashSet::new();
    // An operation may replace a title, which is two changes. A page defers the index if it mostly restores deletions.
    let is_deferred = operations.iter().any(|operation| operation.defer_index);
    let view = caller.state.replica.table.store.get_view().map_err(create_unavailable_error)?;
    let change_count = compute_part_title_change_count(view.get_manifest().matrices.records.record_count);
    drop(view);
    let max_part_length = if is_deferred { MAX_OPERATION_COUNT } else { MAX_OPERATION_COUNT.min(change_count / 2) };
    let mut parts = Vec::from_iter(operations.chunks(max_part_length));
    // The parts are queued together, so that the page waits behind other bulk requests only once. They are awaited
    // in turn, so that each has the whole timeout.
    let prepare_part =
        |part: &[Operation]| prepare_request(caller, part.to_vec(), &revert_id, target_editor.clone(), note.clone());
    while !parts.is_empty() {
        let requests = try_join_all(parts.iter().map(|part| prepare_part(part))).await?;
        let acknowledgments = Vec::from_iter(requests.into_iter().map(|request| submit_request(caller, request)));
        for (part, acknowledgment) in std::mem::take(&mut parts).into_iter().zip(acknowledgments) {
            match acknowledgment.await {
                Ok((version, skipped_indices)) => {
                    reply.version = reply.version.max(version);
                    skipped_keys.extend(skipped_indices.into_iter().map(|index| part[index].key.clone()));
                }
                Err(ErrorReply { code: ErrorCode::TooLarge, operation_index: None, .. }) if part.len() > 1 => {
                    parts.extend(part.chunks(part.len().div_ceil(2)));
                }
                Err(ErrorReply { code: ErrorCode::Overloaded, .. }) => parts.push(part),
                Err(ErrorReply { code, message, operation_index: Some(index) }) => {
                    return Err(ErrorReply::new(
                        code,
                        format!("cannot revert the key {:?}: {message}", part[index].key),
                    ));
                }
                Err(error) => return Err(error),
            }
        }
    }
    reply.skipped_keys.retain(|key| !skipped_keys.contains(key));
    let listed_edits = reply.later_edits.extract_if(.., |edit| skipped_keys.contains(&edit.key));
    let listed_keys = HashSet::<_>::from_iter(listed_edits.map(|edit| edit.key));
    for key in &skipped_keys {
        reply.reverted -= u64::from(!marked_keys.contains(key));
        reply.unchanged -= u64::from(marked_keys.contains(key) && !listed_keys.contains(key));
    }
    if skipped_keys.len() == operations.len() && reply.reverted == 0 {
        reply.revert_id.clear();
    }
    Ok((reply, skipped_keys))
}

async fn prepare_request(
    caller: &Caller,
    operations: Vec<Operation>,
    revert_id: &str,
    reverted_editor: Option<String>,
    EditNote { author, reason }: EditNote,
) -> Result<Request, ErrorReply> {
    let request = convert_edits(AnnotatedEditRequest { operations, author, reason })?;
    let (credential, import_id) = (caller.credential.clone(), Some(revert_id.into()));
    let request = Request { credential, import_id, is_revert: true, reverted_editor, ..request };
    Ok(compress_request(caller, request, ()).await?.0)
}
