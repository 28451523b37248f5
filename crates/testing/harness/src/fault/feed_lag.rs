//! A proxy between an operator's mirror and its scan servers that withholds drafts, or each version for a constant time.
//!
//! Delaying bytes by as much would only make connections time out, which is a partition and not a lag.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, Request};
use axum::routing::post;
use bytes::Bytes;
use parking_lot::Mutex;
use tpir_pir::OperatorId;
use tpir_protocol::feed::{LOAD_PATH, POLL_PATH, PollOutcome, PollReply, PollRequest};
use tpir_protocol::replication::{MAX_SNAPSHOT_FRAME_BYTES, MAX_VERSIONS_REPLY_BYTES};
use tpir_protocol::sealing::SEALING_KEY_PATH;
use tpir_protocol::{decode, encode};
use tpir_server_runtime::Node;
use tpir_transport::{HttpClient, create_frame_body, read_body};

use crate::cluster::quorum_log::{QuorumLog, UNLIMITED_VERSION};
use crate::proxy::{UpstreamError, forward_request};

const POLL_DELAY: Duration = Duration::from_millis(400);

#[derive(Clone, Copy)]
pub enum FeedDelay {
    Versions(Duration),
    Drafts,
}

struct DelayedFeed {
    mirror: [HttpClient; 1],
    operator: OperatorId,
    delay: FeedDelay,
    quorum_log: Arc<QuorumLog>,
    /// When the mirror reported each head, in order.
    heads: Mutex<Vec<(Instant, u64)>>,
}

pub async fn serve_delayed_feed(node: &Node, delay: FeedDelay, quorum_log: Arc<QuorumLog>) -> anyhow::Result<()> {
    let operator = node.get_operator_id()?;
    let mirror = [node.create_operator_client(operator, &node.deployment().get_operator(operator).mirror_address)];
    let feed =
        Arc::new(DelayedFeed { mirror, operator, delay, quorum_log: quorum_log.clone(), heads: Mutex::default() });
    let router = Router::new()
        .route(POLL_PATH, post(handle_poll))
        .route(LOAD_PATH, post(handle_load))
        .route(SEALING_KEY_PATH, post(handle_key_request));
    let result = node.serve(router.with_state(feed)).await;
    quorum_log.set_version_limit(operator, UNLIMITED_VERSION);
    result
}

async fn handle_poll(
    State(feed): State<Arc<DelayedFeed>>,
    headers: HeaderMap,
    request: Bytes,
) -> Result<Vec<u8>, UpstreamError> {
    tokio::time::sleep(POLL_DELAY).await;
    let PollRequest { version: held_version, loaded_draft_hash, .. } = decode(&request)?;
    let mut request = Request::post(POLL_PATH).body(request)?;
    *request.headers_mut() = headers;
    let reply = read_body(feed.mirror[0].send_checked(request).await?, MAX_VERSIONS_REPLY_BYTES).await?;
    let mut reply: PollReply = decode(&reply)?;
    let FeedDelay::Versions(lag) = feed.delay else { return Ok(encode(&PollReply { draft_hash: None, ..reply })) };
    let mut heads = feed.heads.lock();
    heads.extend(reply.head_version.map(|version| (Instant::now(), version)));
    let released_version = heads.iter().rfind(|(time, _)| time.elapsed() >= lag).map_or(0, |&(_, version)| version);
    feed.quorum_log.set_version_limit(feed.operator, released_version.max(held_version));
    if let PollOutcome::Deltas(deltas) = &mut reply.outcome {
        deltas.retain(|delta| delta.manifest.get_claimed_version() <= released_version);
    }
    // The mirror may have switched to the draft in a version that is withheld.
    reply.draft_hash = reply.draft_hash.or(loaded_draft_hash);
    Ok(encode(&reply))
}

async fn handle_key_request(State(feed): State<Arc<DelayedFeed>>) -> Result<Bytes, UpstreamError> {
    Ok(forward_request(&feed.mirror, SEALING_KEY_PATH, Bytes::new()).await?)
}

async fn handle_load(State(feed): State<Arc<DelayedFeed>>, request: Bytes) -> Result<Body, UpstreamError> {
    let frames = feed.mirror[0].post_streaming(LOAD_PATH, request, MAX_SNAPSHOT_FRAME_BYTES).await?;
    Ok(Body::new(create_frame_body(frames)))
}
