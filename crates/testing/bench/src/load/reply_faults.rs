//! Stalls and corrupts the operators' replies. On the direct path the generator does so, and otherwise it asks the relay to.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use futures::future::BoxFuture;
use http::{HeaderValue, Method, Request, StatusCode};
use tpir_client::{Transport, TransportReply, Trust};
use tpir_pir::{OperatorId, OperatorSet};
use tpir_protocol::injected_faults::{INJECTED_FAULTS_HEADER, InjectedFaults};
use tpir_protocol::lookup::{QUERY_PATH, QueryOutcome, QueryReply};
use tpir_protocol::relay::RELAYED_QUERY_PATH;
use tpir_protocol::{decode, encode};
use tpir_transport::NetError;

use super::{Clock, LoadOptions};
use crate::history::Interval;

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_PROBE_REPLY_BYTES: usize = 16 << 10;

pub(super) struct FaultyTransport {
    pub inner: Arc<dyn Transport>,
    pub faults: InjectedFaults,
    pub options: Arc<LoadOptions>,
    pub clock: Clock,
}

impl FaultyTransport {
    /// Returns the faults that apply to a request which starts now.
    fn get_active_faults(&self) -> Option<InjectedFaults> {
        let now_us = self.clock.get_time_us();
        let is_active =
            |intervals: &[Interval]| intervals.is_empty() || intervals.iter().any(|interval| interval.contains(now_us));
        let mut faults = is_active(&self.options.fault_intervals).then(|| self.faults.clone())?;
        if !is_active(&self.options.corrupt_intervals) {
            faults.corrupt_operators = OperatorSet::default();
        }
        Some(faults)
    }
}

/// Fails if the relay at `base_url` refuses injected faults, since the run would then measure the fallback. A run with a
/// relay down is valid.
pub(super) async fn check_fault_support(
    transport: &dyn Transport,
    base_url: &str,
    faults: &InjectedFaults,
) -> Result<()> {
    let builder =
        Request::post(format!("{base_url}{RELAYED_QUERY_PATH}")).header(INJECTED_FAULTS_HEADER, format_header(faults));
    let reply = transport.fetch_from_relay(base_url, builder.body(Bytes::new())?, MAX_PROBE_REPLY_BYTES);
    if let Ok(Err(NetError::Status { status: StatusCode::FORBIDDEN, .. })) =
        tokio::time::timeout(PROBE_TIMEOUT, reply).await
    {
        bail!(
            "--stall-share and --corrupt-operators need `accepts_injected_faults = true` on the relay {base_url}, or --direct"
        );
    }
    Ok(())
}

fn format_header(faults: &InjectedFaults) -> HeaderValue {
    faults.format_header().try_into().expect("hexadecimal digits are a valid header")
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
        let reply = self.inner.post(operator, endpoint, path, body, max_reply_bytes);
        let Some(faults) = self.get_active_faults() else { return reply };
        Box::pin(async move {
            let reply = reply.await?;
            if rand::random_bool(faults.stall_share) {
                tokio::time::sleep(faults.stall_duration).await;
            }
            if path != QUERY_PATH || !faults.corrupt_operators.contains(operator) {
                return Ok(reply);
            }
            let body = modify_answer(reply.body, |answer| faults.corrupt_answer(operator, answer, rand::random));
            Ok(TransportReply { body, ..reply })
        })
    }

    fn fetch_from_relay<'a>(
        &'a self,
        base_url: &'a str,
        mut request: Request<Bytes>,
        max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>> {
        if request.method() == Method::POST
            && let Some(faults) = self.get_active_faults()
        {
            request.headers_mut().insert(INJECTED_FAULTS_HEADER, format_header(&faults));
        }
        self.inner.fetch_from_relay(base_url, request, max_reply_bytes)
    }

    fn count_relay_bytes(&self, base_url: &str) -> u64 {
        self.inner.count_relay_bytes(base_url)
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

/// Flips one uniformly chosen bit, unless `bytes` is empty.
pub fn flip_random_bit(bytes: &mut [u8]) {
    if !bytes.is_empty() {
        bytes[rand::random_range(..bytes.len())] ^= 1 << rand::random_range(0..8);
    }
}
