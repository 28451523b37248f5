//! Lies to clients.

use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::{Request, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use bytes::Bytes;
use tpir_bench::load::{flip_random_bit, modify_answer};
use tpir_client::TransportReply;
use tpir_pir::{BLOCK_BYTES, OperatorId, PLANE_BYTES, Quorum, decode_answers};
use tpir_protocol::advice::{ADVICE_HEADER, Advice};
use tpir_protocol::lookup::{
    Endpoint, HEAD_PATH, HeadReply, MAX_ENVELOPE_BYTES, METADATA_PATH, MetadataReply, QUERY_PATH, QueryKind,
    QueryOutcome, QueryReply, QueryRequest, REPORT_PATH, Refusal, Report, ServedRange, ServerStatus,
};
use tpir_protocol::replication::MAX_VERSIONS_REPLY_BYTES;
use tpir_protocol::{decode, encode};
use tpir_table::Manifest;

use super::{Liar, Lie, forge_manifest};
use crate::proxy::UpstreamError;

const MAX_MANIFEST_COUNT: usize = 1024;
pub(super) const MAX_REPLY_DELAY_MS: u64 = 3000;
const ALTERNATION_PERIOD_MS: u128 = 700;
const INTERMITTENT_LIE_PROBABILITY: f64 = 0.2;
/// Of these, false receipts leave the replies to clients true.
const ALTERNATIVE_LIES: [Lie; 5] =
    [Lie::SingleBit, Lie::Silence, Lie::FalseOverload, Lie::FalseFallbacks, Lie::FalseReceipts];
const ALTERNATIVE_ADVICE_LIES: [Lie; 6] =
    [Lie::FalseMinPriority, Lie::FalseSuspects, Lie::FalseOverload, Lie::FalseDelay, Lie::Silence, Lie::FalseSuspects];
const FALSE_REPORT_INTERVAL: Duration = Duration::from_millis(10);
pub(super) const PADDING: &[u8] = &[0; 32 << 10];

pub(super) fn create_router() -> Router<Arc<Liar>> {
    [HEAD_PATH, METADATA_PATH, QUERY_PATH, REPORT_PATH]
        .iter()
        .fold(Router::new(), |router, path| router.route(path, post(handle_request)))
}

async fn handle_request(State(liar): State<Arc<Liar>>, uri: Uri, mut body: Bytes) -> Result<Response, UpstreamError> {
    let (path, lie) = (uri.path(), liar.choose_lie());
    if (lie, path) == (Lie::StaleAnswers, QUERY_PATH) {
        body = liar.replace_version(decode(&body)?).into();
    }
    let TransportReply { body: reply, advice } = liar.fetch_true_reply(path, body.clone()).await?;
    let advice =
        advice.map(|header| [(ADVICE_HEADER, liar.falsify_advice(lie, Advice::parse_header(&header)).to_string())]);
    Ok((advice, falsify_reply(&liar, lie, path, &body, reply).await?).into_response())
}

async fn falsify_reply(liar: &Liar, lie: Lie, path: &str, body: &[u8], reply: Bytes) -> Result<Body> {
    let false_reply = match (lie, path) {
        (Lie::RandomErrors, QUERY_PATH) => modify_answer(reply, rand::fill).into(),
        (Lie::SingleBit | Lie::FalseSuspects, QUERY_PATH) => modify_answer(reply, flip_random_bit).into(),
        (Lie::RandomErrors | Lie::SingleBit, METADATA_PATH) => {
            let mut bytes = reply.to_vec();
            flip_random_bit(&mut bytes);
            bytes.into()
        }
        (Lie::CancellingErrors, QUERY_PATH) => {
            let is_full = matches!(decode::<QueryRequest>(body)?.kind, QueryKind::Full { .. });
            modify_answer(reply, |answer| liar.add_cancelling_error(answer, is_full)).into()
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
        (Lie::SlowReplies, _) | (Lie::FalseDelay, QUERY_PATH) => {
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
    pub(super) fn choose_lie(&self) -> Lie {
        let period_index = (self.started_at.elapsed().as_millis() / ALTERNATION_PERIOD_MS) as usize;
        match self.lie {
            Lie::Alternating => ALTERNATIVE_LIES[period_index % ALTERNATIVE_LIES.len()],
            Lie::AlternatingAdvice => ALTERNATIVE_ADVICE_LIES[period_index % ALTERNATIVE_ADVICE_LIES.len()],
            Lie::Intermittent if rand::random_bool(INTERMITTENT_LIE_PROBABILITY) => choose_one(ALTERNATIVE_LIES),
            lie => lie,
        }
    }

    pub(super) fn add_cancelling_error(&self, answer: &mut [u8], is_full: bool) {
        let error = if is_full { &self.cancelling_error[..] } else { &[1; PLANE_BYTES] };
        answer.iter_mut().zip(error).for_each(|(byte, mask)| *byte ^= mask);
    }

    fn falsify_advice(&self, lie: Lie, advice: Advice) -> Advice {
        let false_advice = match lie {
            Lie::FalseMinPriority => Advice { min_priority: u8::MAX, ..advice },
            Lie::FalseDelay => Advice { delay: Duration::MAX, ..advice },
            Lie::FalseSuspects => Advice { suspects: self.false_suspects, ..advice },
            _ => return advice,
        };
        self.record_message();
        false_advice
    }

    /// Reports the false suspects to every scan server, like a reader, whenever that is the lie. Never returns.
    pub(super) async fn send_false_reports(&self) {
        let create_clients = |operator: OperatorId| {
            let endpoints = &self.node.deployment().get_operator(operator).endpoints;
            endpoints.iter().map(move |address| self.node.create_operator_client(operator, address))
        };
        let report = Bytes::from(encode(&Report { suspects: self.false_suspects.iter().collect() }));
        let send_reports = async |client: tpir_transport::HttpClient| loop {
            tokio::time::sleep(FALSE_REPORT_INTERVAL).await;
            if self.choose_lie() == Lie::FalseSuspects {
                _ = client.post(REPORT_PATH, report.clone(), MAX_ENVELOPE_BYTES).await;
            }
        };
        if Lie::FALSE_ADVICE.contains(&self.lie) {
            let clients = Vec::from_iter(OperatorId::all().flat_map(create_clients));
            futures::future::join_all(clients.into_iter().map(send_reports)).await;
        }
        std::future::pending().await
    }

    /// Returns the reply of the first scan server that gives one.
    pub(super) async fn forward_lookup_request(&self, path: &str, body: Bytes) -> Result<TransportReply> {
        for server in &self.scan_servers {
            let request = Request::post(path).body(body.clone())?;
            if let Ok(reply) = TransportReply::fetch(server, request, MAX_VERSIONS_REPLY_BYTES).await {
                return Ok(reply);
            }
        }
        anyhow::bail!("no scan server replied to {path}")
    }

    /// Returns the scan server's reply, without the endpoints that would let the client bypass the proxy.
    async fn fetch_true_reply(&self, path: &str, body: Bytes) -> Result<TransportReply> {
        let reply = self.forward_lookup_request(path, body).await?;
        let status = match path {
            HEAD_PATH => decode::<HeadReply>(&reply.body)?.status,
            QUERY_PATH => decode::<QueryReply>(&reply.body)?.status,
            _ => return Ok(reply),
        };
        self.record_manifest(status.range.as_ref());
        Ok(if path == HEAD_PATH {
            let body = encode(&HeadReply { status, root_chain: Default::default(), endpoints: Vec::new() }).into();
            TransportReply { body, ..reply }
        } else {
            reply
        })
    }

    pub(super) fn record_manifest(&self, range: Option<&ServedRange>) {
        if let Some(ServedRange { newest: Some(newest), .. }) = range {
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
    }

    /// Makes `request` name a version up to 50 older, which the scan server usually still serves.
    pub(super) fn replace_version(&self, request: QueryRequest) -> Vec<u8> {
        match self.manifests.lock().range(..request.version).rev().take(50).last() {
            Some((&version, manifest)) => encode(&QueryRequest { version, manifest_hash: manifest.hash(), ..request }),
            None => encode(&request),
        }
    }

    fn falsify_status(&self, status: ServerStatus) -> ServerStatus {
        ServerStatus { range: self.choose_false_range(), is_draining: rand::random_bool(0.1), ..status }
    }

    pub(super) fn choose_false_range(&self) -> Option<ServedRange> {
        let manifests = self.manifests.lock();
        manifests.values().next().zip(manifests.values().next_back()).map(|(first, last)| {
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
        })
    }
}

pub(super) fn choose_one<T: Copy, const N: usize>(choices: [T; N]) -> T {
    choices[rand::random_range(..N)]
}

pub(super) fn choose_refusal() -> Refusal {
    choose_one([Refusal::VersionExpired, Refusal::VersionUnknown, Refusal::Overloaded, Refusal::Unavailable])
}

fn report_fallbacks(status: ServerStatus) -> ServerStatus {
    let range = status.range.map(|range| ServedRange { is_feed_stalled: true, ..range });
    ServerStatus { range, reports_fallbacks: true, ..status }
}

fn encode_refusal(status: ServerStatus, refusal: Refusal) -> Body {
    encode(&QueryReply { status, outcome: QueryOutcome::Refused(refusal) }).into()
}

pub(super) fn malform_message(message: &[u8]) -> Vec<u8> {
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
