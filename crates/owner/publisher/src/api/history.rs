//! The routes that read the history.

use anyhow::Result;
use axum::body::Body;
use axum::http::HeaderMap;
use axum::response::Response;
use axum::{Extension, Json};
use tpir_protocol::declaration::{FormerDeclarationsReply, FormerDeclarationsRequest, RESTORES_DECLARATIONS_HEADER};
use tpir_protocol::edit::{ErrorCode, ErrorReply, MAX_OPERATION_COUNT};
use tpir_protocol::history::{
    ActivityReply, ActivityRequest, EditOrigin, HistoryReply, HistoryRequest, ImportList, LaterEdit, LaterEditsRequest,
};
use tpir_protocol::provenance::ProvenanceRequest;
use tpir_protocol::scope::KeyScope;
use tpir_store::View;
use tpir_table::{MatrixId, validate_key};

use super::authentication::Caller;
use super::edits::parse_boolean_header;
use super::error::ApiResult;
use super::long_reply::reply_with_progress;
use super::state::{run_blocking, run_long_read};
use super::validation::parse_json;
use crate::credentials::check_key_scope;
use crate::history::{HistoryReader, truncate_later_edits};
use crate::rejection::{convert_table_error, create_invalid_error, create_unavailable_error};
use crate::session::{Change, ConditionalEdit, Request};

pub async fn read_key_history(Extension(caller): Extension<Caller>, body: Body) -> ApiResult<Json<HistoryReply>> {
    let (body, _permit) = caller.read_body(body).await?;
    let HistoryRequest { key, before_version } = parse_json(&body)?;
    validate_key(key.as_bytes()).map_err(convert_table_error)?;
    let (history, _, scope) = open_history(&caller).await?;
    check_key_scope(&scope, key.as_bytes())?;
    Ok(Json(run_long_read(history.progress.clone(), move || history.read_key_history(&key, before_version)).await?))
}

pub async fn find_later_edits(
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Response> {
    let restores_declarations = parse_boolean_header(&headers, RESTORES_DECLARATIONS_HEADER)?;
    let (body, _permit) = caller.read_body(body).await?;
    let LaterEditsRequest {
        mut keys,
        after_version,
        include_other_imports,
        include_deleted_keys,
        include_reverts,
        start_key,
    } = parse_json(&body)?;
    let (history, view, scope) = open_history_of_keys(&caller, &keys, after_version).await?;
    let (editor, progress) = (caller.credential.map(|credential| credential.name), history.progress.clone());
    let find_edits = move || {
        if include_deleted_keys {
            let deleted_keys = history.list_deleted_keys(after_version)?;
            keys.extend(deleted_keys.into_iter().filter(|key| scope.contains_key(key.as_bytes())));
        }
        let keys = Vec::from_iter(keys.iter().map(String::as_str).filter(|&key| Some(key) >= start_key.as_deref()));
        // Only a restore asks for the reverts, and it has written nothing yet.
        if include_reverts && !restores_declarations {
            let read_record = |key: &str| Ok(view.read_record(MatrixId::Records, key.as_bytes())?);
            if let Some(key) = history.find_redeclared_key(&keys, after_version, read_record)? {
                return Ok(Err(create_invalid_error(format!(
                    "the restore must change the value format or the language of {key:?}, which tpir 0.3.1 cannot do. \
                     Nothing was written. Upgrade tpir; another program writes them and sends Restores-Declarations: true"
                ))));
            }
        }
        let mut reply = history.find_later_edits(&keys, after_version, |origin| {
            origin.import_id.is_none()
                || (include_reverts && origin.is_revert())
                || (include_other_imports && origin.editor != editor)
        })?;
        if start_key.is_some() {
            truncate_later_edits(&mut reply);
        }
        if include_reverts {
            let is_undone = |origin: &EditOrigin| origin.version > after_version && !origin.is_outside_imports();
            let read_record = |key: &[u8]| Ok(view.read_record(MatrixId::Records, key)?);
            let unmarked_key = history.find_unmarked_keys(&keys, after_version, is_undone, read_record)?.pop_first();
            reply.partial_revert = unmarked_key.map(|(key, origin)| LaterEdit { key, origin: Some(origin) });
        }
        Ok(Ok(reply))
    };
    reply_with_progress(progress.clone(), async { run_long_read(progress, find_edits).await? }).await
}

pub async fn read_provenance(Extension(caller): Extension<Caller>, body: Body) -> ApiResult<Response> {
    let (body, _permit) = caller.read_body(body).await?;
    let request: ProvenanceRequest = parse_json(&body)?;
    request.keys.iter().try_for_each(|key| validate_key(key.as_bytes())).map_err(convert_table_error)?;
    let (history, view, _) = open_history_of_keys(&caller, &request.keys, request.after_version).await?;
    let (editor, progress) = (caller.credential.map(|credential| credential.name), history.progress.clone());
    let read_record = move |key: &str| Ok(view.read_record(MatrixId::Records, key.as_bytes())?);
    let read_reply = move || history.read_provenance(&request, editor.as_deref(), read_record);
    reply_with_progress(progress.clone(), run_long_read(progress, read_reply)).await
}

pub async fn find_former_declarations(Extension(caller): Extension<Caller>, body: Body) -> ApiResult<Response> {
    let (body, _permit) = caller.read_body(body).await?;
    let FormerDeclarationsRequest { value_hashes } = parse_json(&body)?;
    let keys = Vec::from_iter(value_hashes.keys().cloned());
    keys.iter().try_for_each(|key| validate_key(key.as_bytes())).map_err(convert_table_error)?;
    let (history, view, _) = open_history_of_keys(&caller, &keys, 0).await?;
    let progress = history.progress.clone();
    let read_record = move |key: &str| Ok(view.read_record(MatrixId::Records, key.as_bytes())?);
    let read_reply = move || {
        Ok(FormerDeclarationsReply {
            declarations: history.find_former_declarations(&value_hashes, false, read_record)?,
        })
    };
    reply_with_progress(progress.clone(), run_long_read(progress, read_reply)).await
}

/// Like [`open_history`], for a request about the edits of `keys` after `after_version`.
async fn open_history_of_keys(
    caller: &Caller,
    keys: &[String],
    after_version: u64,
) -> Result<(HistoryReader, View, KeyScope), ErrorReply> {
    if keys.len() > MAX_OPERATION_COUNT {
        let message = format!("the request has {} keys; the limit is {MAX_OPERATION_COUNT}", keys.len());
        return Err(ErrorReply::new(ErrorCode::TooLarge, message));
    }
    let (history, view, scope) = open_history(caller).await?;
    if after_version > history.version {
        let message = format!("after_version is {after_version}, but the table has version {}", history.version);
        return Err(create_invalid_error(message));
    }
    keys.iter().try_for_each(|key| check_key_scope(&scope, key.as_bytes()))?;
    Ok((history, view, scope))
}

/// A credential with key prefixes sees only its own imports.
pub async fn list_imports(Extension(caller): Extension<Caller>) -> ApiResult<Json<ImportList>> {
    let (history, _, scope) = open_history(&caller).await?;
    let editor = caller.credential.filter(|_| !scope.is_unrestricted()).map(|credential| credential.name);
    Ok(Json(run_long_read(history.progress.clone(), move || history.list_imports(editor.as_deref())).await?))
}

pub async fn read_activity(Extension(caller): Extension<Caller>, body: Body) -> ApiResult<Json<ActivityReply>> {
    let (body, _permit) = caller.read_body(body).await?;
    let request: ActivityRequest = parse_json(&body)?;
    let _scan_permit = caller.state.admit_scan()?;
    let (history, _, scope) = open_history(&caller).await?;
    Ok(Json(run_long_read(history.progress.clone(), move || history.read_activity(&request, &scope)).await??))
}

/// Checks each `if_unedited_since` of `request` up to the newest version, and advances it to that version. The sequencer
/// then reads only the history of the time that the request was queued.
pub async fn check_past_edits(caller: &Caller, mut request: Request) -> Result<Request, ErrorReply> {
    if !matches!(&request.change, Change::Edits(edits) if edits.iter().any(|edit| edit.if_unedited_since.is_some())) {
        return Ok(request);
    }
    let history = open_history_at(caller, &caller.read_newest_view().await?.0).await?;
    run_blocking(move || {
        if let Change::Edits(edits) = &mut request.change {
            let errors = history.check_conditions(&ConditionalEdit::list_unedited_conditions(edits), |_| None)?;
            request.rejection = request.rejection.or(errors.map_or_else(Some, |errors| errors.into_iter().next()));
            edits
                .iter_mut()
                .flat_map(|edit| &mut edit.if_unedited_since)
                .for_each(|version| *version = history.version);
        }
        Ok(request)
    })
    .await
}

/// Returns the history of the newest version once that is acknowledged, that version, and the caller's scope in it.
pub async fn open_history(caller: &Caller) -> Result<(HistoryReader, View, KeyScope), ErrorReply> {
    let (view, scope) = caller.read_scoped_view().await?;
    Ok((open_history_at(caller, &view).await?, view, scope))
}

pub async fn open_history_at(caller: &Caller, view: &View) -> Result<HistoryReader, ErrorReply> {
    let (history, view) = (caller.state.replica.table.history.clone(), view.clone());
    let reader = run_blocking(move || history.begin_synchronized_read(&view)).await?;
    reader.ok_or_else(|| create_unavailable_error("it is copying the history from another replica"))
}
