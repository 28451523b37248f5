//! Streaming one shard of the operator's whole matrix.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use bytes::Bytes;
use futures::{StreamExt, stream};
use tpir_feed::encode_chunk;
use tpir_node::PeerIdentity;
use tpir_protocol::feed::{CHUNK_PAIR_COUNT, LoadHeader, LoadRequest};
use tpir_protocol::{decode, encode};
use tpir_replication::http::{RouteError, create_table_body};
use tpir_replication::run_blocking;

use super::Feed;

const PARALLEL_CHUNK_COUNT: usize = 3;

pub(super) async fn serve_load(
    State(feed): State<Arc<Feed>>,
    Extension(identity): Extension<PeerIdentity>,
    body: Bytes,
) -> Result<Body, RouteError> {
    let LoadRequest { shard } = decode(&body)?;
    feed.validate_request(identity, shard)?;
    let (store, operator) = (feed.replica.store.clone(), feed.operator);
    let view = run_blocking(move || store.get_view()).await?;
    let geometry = view.get_manifest().get_unverified().geometry;
    let header = encode(&LoadHeader { manifest: view.get_manifest().clone(), directory: view.get_directory().clone() });
    let chunks = stream::iter(0..geometry.pair_count as usize / CHUNK_PAIR_COUNT).map(move |chunk_index| {
        let view = view.clone();
        run_blocking(move || encode_chunk(operator, shard, geometry, chunk_index, |row_index| view.read_row(row_index)))
    });
    let frames = stream::iter([Ok(header)]).chain(chunks.buffered(PARALLEL_CHUNK_COUNT));
    Ok(create_table_body(frames, geometry, Default::default()))
}
