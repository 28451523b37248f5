//! The routes that read the history and revert an import.

use std::sync::atomic::Ordering;

use anyhow::Result;
use axum::body::Body;
use axum::{Extension, Json};
use futures::FutureExt;
use tpir_protocol::edit::{EditRequest, ErrorCode, ErrorReply, MAX_OPERATION_COUNT, Operation};
use tpir_protocol::history::{
    HistoryReply, HistoryRequest, ImportList, LaterEditsReply, LaterEditsRequest, RevertReply, RevertRequest,
    create_revert_id,
};
use tpir_protocol::scope::KeyScope;
use tpir_store::View;
use tpir_table::{MatrixId, validate_key};

use super::authentication::Caller;
use super::edits::{compress_records, convert_edits, submit_request};
use super::error::ApiResult;
use super::state::run_blocking;
use super::validation::parse_json;
use crate::credentials::check_key_scope;
use crate::history::{HistoryReader, RevertPage, plan_revert_page};
use crate::rejection::{convert_table_error, create_invalid_error, create_unavailable_error};
use crate::session::Request;

/// A page is planned again each time that a concurrent edit changes one of its records.
const MAX_PLAN_COUNT: usize = 8;

pub async fn read_key_history(Extension(caller): Extension<Caller>, body: Body) -> ApiResult<Json<HistoryReply>> {
    let (body, _permit) = caller.state.read_body(body).await?;
    let HistoryRequest { key, before_version } = parse_json(&body)?;
    validate_key(key.as_bytes()).map_err(convert_table_error)?;
    let (history, _, scope) = open_history(&caller).await?;
    check_key_scope(&scope, key.as_bytes())?;
    Ok(Json(run_blocking(move || history.read_key_history(&key, before_version)).await?))
}

pub async fn find_later_edits(Extension(caller): Extension<Caller>, body: Body) -> ApiResult<Json<LaterEditsReply>> {
    let (body, _permit) = caller.state.read_body(body).await?;
    let LaterEditsRequest { mut keys, after_version, include_other_imports, include_deleted_keys } = parse_json(&body)?;
    if keys.len() > MAX_OPERATION_COUNT {
        let message = format!("the request has {} keys; the limit is {MAX_OPERATION_COUNT}", keys.len());
        return Err(ErrorReply::new(ErrorCode::TooLarge, message).into());
    }
    let (history, _, scope) = open_history(&caller).await?;
    if after_version > history.version {
        let message = format!("after_version is {after_version}, but the table has version {}", history.version);
        return Err(create_invalid_error(message).into());
    }
    keys.iter().try_for_each(|key| check_key_scope(&scope, key.as_bytes()))?;
    let editor = caller.credential.map(|credential| credential.name);
    let find_edits = move || {
        if include_deleted_keys {
            let deleted_keys = history.list_deleted_keys(after_version)?;
            keys.extend(deleted_keys.into_iter().filter(|key| scope.contains_key(key.as_bytes())));
        }
        history.find_later_edits(&Vec::from_iter(keys.iter().map(String::as_str)), after_version, |origin| {
            origin.import_id.is_none() || (include_other_imports && origin.editor != editor)
        })
    };
    Ok(Json(run_blocking(find_edits).await?))
}

/// A credential with key prefixes sees only its own imports.
pub async fn list_imports(Extension(caller): Extension<Caller>) -> ApiResult<Json<ImportList>> {
    let (history, _, scope) = open_history(&caller).await?;
    let editor = caller.credential.filter(|_| !scope.is_unrestricted()).map(|credential| credential.name);
    Ok(Json(run_blocking(move || history.list_imports(editor.as_deref())).await?))
}

pub async fn revert_import(Extension(caller): Extension<Caller>, body: Body) -> ApiResult<Json<RevertReply>> {
    let (body, _permit) = caller.state.read_body(body).await?;
    let request: RevertRequest = parse_json(&body)?;
    let _scan_permit = caller.state.admit_scan()?;
    let mut reverted_count = 0;
    let mut result = Err(ErrorReply::new(ErrorCode::PreconditionFailed, ""));
    for _ in 0..MAX_PLAN_COUNT {
        result = revert_page(&caller, &request, &mut reverted_count).await;
        if !result.as_ref().is_err_and(|error| error.code == ErrorCode::PreconditionFailed) {
            break;
        }
    }
    let convert_error = |error: ErrorReply| match error.code {
        ErrorCode::PreconditionFailed => ErrorReply::new(ErrorCode::Overloaded, "concurrent edits changed the page"),
        _ => ErrorReply { operation_index: None, ..error },
    };
    Ok(Json(result.map_err(convert_error)?))
}

/// `reverted_count` carries the number of applied operations from one attempt to the next.
async fn revert_page(
    caller: &Caller,
    request: &RevertRequest,
    reverted_count: &mut u64,
) -> Result<RevertReply, ErrorReply> {
    let ((history, view, scope), page_request) = (open_history(caller).await?, request.clone());
    let read_record = move |key: &str| Ok(view.read_record(MatrixId::Records, key.as_bytes())?);
    let RevertPage { operations, mut reply } =
        run_blocking(move || plan_revert_page(&history, &page_request, &scope, read_record)).await??;
    if request.dry_run {
        return Ok(reply);
    }
    reply.unchanged = reply.unchanged.saturating_sub(*reverted_count);
    let mut parts = Vec::from_iter(operations.chunks(MAX_OPERATION_COUNT));
    if parts.is_empty() {
        // An earlier attempt may have written these records without being acknowledged.
        let receipts = caller.state.replica.wait_for_receipts(reply.version);
        caller.wait_for_acknowledgment(receipts.map(Some)).await?;
    }
    while let Some(part) = parts.pop() {
        match apply_operations(caller, part.to_vec(), create_revert_id(&request.import_id)).await {
            Ok(version) => (reply.version, *reverted_count) = (version, *reverted_count + part.len() as u64),
            Err(ErrorReply { code: ErrorCode::TooLarge, operation_index: None, .. }) if part.len() > 1 => {
                parts.extend(part.chunks(part.len().div_ceil(2)));
            }
            Err(ErrorReply { code, message, operation_index: Some(index) }) => {
                return Err(ErrorReply::new(code, format!("cannot revert the key {:?}: {message}", part[index].key)));
            }
            Err(error) => return Err(error),
        }
    }
    Ok(RevertReply { reverted: *reverted_count, ..reply })
}

async fn apply_operations(caller: &Caller, operations: Vec<Operation>, import_id: String) -> Result<u64, ErrorReply> {
    let (mut change, store) = (convert_edits(EditRequest { operations })?, caller.state.replica.table.store.clone());
    let change = run_blocking(move || compress_records(&mut change, &store.get_view()?).map(|()| change)).await?;
    let (credential, import_id) = (caller.credential.clone(), Some(import_id));
    submit_request(caller, Request { change, record: None, credential, import_id, is_partly_applied: false }).await
}

/// Returns the history of a version that includes every acknowledged edit, that version, and the caller's scope in it.
async fn open_history(caller: &Caller) -> Result<(HistoryReader, View, KeyScope), ErrorReply> {
    let (view, scope) = caller.read_scoped_view().await?;
    let (history, manifest) = (caller.state.replica.table.history.clone(), view.get_manifest().clone());
    if !history.is_synchronized.load(Ordering::SeqCst) {
        return Err(create_unavailable_error("it is copying the history from another replica"));
    }
    history.wait_for_insertion().await;
    Ok((run_blocking(move || history.begin_read(&manifest)).await?, view, scope))
}
