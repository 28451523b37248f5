//! Stalls and corrupts replies inside the generator, at no cost to the servers.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use tpir_client::{Transport, TransportReply, Trust};
use tpir_pir::OperatorId;
use tpir_protocol::lookup::{QUERY_PATH, QueryOutcome, QueryReply};
use tpir_protocol::{decode, encode};
use tpir_transport::NetError;

use super::{Clock, LoadOptions};

pub(super) struct FaultyTransport {
    pub inner: Arc<dyn Transport>,
    pub options: Arc<LoadOptions>,
    pub clock: Clock,
}

impl Transport for FaultyTransport {
    fn post<'a>(
        &'a self,
        operator: OperatorId,
        endpoint: &'a str,
        path: &'a str,
        body: Bytes,
        max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>> {
        let LoadOptions { fault_intervals, stall_share, stall_duration, corrupt_operators, .. } = &*self.options;
        let reply = self.inner.post(operator, endpoint, path, body, max_reply_bytes);
        let now_us = self.clock.get_time_us();
        if !fault_intervals.is_empty() && !fault_intervals.iter().any(|interval| interval.contains(now_us)) {
            return reply;
        }
        Box::pin(async move {
            let reply = reply.await?;
            if rand::random_bool(*stall_share) {
                tokio::time::sleep(*stall_duration).await;
            }
            let is_corrupted = path == QUERY_PATH && corrupt_operators.contains(&operator);
            Ok(if is_corrupted {
                TransportReply {
                    body: modify_answer(reply.body, |answer| flip_operator_bit(answer, operator)),
                    ..reply
                }
            } else {
                reply
            })
        })
    }

    fn update_trust(&self, trust: &Trust) {
        self.inner.update_trust(trust);
    }

    fn count_received_bytes(&self, operator: OperatorId, endpoint: &str) -> u64 {
        self.inner.count_received_bytes(operator, endpoint)
    }
}

/// Applies `modify` to the answer in an encoded [`QueryReply`]. Returns any other reply unchanged.
pub fn modify_answer(reply: Bytes, modify: impl FnOnce(&mut [u8])) -> Bytes {
    let Ok(QueryReply { status, outcome: QueryOutcome::Answer(answer) }) = decode(&reply) else { return reply };
    let mut answer = answer.to_vec();
    modify(&mut answer);
    encode(&QueryReply { status, outcome: QueryOutcome::Answer(&answer) }).into()
}

/// Flips the bit with the index of `operator` in a random byte. Decoding never combines different bits of a byte, so the
/// errors of several operators cannot cancel.
fn flip_operator_bit(answer: &mut [u8], operator: OperatorId) {
    if !answer.is_empty() {
        answer[rand::random_range(..answer.len())] ^= 1 << operator.index();
    }
}

/// Flips one uniformly chosen bit, unless `bytes` is empty.
pub fn flip_random_bit(bytes: &mut [u8]) {
    if !bytes.is_empty() {
        bytes[rand::random_range(..bytes.len())] ^= 1 << rand::random_range(0..8);
    }
}
