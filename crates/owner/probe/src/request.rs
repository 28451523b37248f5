//! The requests of readers and audits.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use tokio::time::timeout;
use tpir_client::{NetError, Transport};
use tpir_pir::{OPERATOR_COUNT, OperatorId};
use tpir_protocol::decode;
use tpir_protocol::lookup::{QueryOutcome, QueryReply};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// The one endpoint of each operator that a reader uses, by [`OperatorId::index`]. `None` if none serves.
pub(crate) type Route = [Option<Arc<str>>; OPERATOR_COUNT];

pub(crate) async fn post_with_timeout(
    transport: &dyn Transport,
    operator: OperatorId,
    address: &str,
    path: &str,
    request: Bytes,
    max_reply_bytes: usize,
) -> Result<Bytes, NetError> {
    let reply = timeout(REQUEST_TIMEOUT, transport.post(operator, address, path, request, max_reply_bytes)).await;
    Ok(reply.map_err(|_| NetError::Transport(format!("no reply within {REQUEST_TIMEOUT:?}")))??.body)
}

/// Returns the answer in the reply to a query. The error of a refusal is a [`tpir_protocol::lookup::Refusal`].
pub(crate) fn parse_answer(reply: &[u8], expected_bytes: usize) -> Result<Vec<u8>> {
    match decode::<QueryReply>(reply)?.outcome {
        QueryOutcome::Answer(answer) if answer.len() == expected_bytes => Ok(answer.to_vec()),
        QueryOutcome::Answer(answer) => bail!("an answer has {} bytes, expected {expected_bytes}", answer.len()),
        QueryOutcome::Refused(refusal) => Err(refusal.into()),
    }
}
