//! Lies to relays. The proxy accepts a relay's link, and opens one to a real scan server with that relay's identity.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::sync::mpsc;
use tpir_bench::load::flip_random_bit;
use tpir_protocol::lookup::{QUERY_PATH, QueryOutcome, QueryReply, Refusal, ServedRange};
use tpir_protocol::relay_link::{
    LinkRefusal, LinkReply, LinkRequest, MAX_LINK_REQUEST_BYTES, ReplicaStatus, RequestId,
};
use tpir_protocol::sealing::{QueryContext, SealedQuery};
use tpir_protocol::{decode, encode};
use tpir_sealing::OpenedQuery;
use tpir_server_runtime::LinkStream;
use tpir_transport::{BoxError, TlsClientConfig, exchange_frames, run_relay_link};

use super::lookups::{MAX_REPLY_DELAY_MS, PADDING, choose_one, choose_refusal, malform_message};
use super::{Liar, Lie};
use crate::sealing_keys::list_share_requests;

const MAX_QUEUED_FRAME_COUNT: usize = 1 << 16;
/// With each heartbeat, [`Lie::EndlessReplies`] sends this many answers that nobody has asked for.
const UNSOLICITED_ANSWER_COUNT: usize = 25;

struct LyingLink {
    liar: Arc<Liar>,
    requests: mpsc::Sender<Bytes>,
    replies: mpsc::Sender<Bytes>,
    full_query_ids: Mutex<HashSet<RequestId>>,
    /// The scan server's latest status, and the false one that the relay has last received.
    statuses: Mutex<Option<(ReplicaStatus, Option<ReplicaStatus>)>>,
}

impl Liar {
    /// Returns when either link has closed, or the proxy stops. Successive links go to successive scan servers.
    pub(super) async fn serve_link(self: Arc<Self>, stream: LinkStream, relay_tls: TlsClientConfig) {
        let endpoints = &self.node.deployment().get_operator(self.operator).endpoints;
        let address = &endpoints[self.link_count.fetch_add(1, Ordering::Relaxed) % endpoints.len()];
        let [(requests, outgoing_requests), (replies, outgoing_replies)] =
            [(); 2].map(|()| mpsc::channel(MAX_QUEUED_FRAME_COUNT));
        let (full_query_ids, statuses) = Default::default();
        let link = Arc::new(LyingLink { liar: self.clone(), requests, replies, full_query_ids, statuses });
        tokio::select! {
            _ = exchange_frames(stream, MAX_LINK_REQUEST_BYTES, outgoing_replies, |frame| link.handle_request(frame)) => {}
            _ = run_relay_link(address, &relay_tls, outgoing_requests, drop, |frame| link.handle_reply(frame)) => {}
            () = self.node.shutdown_token().cancelled_owned() => {}
        }
    }

    /// Returns an answer from an older version, under the pads that the reader expects.
    async fn create_stale_reply(&self, id: RequestId, context: QueryContext, sealed: SealedQuery<'_>) -> Result<Bytes> {
        let opened = self.sealing_keys.open_query(self.operator, &context, sealed).await;
        let OpenedQuery { shares, padder } = opened.context("the query does not open")?;
        let mut answers = Vec::new();
        for request in list_share_requests(&context, &shares) {
            let reply = self.forward_lookup_request(QUERY_PATH, self.replace_version(request).into()).await?;
            let QueryOutcome::Answer(answer) = decode::<QueryReply>(&reply.body)?.outcome else {
                bail!("the scan server refuses the older version");
            };
            answers.push(answer.to_vec());
        }
        let nonce = padder.pad_answers(answers.iter_mut().map(Vec::as_mut_slice), &mut rand::rng());
        Ok(encode(&LinkReply::Answer { id, nonce, padded_answers: &answers.concat() }).into())
    }
}

impl LyingLink {
    fn handle_request(self: &Arc<Self>, frame: Bytes) -> Result<(), BoxError> {
        if let LinkRequest::Query { id, context, sealed, .. } = decode(&frame)? {
            if self.liar.lie == Lie::StaleAnswers {
                let (link, key_id, ciphertext) = (self.clone(), sealed.key_id, frame.slice_ref(sealed.ciphertext));
                tokio::spawn(async move {
                    match link
                        .liar
                        .create_stale_reply(id, context, SealedQuery { key_id, ciphertext: &ciphertext })
                        .await
                    {
                        Ok(reply) => link.send_false_frame(reply),
                        Err(_) => _ = link.requests.try_send(frame),
                    }
                });
                return Ok(());
            }
            self.full_query_ids.lock().extend(context.is_full.then_some(id));
        }
        Ok(self.requests.try_send(frame)?)
    }

    fn handle_reply(self: &Arc<Self>, frame: Bytes) -> Result<(), BoxError> {
        use LinkReply::{Answer, Heartbeat, Metadata, Refused, Status};
        let lie = self.liar.choose_lie();
        let reply = LinkReply::decode_frame(&frame)?;
        match &reply {
            Status(status) => {
                self.liar.record_manifest(status.range.as_ref());
                *self.statuses.lock() = Some((status.clone(), None));
                self.send_status(lie);
                return Ok(());
            }
            Heartbeat { .. } => self.send_status(lie),
            _ => {}
        }
        let modify_answer = |modify: &dyn Fn(&mut Vec<u8>)| {
            let Answer { id, nonce, padded_answers } = reply else { unreachable!("the caller has matched an answer") };
            let mut bytes = padded_answers.to_vec();
            modify(&mut bytes);
            encode(&Answer { id, nonce, padded_answers: &bytes })
        };
        let false_frame = match (lie, &reply) {
            (Lie::RandomErrors, Answer { .. }) => modify_answer(&|answer| rand::fill(&mut answer[..])),
            (Lie::SingleBit | Lie::FalseSuspects, Answer { .. }) => modify_answer(&|answer| flip_random_bit(answer)),
            (Lie::RandomErrors | Lie::SingleBit, Metadata { .. }) => {
                let mut bytes = frame.to_vec();
                flip_random_bit(&mut bytes);
                bytes
            }
            (Lie::CancellingErrors, Answer { id, .. }) => {
                let is_full = self.full_query_ids.lock().remove(id);
                modify_answer(&|answer| self.liar.add_cancelling_error(answer, is_full))
            }
            (Lie::FalseRanges | Lie::FalseRefusals, &Answer { id, .. }) => {
                let refusal = choose_one([choose_refusal().into(), LinkRefusal::UnknownKey, LinkRefusal::Invalid]);
                encode(&Refused { id, refusal })
            }
            (Lie::FalseRefusals, &Metadata { id, .. }) => encode(&Metadata { id, reply: Err(choose_refusal()) }),
            (Lie::FalseOverload, &Answer { id, .. }) => encode(&Refused { id, refusal: Refusal::Overloaded.into() }),
            (Lie::FalseMinPriority, Heartbeat { .. }) => {
                encode(&Heartbeat { credit: 0, backlog_percent: u8::MAX, received_id: u64::MAX })
            }
            (Lie::MalformedReplies, Answer { .. }) if rand::random() => {
                modify_answer(&|answer| answer.truncate(rand::random_range(..answer.len())))
            }
            (Lie::MalformedReplies, Answer { .. } | Metadata { .. }) => malform_message(&frame),
            (Lie::OversizedReplies, Answer { .. }) => modify_answer(&|answer| answer.extend(PADDING)),
            (Lie::EndlessReplies, Heartbeat { .. }) => {
                let answer =
                    Bytes::from(encode(&Answer { id: RequestId::MAX, nonce: [0; 16], padded_answers: PADDING }));
                (0..UNSOLICITED_ANSWER_COUNT).for_each(|_| self.send_false_frame(answer.clone()));
                encode(&Heartbeat { credit: u32::MAX, backlog_percent: 0, received_id: u64::MAX })
            }
            (Lie::Silence | Lie::EndlessReplies, Answer { .. } | Metadata { .. }) => {
                self.liar.record_message();
                return Ok(());
            }
            (Lie::SlowReplies, Answer { .. } | Metadata { .. }) | (Lie::FalseDelay, Answer { .. }) => {
                let (link, frame) = (self.clone(), frame.clone());
                self.liar.record_message();
                tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_millis(rand::random_range(..MAX_REPLY_DELAY_MS))).await;
                    _ = link.replies.try_send(frame);
                });
                return Ok(());
            }
            // The scan server does not see the queries that this liar answers itself.
            (Lie::StaleAnswers, &Heartbeat { credit, backlog_percent, .. }) => {
                let heartbeat = Heartbeat { credit, backlog_percent, received_id: RequestId::MAX };
                return Ok(self.replies.try_send(encode(&heartbeat).into())?);
            }
            _ => return Ok(self.replies.try_send(frame.clone())?),
        };
        self.send_false_frame(false_frame.into());
        Ok(())
    }

    /// Sends the status that `lie` makes of the latest true one, unless the relay already has it.
    fn send_status(&self, lie: Lie) {
        let Some((true_status, sent_status)) = &mut *self.statuses.lock() else { return };
        let mut status = true_status.clone();
        match lie {
            Lie::FalseRanges => {
                let operators = &self.liar.node.deployment().operators;
                let others = Vec::from_iter(operators.iter().filter(|other| other.id != self.liar.operator));
                status.addresses.extend(others.choose(&mut rand::rng()).map(|other| other.endpoints[0].clone()));
                (status.range, status.is_draining) = (self.liar.choose_false_range(), rand::random_bool(0.1));
            }
            Lie::FalseFallbacks => {
                status.range = status.range.map(|range| ServedRange { is_feed_stalled: true, ..range })
            }
            Lie::FalseSuspects => status.suspects = self.liar.false_suspects,
            _ => {}
        }
        if sent_status.replace(status.clone()).as_ref() != Some(&status) {
            if status != *true_status {
                self.liar.record_message();
            }
            _ = self.replies.try_send(encode(&LinkReply::Status(status)).into());
        }
    }

    fn send_false_frame(&self, frame: Bytes) {
        self.liar.record_message();
        _ = self.replies.try_send(frame);
    }
}
