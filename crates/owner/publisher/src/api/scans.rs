//! The routes that read every row of one version.

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use axum::body::Body;
use axum::extract::Request;
use axum::http::Method;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::sync::mpsc;
use tpir_protocol::edit::{
    EditorList, ErrorReply, KeyEntry, StreamLine, UserRecord, compute_content_hash, compute_value_hash,
};
use tpir_protocol::scope::{KeyScope, ListingRequest};
use tpir_store::View;
use tpir_table::{MatrixId, Record, SearchHints, StoredRecord, decode_row};

use super::authentication::Caller;
use super::error::ApiResult;
use super::long_reply::PROGRESS_INTERVAL;
use super::state::run_blocking;
use super::validation::parse_json;
use crate::credentials::{Grant, check_key_scope, parse_credential_key, parse_grant};
use crate::quota::{Quota, create_quota_key};
use crate::rejection::create_unavailable_error;

/// The size of the rows that one blocking task reads.
const CHUNK_BYTES: usize = 512 << 10;
/// A task stops decoding records at this size of lines, since a value may decompress to thousands of times its size.
const MAX_LINES_BYTES: usize = 4 << 20;
/// Shorter text waits for more until [`PROGRESS_INTERVAL`] has passed. HTTP/2 peers refuse many tiny frames.
const MIN_SENT_BYTES: usize = 16 << 10;
const PARALLEL_CHUNK_COUNT: usize = 4;
/// A stream that its client does not read for this long is closed, because its view keeps old data on the disk.
const STALL_TIMEOUT: Duration = Duration::from_secs(120);

pub async fn list_keys(Extension(caller): Extension<Caller>, request: Request) -> ApiResult<Response> {
    // An import that follows an interrupted one must see all of that one's edits.
    caller.wait_for_planned_requests().await?;
    stream_user_records(caller.read_scoped_view().await?, caller, request, |key, record| {
        let value_hash = compute_value_hash(&record.value);
        let content_hash = compute_content_hash(record.title.as_deref(), &record.hints, value_hash);
        let SearchHints { keywords, rank } = record.hints;
        let title_bytes = record.title.map_or(0, |title| title.len() as u64);
        let (value_bytes, declaration) = (record.value.len() as u64, record.declaration);
        KeyEntry { key, value_bytes, value_hash, content_hash, title_bytes, keywords, rank, declaration }
    })
    .await
}

/// Does not wait for an acknowledgment, so that it works while the mirrors are unreachable.
pub async fn export_records(Extension(caller): Extension<Caller>, request: Request) -> ApiResult<Response> {
    stream_user_records(caller.read_newest_view().await?, caller, request, UserRecord::new).await
}

pub async fn list_editors(Extension(caller): Extension<Caller>) -> ApiResult<Json<EditorList>> {
    caller.require_owner()?;
    let _permit = caller.state.admit_scan()?;
    let (view, _) = caller.read_scoped_view().await?;
    let is_credential = |key: &[u8]| parse_credential_key(key).is_some();
    let chunks = scan_records(view.clone(), is_credential, |view, records| {
        let dictionary = &view.get_metadata().records.dictionary;
        let records = records.iter().map(|stored| dictionary.decode_record(stored.to_ref()));
        let parse_editor =
            |record: &Record| parse_credential_key(&record.key).map(String::from).zip(parse_grant(record));
        Ok(Vec::from_iter(records.collect::<Result<Vec<_>, _>>()?.iter().filter_map(parse_editor)))
    });
    let mut list = EditorList::default();
    for (name, Grant { scope, expiry_unix_time_ms }) in BTreeMap::from_iter(chunks.try_concat().await?) {
        list.key_prefixes.extend((!scope.is_unrestricted()).then(|| (name.clone(), scope)));
        list.expiry_unix_times_ms.extend(expiry_unix_time_ms.map(|unix_time_ms| (name.clone(), unix_time_ms)));
        list.editors.push(name);
    }
    let add_quotas = move || {
        for name in list.key_prefixes.keys() {
            let record = view.read_record(MatrixId::Records, &create_quota_key(name))?;
            list.quotas.insert(name.clone(), Quota::load(record, view.get_manifest())?.into());
        }
        Ok(list)
    };
    Ok(Json(run_blocking(add_quotas).await?))
}

/// Replies with one JSON line for each user record in the requested scope, or else in the caller's.
/// A failure ends the stream without its end line.
async fn stream_user_records<T: Serialize + 'static>(
    (view, mut scope): (View, KeyScope),
    caller: Caller,
    request: Request,
    convert: fn(String, Record) -> T,
) -> ApiResult<Response> {
    let permit = caller.state.admit_scan()?;
    if request.method() == Method::POST {
        let ListingRequest { key_prefixes } = parse_json(&caller.read_body(request.into_body()).await?.0)?;
        key_prefixes.get_prefixes().iter().try_for_each(|prefix| check_key_scope(&scope, prefix.as_bytes()))?;
        scope = key_prefixes;
    }
    let is_selected = move |key: &[u8]| scope.contains_key(key);
    let chunks = scan_records(view.clone(), is_selected, move |view, records| Lines::encode(view, records, convert));
    let (sender, mut receiver) = mpsc::channel(1);
    tokio::spawn(async move {
        let _permit = permit;
        tokio::select! {
            result = send_lines(view, chunks, convert, sender.clone()) => if let Err(error) = result {
                tracing::debug!(%error, "a listing or export ended early");
            },
            () = sender.closed() => {}
            () = caller.wait_until_revoked() => {}
        }
    });
    let body = stream::poll_fn(move |context| receiver.poll_recv(context)).map(anyhow::Ok);
    Ok(([(CONTENT_TYPE, "application/jsonl")], Body::from_stream(body)).into_response())
}

/// While the scan advances without a record, it sends spaces, which precede the JSON text of the next line.
async fn send_lines<T: Serialize + 'static>(
    view: View,
    chunks: impl Stream<Item = Result<Lines, ErrorReply>>,
    convert: fn(String, Record) -> T,
    sender: mpsc::Sender<Vec<u8>>,
) -> Result<()> {
    let mut text = Vec::new();
    append_line(&mut text, &StreamLine::<()>::Start { version: view.get_position().version });
    sender.send_timeout(take(&mut text), STALL_TIMEOUT).await?;
    let (mut chunks, mut record_count, mut sent_at) = (std::pin::pin!(chunks), 0, Instant::now());
    let mut remaining_records = Vec::new();
    loop {
        let lines = if remaining_records.is_empty() {
            let Some(lines) = chunks.try_next().await? else { break };
            lines
        } else {
            let view = view.clone();
            run_blocking(move || Lines::encode(&view, remaining_records, convert)).await?
        };
        (record_count, remaining_records) = (record_count + lines.count, lines.remaining_records);
        text.extend(lines.text);
        if text.len() >= MIN_SENT_BYTES || sent_at.elapsed() >= PROGRESS_INTERVAL {
            text.extend(text.is_empty().then_some(b' '));
            sender.send_timeout(take(&mut text), STALL_TIMEOUT).await?;
            sent_at = Instant::now();
        }
    }
    append_line(&mut text, &StreamLine::<()>::End { record_count });
    Ok(sender.send_timeout(text, STALL_TIMEOUT).await?)
}

/// The lines of the first records of a chunk.
struct Lines {
    text: Vec<u8>,
    count: u64,
    remaining_records: Vec<StoredRecord>,
}

impl Lines {
    fn encode<T: Serialize>(view: &View, records: Vec<StoredRecord>, convert: fn(String, Record) -> T) -> Result<Self> {
        let (mut records, mut text, mut count) = (records.into_iter(), Vec::new(), 0);
        while text.len() < MAX_LINES_BYTES
            && let Some(stored) = records.next()
        {
            // Only user keys are UTF-8.
            let Ok(key) = String::from_utf8(stored.key.clone()) else { continue };
            let record = view.get_metadata().records.dictionary.decode_record(stored.to_ref())?;
            append_line(&mut text, &StreamLine::Record(convert(key, record)));
            count += 1;
        }
        Ok(Self { text, count, remaining_records: records.collect() })
    }
}

fn append_line(buffer: &mut Vec<u8>, line: &impl Serialize) {
    serde_json::to_writer(&mut *buffer, line).expect("reply types have only string keys");
    buffer.push(b'\n');
}

/// Converts the records whose keys pass `is_selected` into a `T` for each chunk of rows, in row order.
fn scan_records<T: Send + 'static>(
    view: View,
    is_selected: impl Fn(&[u8]) -> bool + Clone + Send + 'static,
    convert: impl Fn(&View, Vec<StoredRecord>) -> Result<T> + Copy + Send + 'static,
) -> impl Stream<Item = Result<T, ErrorReply>> {
    let row_count = view.get_metadata().records.directory.row_count();
    let chunk_row_count = CHUNK_BYTES.div_ceil(view.get_manifest().matrices.records.geometry.row_bytes());
    let fold_rows = move |view: View, row_indices: Range<u32>| {
        let mut records = Vec::new();
        for row_index in row_indices {
            let row = view.read_row(MatrixId::Records, row_index)?;
            let selected = decode_row(&row)?.into_iter().filter(|stored| is_selected(stored.key));
            records.extend(selected.map(|stored| stored.to_record()));
        }
        convert(&view, records)
    };
    let tasks = (0..row_count).step_by(chunk_row_count).map(move |first_row_index| {
        let (view, end_row_index) = (view.clone(), row_count.min(first_row_index + chunk_row_count as u32));
        let fold_rows = fold_rows.clone();
        // The stream is not polled while its client pauses, and must hold no thread's permit then.
        let task = tokio::spawn(run_blocking(move || fold_rows(view, first_row_index..end_row_index)));
        async { task.await.map_err(create_unavailable_error)? }
    });
    stream::iter(tasks).buffered(PARALLEL_CHUNK_COUNT)
}
