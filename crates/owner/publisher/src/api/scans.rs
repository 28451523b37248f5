//! The routes that read every row of one version.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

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
use tpir_table::{MatrixId, Record, SearchHints, decode_row};

use super::authentication::Caller;
use super::error::ApiResult;
use super::state::run_blocking;
use super::validation::parse_json;
use crate::credentials::{Grant, check_key_scope, parse_credential_key, parse_grant};
use crate::quota::{Quota, create_quota_key};

/// The size of the rows that one blocking task reads.
const CHUNK_BYTES: usize = 1 << 20;
const PARALLEL_CHUNK_COUNT: usize = 4;
/// A stream that its client does not read for this long is closed, because its view keeps old data on the disk.
const STALL_TIMEOUT: Duration = Duration::from_secs(120);

pub async fn list_keys(Extension(caller): Extension<Caller>, request: Request) -> ApiResult<Response> {
    stream_user_records(caller.read_scoped_view().await?, caller, request, |key, record| {
        let value_hash = compute_value_hash(&record.value);
        let content_hash = compute_content_hash(record.title.as_deref(), &record.hints, value_hash);
        let SearchHints { keywords, rank } = record.hints;
        KeyEntry { key, value_bytes: record.value.len() as u64, value_hash, content_hash, keywords, rank }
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
    let chunks = scan_records(view.clone(), is_credential, |editors: &mut Vec<(String, Grant)>, record| {
        editors.extend(parse_credential_key(&record.key).map(String::from).zip(parse_grant(&record)));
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
        let ListingRequest { key_prefixes } = parse_json(&caller.state.read_body(request.into_body()).await?.0)?;
        key_prefixes.get_prefixes().iter().try_for_each(|prefix| check_key_scope(&scope, prefix.as_bytes()))?;
        scope = key_prefixes;
    }
    let version = view.get_position().version;
    let chunks = scan_records(
        view,
        move |key| scope.contains_key(key),
        move |(lines, line_count): &mut (Vec<u8>, u64), record| {
            // Only user keys are UTF-8.
            if let Ok(key) = String::from_utf8(record.key.clone()) {
                append_line(lines, &StreamLine::Record(convert(key, record)));
                *line_count += 1;
            }
        },
    );
    let (sender, mut receiver) = mpsc::channel(1);
    tokio::spawn(async move {
        let _permit = permit;
        if let Err(error) = send_lines(version, chunks, sender).await {
            tracing::debug!(%error, "a listing or export ended early");
        }
    });
    let body = stream::poll_fn(move |context| receiver.poll_recv(context)).map(anyhow::Ok);
    Ok(([(CONTENT_TYPE, "application/jsonl")], Body::from_stream(body)).into_response())
}

async fn send_lines(
    version: u64,
    chunks: impl Stream<Item = Result<(Vec<u8>, u64), ErrorReply>>,
    sender: mpsc::Sender<Vec<u8>>,
) -> Result<()> {
    let send_marker = |line: StreamLine<()>| {
        let mut bytes = Vec::new();
        append_line(&mut bytes, &line);
        sender.send_timeout(bytes, STALL_TIMEOUT)
    };
    send_marker(StreamLine::Start { version }).await?;
    let (mut chunks, mut record_count) = (std::pin::pin!(chunks), 0);
    while let Some((lines, line_count)) = chunks.try_next().await? {
        record_count += line_count;
        sender.send_timeout(lines, STALL_TIMEOUT).await?;
    }
    Ok(send_marker(StreamLine::End { record_count }).await?)
}

fn append_line(buffer: &mut Vec<u8>, line: &impl Serialize) {
    serde_json::to_writer(&mut *buffer, line).expect("reply types have only string keys");
    buffer.push(b'\n');
}

/// Folds the records whose keys pass `is_selected` into a `T` for each chunk of rows, in row order.
fn scan_records<T: Default + Send + 'static>(
    view: View,
    is_selected: impl Fn(&[u8]) -> bool + Clone + Send + 'static,
    add_record: impl Fn(&mut T, Record) + Copy + Send + 'static,
) -> impl Stream<Item = Result<T, ErrorReply>> {
    let row_count = view.get_metadata().records.directory.row_count();
    let chunk_row_count = CHUNK_BYTES.div_ceil(view.get_manifest().matrices.records.geometry.row_bytes());
    let fold_rows = move |view: View, row_indices: Range<u32>| {
        let mut chunk = T::default();
        for row_index in row_indices {
            for stored in decode_row(&view.read_row(MatrixId::Records, row_index)?)?
                .into_iter()
                .filter(|stored| is_selected(stored.key))
            {
                add_record(&mut chunk, view.get_metadata().records.dictionary.decode_record(stored)?);
            }
        }
        Ok(chunk)
    };
    let tasks = (0..row_count).step_by(chunk_row_count).map(move |first_row_index| {
        let (view, end_row_index) = (view.clone(), row_count.min(first_row_index + chunk_row_count as u32));
        let fold_rows = fold_rows.clone();
        run_blocking(move || fold_rows(view, first_row_index..end_row_index))
    });
    stream::iter(tasks).buffered(PARALLEL_CHUNK_COUNT)
}
