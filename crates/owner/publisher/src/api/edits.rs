//! The routes that change the table.

use std::collections::HashMap;
use std::time::Instant;

use axum::extract::Request as HttpRequest;
use axum::http::HeaderMap;
use axum::{Extension, Json};
use prometheus_client::metrics::gauge::Gauge;
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use tpir_protocol::edit::{
    Action, AnnotatedEditRequest, CredentialRequest, EditReply, ErrorCode, ErrorReply, IDEMPOTENCY_KEY_HEADER,
    IndexRequest, MAX_IDEMPOTENCY_KEY_BYTES, MAX_OPERATION_COUNT, Operation, Precondition,
};
use tpir_protocol::history::{ALLOW_HISTORY_EXPIRY_HEADER, EditNote, IMPORT_ID_HEADER, validate_import_id};
use tpir_store::View;
use tpir_table::{Hash, Record, RequestRecord, validate_key};

use super::authentication::Caller;
use super::declarations::{check_declarations, is_editor_without_declarations, restore_former_declarations};
use super::error::ApiResult;
use super::history::check_past_edits;
use super::state::run_blocking;
use super::validation::parse_json;
use crate::bulk_pool::run_in_bulk_pool;
use crate::credentials::{Credential, Grant, create_credential_key, validate_name};
use crate::history::get_unix_time_ms;
use crate::quota::create_quota_key;
use crate::rejection::{convert_table_error, create_invalid_error, create_unavailable_error};
use crate::session::{Change, ConditionalEdit, EditAction, Put, Request, RequestClass};

/// A request with more bytes of titles and keywords is queued behind single edits.
const MAX_INTERACTIVE_TITLE_BYTES: usize = 4 << 10;

pub async fn apply_edits(Extension(caller): Extension<Caller>, request: HttpRequest) -> ApiResult<Json<EditReply>> {
    submit_change(caller, request, convert_edits).await
}

pub async fn reserve_capacity(
    Extension(caller): Extension<Caller>,
    request: HttpRequest,
) -> ApiResult<Json<EditReply>> {
    submit_change(caller, request, |reservation| Ok(Request::new(Change::Reserve(reservation)))).await
}

pub async fn index_records(Extension(caller): Extension<Caller>, request: HttpRequest) -> ApiResult<Json<EditReply>> {
    let convert = |IndexRequest { keys }| {
        if keys.len() > MAX_OPERATION_COUNT {
            let message = format!("the request has {} keys; the limit is {MAX_OPERATION_COUNT}", keys.len());
            return Err(ErrorReply::new(ErrorCode::TooLarge, message));
        }
        keys.iter().try_for_each(|key| validate_key(key.as_bytes())).map_err(convert_table_error)?;
        Ok(Request::new(Change::Index(keys.into_iter().collect())))
    };
    submit_change(caller, request, convert).await
}

pub async fn update_credential(
    Extension(caller): Extension<Caller>,
    request: HttpRequest,
) -> ApiResult<Json<EditReply>> {
    caller.require_owner()?;
    submit_change(caller, request, convert_credential).await
}

pub fn convert_edits(
    AnnotatedEditRequest { operations, author, reason }: AnnotatedEditRequest,
) -> Result<Request, ErrorReply> {
    let note = EditNote { author, reason };
    note.validate().map_err(create_invalid_error)?;
    if !(1..=MAX_OPERATION_COUNT).contains(&operations.len()) {
        let code = if operations.is_empty() { ErrorCode::InvalidRequest } else { ErrorCode::TooLarge };
        let message = format!("the request has {} operations; expected 1 to {MAX_OPERATION_COUNT}", operations.len());
        return Err(ErrorReply::new(code, message));
    }
    let mut indices_by_key = HashMap::new();
    for (index, Operation { key, .. }) in operations.iter().enumerate() {
        validate_key(key.as_bytes()).map_err(|error| convert_table_error(error).with_operation_index(index))?;
        if let Some(first_index) = indices_by_key.insert(key, index) {
            let error = create_invalid_error(format!("operations {first_index} and {index} have the same key"));
            return Err(error.with_operation_index(index));
        }
    }
    let count_indexed_bytes = |operation: &Operation| match &operation.action {
        Action::Put { title, hints, .. } => title.iter().chain(hints.keywords.iter().flatten()).map(String::len).sum(),
        Action::Declare { .. } | Action::Delete => 0,
    };
    let has_long_titles = operations.iter().map(count_indexed_bytes).sum::<usize>() > MAX_INTERACTIVE_TITLE_BYTES;
    let edits = operations.into_iter().map(|operation| {
        let Operation { key, action, precondition, if_unedited_since, allow_wider_rows, defer_index } = operation;
        let action = match action {
            Action::Put { title, keep_title, hints, declaration, value } => {
                let record = Record { title, ..Record::new(key, value) };
                EditAction::Put(Put::new(record, keep_title, hints).with_declaration(declaration))
            }
            Action::Declare { declaration, keep_declared } => {
                EditAction::Declare { key: key.into_bytes(), declaration, keep_declared }
            }
            Action::Delete => EditAction::Delete(key.into_bytes()),
        };
        ConditionalEdit { action, precondition, if_unedited_since, allow_wider_rows, defer_index }
    });
    Ok(Request { note, has_long_titles, ..Request::new(Change::Edits(edits.collect())) })
}

fn convert_credential(request: CredentialRequest) -> Result<Request, ErrorReply> {
    let (CredentialRequest::Issue { name, .. }
    | CredentialRequest::Revoke { name }
    | CredentialRequest::SetQuota { name, .. }) = &request;
    validate_name(name).map_err(create_invalid_error)?;
    let actions = match request {
        CredentialRequest::Issue { expiry_unix_time_ms: Some(expiry), .. } if expiry <= get_unix_time_ms() => {
            let message = format!("expiry_unix_time_ms is {expiry}, which is in the past");
            return Ok(Request::from_rejection(create_invalid_error(message)));
        }
        CredentialRequest::Issue { name, token_hash, key_prefixes: scope, expiry_unix_time_ms } => {
            let record = Credential { name, token_hash }.to_record(&Grant { scope, expiry_unix_time_ms });
            vec![(EditAction::Put(Put::new(record, false, Default::default())), None)]
        }
        CredentialRequest::Revoke { name } => {
            vec![
                (EditAction::Delete(create_credential_key(&name)), Some(Precondition::Present)),
                (EditAction::Delete(create_quota_key(&name)), None),
            ]
        }
        CredentialRequest::SetQuota { name: editor, max_record_count, max_bytes } => {
            return Ok(Request::new(Change::SetQuota { editor, max_record_count, max_bytes }));
        }
    };
    let create_edit = |(action, precondition)| ConditionalEdit {
        action,
        precondition,
        if_unedited_since: None,
        allow_wider_rows: false,
        defer_index: false,
    };
    Ok(Request::new(Change::Edits(actions.into_iter().map(create_edit).collect())))
}

fn compress_records(change: &mut Change, view: &View) -> anyhow::Result<()> {
    let Change::Edits(edits) = change else { return Ok(()) };
    edits.par_iter_mut().with_min_len(16).try_for_each(|edit| match &mut edit.action {
        EditAction::Put(put) => put.compress_record(view),
        EditAction::Declare { .. } | EditAction::Delete(_) => Ok(()),
    })
}

/// Compresses the records of `request`, on threads that single edits do not use if it is a bulk request. The task
/// outlives a cancelled request, so it holds the `permit` for the request's memory.
pub async fn compress_request<P: Send + 'static>(
    caller: &Caller,
    mut request: Request,
    permit: P,
) -> Result<(Request, P), ErrorReply> {
    let (store, class) = (caller.state.replica.table.store.clone(), request.get_class());
    let compress = move || compress_records(&mut request.change, &store.get_view()?).map(|()| (request, permit));
    match class {
        RequestClass::Interactive => run_blocking(compress).await,
        RequestClass::Bulk => run_in_bulk_pool(compress).await.map_err(create_unavailable_error),
    }
}

/// Parses the body of `request` as a `T`, queues the result of `convert`, and waits for the acknowledgment.
///
/// An earlier attempt may have been applied, so an error that depends on more than the request belongs in
/// [`Request::rejection`].
pub async fn submit_change<T: DeserializeOwned + 'static>(
    caller: Caller,
    request: HttpRequest,
    convert: fn(T) -> Result<Request, ErrorReply>,
) -> ApiResult<Json<EditReply>> {
    let credential = caller.credential.clone();
    let import_id = parse_import_id(request.headers())?;
    let allow_history_expiry = parse_boolean_header(request.headers(), ALLOW_HISTORY_EXPIRY_HEADER)?;
    let request_id = compute_request_id(request.headers(), credential.as_ref())?;
    let is_old_editor = is_editor_without_declarations(request.headers());
    let (body, permit) = caller.read_body(request.into_body()).await?;
    let parse_request = move || {
        let record = request_id.map(|id| RequestRecord { id, body_hash: blake3::hash(&body).into() });
        let request = parse_json(&body).and_then(convert)?;
        Ok::<_, ErrorReply>(Request { record, import_id, allow_history_expiry, credential, ..request })
    };
    // The task outlives a cancelled request.
    let (request, permit) = run_blocking(move || Ok((parse_request(), permit))).await?;
    let mut request = request?;
    restore_former_declarations(&caller, &mut request, is_old_editor).await?;
    let (mut request, _permit) = compress_request(&caller, request, permit).await?;
    let rejection = check_declarations(&caller, &request).await?;
    request.rejection = request.rejection.or(rejection);
    let request = check_past_edits(&caller, request).await?;
    Ok(Json(EditReply { version: submit_request(&caller, request).await?.0 }))
}

/// Queues `request` at once. The future returns its version once that is acknowledged, and the operations that a revert
/// skipped. `edits.timeout_ms` starts when the future is first polled.
///
/// A timeout discards the planning of a bulk request, unless a retry with its idempotency key takes that over. Without a
/// key, the timeout therefore restarts while the request is undecided and the leader can acknowledge edits.
pub fn submit_request(
    caller: &Caller,
    request: Request,
) -> impl Future<Output = Result<(u64, Vec<usize>), ErrorReply>> {
    let (replica, started_at) = (&caller.state.replica, Instant::now());
    let open_request = GaugeGuard::increment(&replica.metrics.open_edit_requests);
    let restarts_timeout = request.record.is_none() && request.get_class() == RequestClass::Bulk;
    let deferring_puts = caller.session.queue.track_deferring_puts(&request);
    let mut decision = caller.session.queue.push_back(request);
    async move {
        let (_guards, mut is_decided) = ((open_request, deferring_puts), false);
        let outcome = loop {
            let acknowledgment = async {
                let outcome = (&mut decision).await;
                is_decided = true;
                caller.wait_for_receipts(outcome.as_ref().ok()?.version).await;
                outcome.ok()
            };
            let result = caller.wait_for_acknowledgment(acknowledgment).await;
            let can_proceed = || !caller.session.end_token.is_cancelled() && replica.get_status().has_receipt_quorum();
            if is_decided || !restarts_timeout || !can_proceed() {
                break result?;
            }
        };
        let skipped_indices = outcome.result?;
        replica.metrics.ack_seconds.observe(started_at.elapsed().as_secs_f64());
        Ok((outcome.version, skipped_indices))
    }
}

pub fn parse_boolean_header(headers: &HeaderMap, name: &str) -> Result<bool, ErrorReply> {
    let value = headers.get(name).map_or(Some(false), |value| value.to_str().ok()?.parse().ok());
    value.ok_or_else(|| create_invalid_error(format!("the {name} header must be true or false")))
}

fn parse_import_id(headers: &HeaderMap) -> Result<Option<String>, ErrorReply> {
    let import_id = headers.get(IMPORT_ID_HEADER).map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned());
    import_id.as_deref().map(validate_import_id).transpose().map_err(create_invalid_error)?;
    Ok(import_id)
}

/// Idempotency keys of different editors never collide, since a name contains no zero byte.
fn compute_request_id(headers: &HeaderMap, credential: Option<&Credential>) -> Result<Option<Hash>, ErrorReply> {
    let Some(key) = headers.get(IDEMPOTENCY_KEY_HEADER) else { return Ok(None) };
    if !(1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) {
        let message = format!("Idempotency-Key has {} bytes; expected 1 to {MAX_IDEMPOTENCY_KEY_BYTES}", key.len());
        return Err(create_invalid_error(message));
    }
    let name = credential.map_or("", |credential| &credential.name);
    Ok(Some(blake3::derive_key("tpir 1 request id", &[name.as_bytes(), &[0], key.as_bytes()].concat())))
}

/// Decrements the gauge when it is dropped, which also happens if the client disconnects.
struct GaugeGuard<'a>(&'a Gauge);

impl<'a> GaugeGuard<'a> {
    fn increment(gauge: &'a Gauge) -> Self {
        gauge.inc();
        Self(gauge)
    }
}

impl Drop for GaugeGuard<'_> {
    fn drop(&mut self) {
        self.0.dec();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::session::RequestClass;

    #[test]
    fn a_short_part_of_an_import_is_queued_behind_single_edits() {
        for (operation_count, expected) in [(1, RequestClass::Interactive), (2, RequestClass::Bulk)] {
            let operations = (0..operation_count).map(|index| Operation::delete(index.to_string())).collect();
            let request = convert_edits(AnnotatedEditRequest { operations, author: None, reason: None }).unwrap();
            assert_eq!(Request { import_id: Some("weekly".into()), ..request }.get_class(), expected);
        }
    }

    #[test]
    fn a_few_long_titles_are_queued_behind_single_edits() {
        for (title_bytes, expected) in [(64, RequestClass::Interactive), (512, RequestClass::Bulk)] {
            let create_put = |index: u8| Operation::put(index.to_string(), Some("a".repeat(title_bytes)), Vec::new());
            let request =
                AnnotatedEditRequest { operations: (0..16).map(create_put).collect(), author: None, reason: None };
            assert_eq!(convert_edits(request).unwrap().get_class(), expected);
        }
    }
}
