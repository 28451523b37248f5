//! The route that reverts an import or an editor's edits.

use axum::body::Body;
use axum::{Extension, Json};
use tpir_protocol::edit::{AnnotatedEditRequest, ErrorCode, ErrorReply, MAX_OPERATION_COUNT, Operation};
use tpir_protocol::history::{EditNote, LaterEdit, RevertReply, RevertRequest};
use tpir_table::MatrixId;

use super::authentication::Caller;
use super::edits::{compress_records, convert_edits, submit_request};
use super::error::ApiResult;
use super::history::open_history;
use super::state::run_blocking;
use super::validation::parse_json;
use crate::history::{RevertPage, find_added_page, plan_revert_page};
use crate::quota::create_quota_key;
use crate::rejection::create_invalid_error;
use crate::session::Request;

pub async fn revert_page(Extension(caller): Extension<Caller>, body: Body) -> ApiResult<Json<RevertReply>> {
    let (body, _permit) = caller.read_body(body).await?;
    let mut request: RevertRequest = parse_json(&body)?;
    let note = EditNote { author: request.author.clone(), reason: request.reason.clone() };
    note.validate().map_err(create_invalid_error)?;
    let _scan_permit = caller.state.admit_scan()?;
    if request.cursor.is_none() {
        caller.wait_for_planned_requests().await?;
    }
    let (history, view, scope) = open_history(&caller).await?;
    request.defer_index &= caller.state.replica.can_relayout();
    let (record_count, page_request) = (view.get_manifest().matrices.records.record_count, request.clone());
    let editor = caller.credential.as_ref().map(|credential| credential.name.clone());
    let plan_page = move || {
        let read_record = |key: &str| Ok(view.read_record(MatrixId::Records, key.as_bytes())?);
        let mut page = plan_revert_page(&history, &page_request, editor.as_deref(), &scope, record_count, read_record)?;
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
    let page = run_blocking(plan_page).await??;
    if request.dry_run {
        return Ok(Json(page.reply));
    }
    let end = page.end;
    let mut reply = apply_page(&caller, page, &note).await?;
    if reply.next_cursor.is_none() && !request.import_id.is_empty() {
        // A request of a stopped import may have arrived since the page was planned.
        caller.wait_for_planned_requests().await?;
        let (history, ..) = open_history(&caller).await?;
        reply.next_cursor = run_blocking(move || find_added_page(&history, &request, end)).await??;
    }
    Ok(Json(reply))
}

async fn apply_page(caller: &Caller, page: RevertPage, note: &EditNote) -> Result<RevertReply, ErrorReply> {
    let RevertPage { operations, marked_keys, revert_id, target_editor, mut reply, .. } = page;
    let (planned_version, mut skipped_keys) = (reply.version, Vec::new());
    let mut parts = Vec::from_iter(operations.chunks(MAX_OPERATION_COUNT));
    while let Some(part) = parts.pop() {
        match apply_operations(caller, part.to_vec(), &revert_id, target_editor.clone(), note.clone()).await {
            Ok((version, skipped_indices)) => {
                reply.version = version;
                skipped_keys.extend(skipped_indices.into_iter().map(|index| part[index].key.clone()));
            }
            Err(ErrorReply { code: ErrorCode::TooLarge, operation_index: None, .. }) if part.len() > 1 => {
                parts.extend(part.chunks(part.len().div_ceil(2)));
            }
            Err(ErrorReply { code, message, operation_index: Some(index) }) => {
                return Err(ErrorReply::new(code, format!("cannot revert the key {:?}: {message}", part[index].key)));
            }
            Err(error) => return Err(error),
        }
    }
    if skipped_keys.is_empty() {
        return Ok(reply);
    }
    let (history, ..) = open_history(caller).await?;
    run_blocking(move || {
        let keys = Vec::from_iter(skipped_keys.iter().map(String::as_str));
        let mut origins = history.find_newest_edits(&keys, planned_version)?;
        for key in skipped_keys {
            let (is_marked, is_listed) =
                (marked_keys.contains(&key), reply.later_edits.iter().any(|edit| edit.key == key));
            reply.reverted -= u64::from(!is_marked);
            reply.unchanged -= u64::from(is_marked && !is_listed);
            if is_listed {
                continue;
            }
            match origins.remove(&key) {
                // Another attempt at this revert came first.
                Some(origin) if origin.import_id.as_ref() == Some(&revert_id) => reply.unchanged += 1,
                origin => reply.later_edits.push(LaterEdit { key, origin }),
            }
        }
        Ok(reply)
    })
    .await
}

async fn apply_operations(
    caller: &Caller,
    operations: Vec<Operation>,
    revert_id: &str,
    reverted_editor: Option<String>,
    EditNote { author, reason }: EditNote,
) -> Result<(u64, Vec<usize>), ErrorReply> {
    let mut request = convert_edits(AnnotatedEditRequest { operations, author, reason })?;
    let store = caller.state.replica.table.store.clone();
    let request =
        run_blocking(move || compress_records(&mut request.change, &store.get_view()?).map(|()| request)).await?;
    let (credential, import_id) = (caller.credential.clone(), Some(revert_id.into()));
    submit_request(caller, Request { credential, import_id, is_revert: true, reverted_editor, ..request }).await
}
