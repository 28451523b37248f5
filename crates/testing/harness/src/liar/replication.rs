//! Lies to publishers and to other operators' mirrors. The true data comes from a publisher.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::routing::post;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tpir_bench::load::flip_random_bit;
use tpir_protocol::replication::{
    DraftOrder, EVIDENCE_PATH, HEAD_PATH, HeadReply, HeadRequest, MAX_SNAPSHOT_FRAME_BYTES, SNAPSHOT_PATH,
    SourceStatus, VERSIONS_PATH, VersionsReply,
};
use tpir_protocol::{decode, encode};
use tpir_replication::SourceClient;
use tpir_table::{GENESIS_VERSION, Manifest};
use tpir_transport::{HttpClient, create_frame_body};

use super::{Liar, Lie, forge_manifest};
use crate::proxy::{UpstreamError, forward_request};

const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) fn create_router() -> Router<Arc<Liar>> {
    Router::new()
        .route(HEAD_PATH, post(serve_false_head))
        .route(EVIDENCE_PATH, post(serve_publisher_evidence))
        .route(VERSIONS_PATH, post(serve_poisoned_versions))
        .route(SNAPSHOT_PATH, post(serve_poisoned_snapshot))
}

impl Liar {
    /// Returns the reply of a mirror that has the leader's head and has loaded its draft.
    async fn claim_readiness(&self) -> Result<HeadReply> {
        let mut replies: FuturesUnordered<_> = self
            .publishers
            .chunks(1)
            .map(async |publisher| fetch_head(publisher, &HeadRequest::default()).await)
            .collect();
        while let Some(reply) = replies.next().await {
            let Ok(reply @ HeadReply { draft_order: Some(order), .. }) = reply else { continue };
            let ready_draft_hash = if let DraftOrder::Load(hash) = order { Some(hash) } else { None };
            let status = SourceStatus { is_confirmed_leader: false, is_disk_intact: true, ready_draft_hash };
            return Ok(HeadReply { status, draft_order: None, ..reply });
        }
        anyhow::bail!("no publisher leads")
    }

    /// Acknowledges each of `publisher`'s versions as soon as it appears. Never returns.
    pub(super) async fn send_false_receipts(&self, publisher: &HttpClient) {
        let (source, mut position) = (SourceClient::new(publisher.clone()), None);
        loop {
            match source.poll_head(position, u64::MAX, false).await {
                Ok(reply) => {
                    position = reply.position;
                    self.record_message();
                }
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
    }
}

async fn fetch_head(sources: &[HttpClient], request: &HeadRequest) -> Result<HeadReply> {
    Ok(decode(&forward_request(sources, HEAD_PATH, encode(request).into()).await?)?)
}

async fn serve_false_head(State(liar): State<Arc<Liar>>) -> Result<Vec<u8>, UpstreamError> {
    liar.record_message();
    if liar.lie == Lie::FalseReadiness {
        return Ok(encode(&liar.claim_readiness().await?));
    }
    let mut reply = fetch_head(&liar.publishers, &HeadRequest::default()).await?;
    reply.status = SourceStatus { is_confirmed_leader: true, is_disk_intact: true, ..reply.status };
    if let Some(position) = &mut reply.position {
        position.version =
            [GENESIS_VERSION, position.version, position.version + 3, u64::MAX][rand::random_range(0..4)];
    }
    Ok(encode(&reply))
}

/// Proves that a version exists, which the liar then withholds.
async fn serve_publisher_evidence(State(liar): State<Arc<Liar>>) -> Result<Bytes, UpstreamError> {
    liar.record_message();
    Ok(forward_request(&liar.publishers, EVIDENCE_PATH, Bytes::new()).await?)
}

async fn serve_poisoned_versions(State(liar): State<Arc<Liar>>, request: Bytes) -> Result<Body, UpstreamError> {
    liar.record_message();
    let mut reply: VersionsReply = decode(&forward_request(&liar.publishers, VERSIONS_PATH, request).await?)?;
    if let VersionsReply::Versions(versions) = &mut reply {
        match (rand::random_range(0..8), versions.first_mut()) {
            (0, _) => return Ok(liar.create_endless_body(&[1], 200)),
            (1..4, Some(version)) => flip_random_bit(&mut version.changes),
            (4, Some(version)) => {
                let manifest = liar.node.verifier().verify(&version.manifest)?;
                version.manifest = forge_manifest(Manifest::clone(&manifest));
            }
            (5, Some(_)) => drop(versions.remove(0)),
            (_, Some(version)) => reply = VersionsReply::SnapshotRequired { head: version.manifest.clone() },
            (_, None) => {}
        }
    }
    Ok(encode(&reply).into())
}

async fn serve_poisoned_snapshot(State(liar): State<Arc<Liar>>) -> Result<Body, UpstreamError> {
    liar.record_message();
    let publisher = &liar.publishers[rand::random_range(..liar.publishers.len())];
    let frames = publisher.post_streaming(SNAPSHOT_PATH, Bytes::new(), MAX_SNAPSHOT_FRAME_BYTES).await?;
    let (intact_frame_count, stalls) = (rand::random_range(0..3), rand::random_bool(0.25));
    let frames = frames.enumerate().then(move |(index, frame)| {
        let shutdown_token = liar.node.shutdown_token();
        async move {
            let mut frame = frame?.to_vec();
            if index >= intact_frame_count {
                flip_random_bit(&mut frame);
                if stalls {
                    shutdown_token.cancelled().await;
                }
            }
            anyhow::Ok(Bytes::from(frame))
        }
    });
    Ok(Body::new(create_frame_body(frames)))
}
