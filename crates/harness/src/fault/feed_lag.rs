//! A proxy between an operator's mirror and its scan servers that withholds each version for a constant time.
//!
//! Delaying bytes by as much would only make connections time out, which is a partition and not a lag.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::State;
use axum::routing::post;
use bytes::Bytes;
use parking_lot::Mutex;
use tpir_net::HttpClient;
use tpir_node::Node;
use tpir_pir::OperatorId;
use tpir_protocol::feed::{POLL_PATH, PollOutcome, PollReply, PollRequest};
use tpir_protocol::{decode, encode};

use crate::cluster::quorum_log::{QuorumLog, UNLIMITED_VERSION};
use crate::proxy::{UpstreamError, forward_request};

const POLL_DELAY: Duration = Duration::from_millis(400);

struct DelayedFeed {
    mirror: [HttpClient; 1],
    operator: OperatorId,
    lag: Duration,
    quorum_log: Arc<QuorumLog>,
    /// When the mirror reported each head, in order.
    heads: Mutex<Vec<(Instant, u64)>>,
}

pub async fn serve_delayed_feed(node: &Node, lag: Duration, quorum_log: Arc<QuorumLog>) -> anyhow::Result<()> {
    let operator = node.get_operator_id()?;
    let mirror = [node.create_operator_client(operator, &node.deployment().get_operator(operator).mirror_address)];
    let feed = Arc::new(DelayedFeed { mirror, operator, lag, quorum_log: quorum_log.clone(), heads: Mutex::default() });
    let result = node.serve(Router::new().route(POLL_PATH, post(handle_poll)).with_state(feed)).await;
    quorum_log.set_version_limit(operator, UNLIMITED_VERSION);
    result
}

async fn handle_poll(State(feed): State<Arc<DelayedFeed>>, request: Bytes) -> Result<Vec<u8>, UpstreamError> {
    tokio::time::sleep(POLL_DELAY).await;
    let held_version = decode::<PollRequest>(&request)?.version;
    let mut reply: PollReply = decode(&forward_request(&feed.mirror, POLL_PATH, request).await?)?;
    let mut heads = feed.heads.lock();
    heads.extend(reply.head_version.map(|version| (Instant::now(), version)));
    let released_version =
        heads.iter().rfind(|(time, _)| time.elapsed() >= feed.lag).map_or(0, |&(_, version)| version);
    feed.quorum_log.set_version_limit(feed.operator, released_version.max(held_version));
    if let PollOutcome::Deltas(deltas) = &mut reply.outcome {
        deltas.retain(|delta| delta.manifest.get_claimed_version() <= released_version);
    }
    Ok(encode(&reply))
}
