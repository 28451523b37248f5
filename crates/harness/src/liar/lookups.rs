//! Lies to clients.

use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::Uri;
use axum::routing::post;
use bytes::Bytes;
use tpir_bench::load::{flip_random_bit, modify_answer};
use tpir_pir::{BLOCK_BYTES, OperatorId, PLANE_BYTES, Quorum, decode_answers};
use tpir_protocol::lookup::{
    Endpoint, HEAD_PATH, HeadReply, METADATA_PATH, MetadataReply, QUERY_PATH, QueryKind, QueryOutcome, QueryReply,
    QueryRequest, Refusal, ServedRange, ServerStatus,
};
use tpir_protocol::{decode, encode};
use tpir_table::Manifest;

use super::{Liar, Lie, forge_manifest};
use crate::proxy::{UpstreamError, forward_request};

const MAX_MANIFEST_COUNT: usize = 1024;
const MAX_REPLY_DELAY_MS: u64 = 3000;
const ALTERNATION_PERIOD_MS: u128 = 700;
const INTERMITTENT_LIE_PROBABILITY: f64 = 0.2;
/// Of these, false receipts leave the replies to clients true.
const ALTERNATIVE_LIES: [Lie; 5] =
    [Lie::SingleBit, Lie::Silence, Lie::FalseOverload, Lie::FalseFallbacks, Lie::FalseReceipts];
const PADDING: &[u8] = &[0; 32 << 10];

pub(super) fn create_router() -> Router<Arc<Liar>> {
    [HEAD_PATH, METADATA_PATH, QUERY_PATH]
        .iter()
        .fold(Router::new(), |router, path| router.route(path, post(handle_request)))
}

async fn handle_request(State(liar): State<Arc<Liar>>, uri: Uri, mut body: Bytes) -> Result<Body, UpstreamError> {
    let (path, lie) = (uri.path(), liar.choose_lie());
    if (lie, path) == (Lie::StaleAnswers, QUERY_PATH) {
        body = liar.replace_version(decode(&body)?).into();
    }
    let reply = liar.fetch_true_reply(path, body.clone()).await?;
    let false_reply = match (lie, path) {
        (Lie::RandomErrors, QUERY_PATH) => modify_answer(reply, rand::fill).into(),
        (Lie::SingleBit, QUERY_PATH) => modify_answer(reply, flip_random_bit).into(),
        (Lie::RandomErrors | Lie::SingleBit, METADATA_PATH) => {
            let mut bytes = reply.to_vec();
            flip_random_bit(&mut bytes);
            bytes.into()
        }
        (Lie::CancellingErrors, QUERY_PATH) => {
            let is_full = matches!(decode::<QueryRequest>(&body)?.kind, QueryKind::Full { .. });
            let error = if is_full { &liar.cancelling_error[..] } else { &[1; PLANE_BYTES] };
            modify_answer(reply, |answer| answer.iter_mut().zip(error).for_each(|(byte, mask)| *byte ^= mask)).into()
        }
        (Lie::StaleAnswers, QUERY_PATH) => reply.into(),
        (Lie::FalseRanges, HEAD_PATH) => {
            let addresses = liar.node.deployment().operators.iter().map(|operator| operator.endpoints[0].clone());
            let endpoints = addresses.map(|address| Endpoint { address, weight: choose_one([0, u32::MAX]) }).collect();
            encode(&HeadReply {
                status: liar.falsify_status(decode::<HeadReply>(&reply)?.status),
                root_chain: Default::default(),
                endpoints,
            })
            .into()
        }
        (Lie::FalseRanges, QUERY_PATH) => {
            encode_refusal(liar.falsify_status(decode::<QueryReply>(&reply)?.status), choose_refusal())
        }
        (Lie::FalseRefusals, QUERY_PATH) => encode_refusal(decode::<QueryReply>(&reply)?.status, choose_refusal()),
        (Lie::FalseOverload, QUERY_PATH) => encode_refusal(decode::<QueryReply>(&reply)?.status, Refusal::Overloaded),
        (Lie::FalseFallbacks, HEAD_PATH) => {
            let reply: HeadReply = decode(&reply)?;
            encode(&HeadReply { status: report_fallbacks(reply.status), ..reply }).into()
        }
        (Lie::FalseFallbacks, QUERY_PATH) => {
            let reply: QueryReply = decode(&reply)?;
            encode(&QueryReply { status: report_fallbacks(reply.status), ..reply }).into()
        }
        (Lie::SlowReplies, _) => {
            tokio::time::sleep(Duration::from_millis(rand::random_range(..MAX_REPLY_DELAY_MS))).await;
            reply.into()
        }
        (Lie::FalseRefusals, METADATA_PATH) => encode(&MetadataReply::Err(choose_refusal())).into(),
        (Lie::MalformedReplies, _) => malform_message(&reply).into(),
        (Lie::EndlessReplies, _) if rand::random() => liar.create_endless_body(PADDING, 1),
        (Lie::EndlessReplies, _) => liar.create_endless_body(&[1], 1000),
        (Lie::OversizedReplies, _) => [&reply, PADDING].concat().into(),
        (Lie::Silence, QUERY_PATH | METADATA_PATH) => {
            liar.node.shutdown_token().cancelled().await;
            Body::empty()
        }
        _ => return Ok(reply.into()),
    };
    liar.record_message();
    Ok(false_reply)
}

impl Liar {
    /// Returns the lie for the next reply.
    fn choose_lie(&self) -> Lie {
        match self.lie {
            Lie::Alternating => {
                let period_index = self.started_at.elapsed().as_millis() / ALTERNATION_PERIOD_MS;
                ALTERNATIVE_LIES[period_index as usize % ALTERNATIVE_LIES.len()]
            }
            Lie::Intermittent if rand::random_bool(INTERMITTENT_LIE_PROBABILITY) => choose_one(ALTERNATIVE_LIES),
            lie => lie,
        }
    }

    /// Returns the scan server's reply, without the endpoints that would let the client bypass the proxy.
    async fn fetch_true_reply(&self, path: &str, body: Bytes) -> Result<Bytes> {
        let reply = forward_request(&self.scan_servers, path, body).await?;
        let status = match path {
            HEAD_PATH => decode::<HeadReply>(&reply)?.status,
            QUERY_PATH => decode::<QueryReply>(&reply)?.status,
            _ => return Ok(reply),
        };
        if let Some(ServedRange { newest: Some(newest), .. }) = &status.range {
            let mut manifests = self.manifests.lock();
            if let Entry::Vacant(entry) = manifests.entry(newest.get_claimed_version())
                // The scan server may have learned a new signing key before the proxy.
                && let Ok(manifest) = self.node.verifier().verify(newest)
            {
                entry.insert(manifest);
            }
            if manifests.len() > MAX_MANIFEST_COUNT {
                manifests.pop_first();
            }
        }
        Ok(if path == HEAD_PATH {
            encode(&HeadReply { status, root_chain: Default::default(), endpoints: Vec::new() }).into()
        } else {
            reply
        })
    }

    /// Makes `request` name a version up to 50 older, which the scan server usually still serves.
    fn replace_version(&self, request: QueryRequest) -> Vec<u8> {
        match self.manifests.lock().range(..request.version).rev().take(50).last() {
            Some((&version, manifest)) => encode(&QueryRequest { version, manifest_hash: manifest.hash(), ..request }),
            None => encode(&request),
        }
    }

    fn falsify_status(&self, status: ServerStatus) -> ServerStatus {
        let manifests = self.manifests.lock();
        let range = manifests.values().next().zip(manifests.values().next_back()).map(|(first, last)| {
            let (oldest_version, newest) = match rand::random_range(0..6) {
                0 => (0, Some(first.signed().clone())),
                1 => (0, Some(last.signed().clone())),
                2 => (last.version, Some(last.signed().clone())),
                3 => (u64::MAX, Some(last.signed().clone())),
                4 => (0, None),
                _ => {
                    let version = choose_one([last.version + 1, u64::MAX]);
                    (0, Some(forge_manifest(Manifest { version, ..Manifest::clone(last) })))
                }
            };
            ServedRange { oldest_version, newest, is_feed_stalled: rand::random_bool(0.1) }
        });
        ServerStatus { range, is_draining: rand::random_bool(0.1), ..status }
    }
}

fn choose_one<T: Copy, const N: usize>(choices: [T; N]) -> T {
    choices[rand::random_range(..N)]
}

fn choose_refusal() -> Refusal {
    choose_one([Refusal::VersionExpired, Refusal::VersionUnknown, Refusal::Overloaded, Refusal::Unavailable])
}

fn report_fallbacks(status: ServerStatus) -> ServerStatus {
    let range = status.range.map(|range| ServedRange { is_feed_stalled: true, ..range });
    ServerStatus { range, reports_fallbacks: true, ..status }
}

fn encode_refusal(status: ServerStatus, refusal: Refusal) -> Body {
    encode(&QueryReply { status, outcome: QueryOutcome::Refused(refusal) }).into()
}

fn malform_message(message: &[u8]) -> Vec<u8> {
    match (rand::random_range(0..4), decode(message)) {
        // A head reply can decode as an empty answer.
        (0, Ok(QueryReply { status, outcome: QueryOutcome::Answer(answer) })) if answer.len() >= BLOCK_BYTES => {
            let removed_bytes = choose_one([1, BLOCK_BYTES, answer.len()]);
            encode(&QueryReply { status, outcome: QueryOutcome::Answer(&answer[removed_bytes..]) })
        }
        (1, _) => [message, &[0]].concat(),
        (2, _) => message.iter().copied().take(1).chain(rand::random_iter()).take(message.len()).collect(),
        _ => message[..rand::random_range(..message.len().max(1))].to_vec(),
    }
}

/// Pairs the members of `coalition` in order. Returns a non-zero block that, added to `operator`'s answer, cancels
/// its partner's in the first quorum that contains both. Answers to masks are XORed, so there equal errors cancel.
pub(super) fn compute_cancelling_error(operator: OperatorId, coalition: &[OperatorId]) -> Vec<u8> {
    let create_block =
        |symbol: u8| -> Vec<u8> { (0..BLOCK_BYTES).map(|index| symbol >> (index / PLANE_BYTES) & 1).collect() };
    let Some(pair) = coalition.chunks_exact(2).find(|pair| pair[1] == operator) else { return create_block(1) };
    let quorum = Quorum::all().find(|quorum| pair.iter().all(|liar| quorum.members().contains(liar)));
    let quorum = quorum.expect("every pair is in a quorum");
    let cancels = |&symbol: &u8| {
        let errors = quorum
            .members()
            .map(|member| create_block(if member == operator { symbol } else { u8::from(member == pair[0]) }));
        decode_answers(quorum, errors.each_ref().map(Vec::as_slice), 0).iter().all(|&byte| byte == 0)
    };
    create_block((1..8).find(cancels).expect("the decoding weights are non-zero"))
}
