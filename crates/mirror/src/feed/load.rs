//! Streaming one shard of the operator's whole matrix.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use bytes::Bytes;
use futures::{StreamExt, stream};
use tpir_node::PeerIdentity;
use tpir_pir::{OperatorId, add_half};
use tpir_protocol::feed::{CHUNK_PAIR_COUNT, LoadChunk, LoadHeader, LoadRequest, Shard};
use tpir_protocol::{decode, encode};
use tpir_replication::http::{RouteError, create_table_body};
use tpir_replication::run_blocking;
use tpir_store::{StoreError, View};
use tpir_table::{BLOCK_BYTES, Hash};

use super::Feed;
use super::columns::gather_blocks;

const CHUNK_ROW_COUNT: usize = 2 * CHUNK_PAIR_COUNT;
const PARALLEL_CHUNK_COUNT: usize = 3;

pub(super) async fn serve_load(
    State(feed): State<Arc<Feed>>,
    Extension(identity): Extension<PeerIdentity>,
    body: Bytes,
) -> Result<Body, RouteError> {
    let LoadRequest { shard } = decode(&body)?;
    feed.validate_request(identity, shard)?;
    let (store, operator) = (feed.replica.store.clone(), feed.operator);
    let (view, leaves) = run_blocking(move || store.read_leaf_hashes()).await?;
    let geometry = view.get_manifest().get_unverified().geometry;
    let header = encode(&LoadHeader { manifest: view.get_manifest().clone(), directory: view.get_directory().clone() });
    let chunks = stream::iter((0..leaves.len()).step_by(CHUNK_ROW_COUNT)).map(move |first_row_index| {
        let (view, leaf_hashes) = (view.clone(), leaves[first_row_index..][..CHUNK_ROW_COUNT].to_vec());
        run_blocking(move || encode_chunk(&view, operator, shard, first_row_index, leaf_hashes))
    });
    let frames = stream::iter([Ok(header)]).chain(chunks.buffered(PARALLEL_CHUNK_COUNT));
    Ok(create_table_body(frames, geometry, Default::default()))
}

fn encode_chunk(
    view: &View,
    operator: OperatorId,
    shard: Shard,
    first_row_index: usize,
    leaf_hashes: Vec<Hash>,
) -> Result<Vec<u8>, StoreError> {
    let geometry = view.get_manifest().get_unverified().geometry;
    let pair_bytes = shard.get_block_indices(geometry.row_block_count as usize).len() * BLOCK_BYTES;
    let (mut blocks, mut half_blocks) = (vec![0; CHUNK_PAIR_COUNT * pair_bytes], Vec::with_capacity(pair_bytes));
    for offset in 0..CHUNK_ROW_COUNT {
        gather_blocks(shard, &view.read_row((first_row_index + offset) as u32)?, &mut half_blocks);
        add_half(operator, offset % 2, &half_blocks, &mut blocks[offset / 2 * pair_bytes..][..pair_bytes]);
    }
    Ok(encode(&LoadChunk { leaf_hashes, blocks: &blocks }))
}
