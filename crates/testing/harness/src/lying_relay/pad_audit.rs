//! Recovers the pads that a relay sees, to check that none covers two answers.
//!
//! It sends a reader's sealed query to one operator twice, as a relay may. It also opens the query, and asks for the same
//! answers on the direct path. The differences are the pads, whatever the code under test derives them from.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use axum::http::Request;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tpir_client::Transport;
use tpir_pir::xor_bytes;
use tpir_protocol::lookup::{QUERY_PATH, QueryOutcome, QueryReply};
use tpir_protocol::relay::{MAX_ANSWER_BYTES, RELAYED_QUERY_PATH, RelayedOutcome, RelayedQuery, RelayedReply};
use tpir_protocol::{decode, encode};

use crate::cluster::TestCluster;
use crate::cluster::client_routes::decode_query;
use crate::sealing_keys::list_share_requests;

const AUDIT_INTERVAL: Duration = Duration::from_millis(20);
const AUDIT_TIMEOUT: Duration = Duration::from_secs(1);
const REPLAY_COUNT: usize = 2;

/// Lookups come first in each array, and then searches, whose queries have several shares.
#[derive(Default)]
pub struct PadAudit {
    latest_queries: Mutex<[Option<Bytes>; 2]>,
    audited_counts: Mutex<[u64; 2]>,
}

impl PadAudit {
    pub(super) fn record_query(&self, query: &RelayedQuery, body: &Bytes) {
        self.latest_queries.lock()[usize::from(query.context.share_count > 1)] = Some(body.clone());
    }

    /// Returns the number of lookups and of searches whose pads were recovered.
    pub fn count_audits(&self) -> [u64; 2] {
        *self.audited_counts.lock()
    }

    pub async fn audit_queries(&self, cluster: &TestCluster) -> Infallible {
        let transport = cluster.create_plain_transport();
        loop {
            sleep(AUDIT_INTERVAL).await;
            let queries = std::mem::take(&mut *self.latest_queries.lock());
            for (index, body) in queries.into_iter().enumerate().filter_map(|(index, body)| Some((index, body?))) {
                if let Ok(Ok(())) = timeout(AUDIT_TIMEOUT, audit_query(cluster, &transport, &body)).await {
                    self.audited_counts.lock()[index] += 1;
                }
            }
        }
    }
}

async fn audit_query(cluster: &TestCluster, transport: &dyn Transport, body: &[u8]) -> Result<()> {
    let query = decode_query(body);
    let (operator, sealed) = query.members[rand::random_range(..query.members.len())];
    let opened = cluster.client_routes.sealing_keys.open_query(operator, &query.context, sealed).await;
    let (endpoint, mut answers) = (&cluster.client_config.operators[operator.index()].endpoints[0], Vec::new());
    for request in list_share_requests(&query.context, &opened.context("the query does not open")?.shares) {
        let reply = transport.post(operator, endpoint, QUERY_PATH, encode(&request).into(), MAX_ANSWER_BYTES).await?;
        let QueryOutcome::Answer(answer) = decode::<QueryReply>(&reply.body)?.outcome else {
            bail!("operator {operator} refuses the direct query");
        };
        answers.extend_from_slice(answer);
    }

    let base_url = &cluster.client_config.relay_urls[0];
    let body = Bytes::from(encode(&RelayedQuery { members: vec![(operator, sealed)], needs_view: false, ..query }));
    for _ in 0..REPLAY_COUNT {
        let request = Request::post(format!("{base_url}{RELAYED_QUERY_PATH}")).body(body.clone())?;
        let reply = transport.fetch_from_relay(base_url, request, MAX_ANSWER_BYTES).await?;
        let RelayedOutcome::Answer { sum, .. } = decode::<RelayedReply>(&reply.body)?.outcome else {
            bail!("operator {operator} refuses the replayed query");
        };
        let mut pads = sum.to_vec();
        xor_bytes(&mut pads, &answers);
        let pad_bytes = pads.len() / usize::from(query.context.share_count);
        pads.chunks(pad_bytes).for_each(|pad| cluster.client_routes.sealed_log.lock().record_pad(pad));
    }
    Ok(())
}
