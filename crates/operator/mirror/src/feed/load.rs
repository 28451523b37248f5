//! Streaming one shard of the operator's whole matrices.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use bytes::Bytes;
use futures::{StreamExt, stream};
use tpir_protocol::feed::{CHUNK_GROUP_COUNT, LoadHeader, LoadRequest};
use tpir_protocol::{decode, encode};
use tpir_replication::TransferPriority;
use tpir_replication::http::{RouteError, create_table_body};
use tpir_server_runtime::PeerIdentity;
use tpir_store::StoreError;
use tpir_table::MatrixId;

use super::Feed;
use crate::feed_encoding::encode_chunk;

const PARALLEL_CHUNK_COUNT: usize = 3;

pub(super) async fn serve_load(
    State(feed): State<Arc<Feed>>,
    Extension(identity): Extension<PeerIdentity>,
    body: Bytes,
) -> Result<Body, RouteError> {
    let LoadRequest { shard, draft_hash } = decode(&body)?;
    feed.validate_request(identity, shard)?;
    let (store, operator) = (feed.replica.store.clone(), feed.operator);
    let draft = store.get_draft().filter(|draft| Some(draft.get_view().get_manifest().hash()) == draft_hash);
    let (view, priority) = match draft_hash {
        Some(_) => (draft.as_ref().ok_or(StoreError::NoTable)?.get_view().clone(), TransferPriority::Background),
        None => (store.get_view()?, TransferPriority::Normal),
    };
    let manifest = view.get_manifest().clone();
    let header = encode(&LoadHeader { manifest: manifest.signed().clone(), metadata: view.get_metadata().clone() });
    let geometries = manifest.matrices.each_ref().map(|matrix| matrix.geometry);
    let chunk_ids = MatrixId::ALL.into_iter().flat_map(move |matrix| {
        (0..geometries[matrix].group_count as usize / CHUNK_GROUP_COUNT).map(move |chunk_index| (matrix, chunk_index))
    });
    let chunks = stream::iter(chunk_ids).map(move |(matrix, chunk_index)| {
        let view = view.clone();
        priority.run_step(move || {
            encode_chunk(operator, shard, geometries[matrix], chunk_index, |row_index| view.read_row(matrix, row_index))
        })
    });
    let parallel_count = if draft_hash.is_some() { 1 } else { PARALLEL_CHUNK_COUNT };
    let frames = stream::iter([Ok(header)]).chain(chunks.buffered(parallel_count));
    Ok(create_table_body(frames, std::future::pending()))
}
