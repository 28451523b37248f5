//! A control run: the connections, round trips and bytes of a new browser's lookup, without a scan or a client.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::{BoxFuture, join, join_all, try_join_all};
use http::{Request, Uri};
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, SliceRandom};
use tpir_client::{ClientFactory, ClientOptions, EndpointPolicy, Transport, TransportReply, Trust};
use tpir_pir::{OperatorId, QUORUM_SIZE};
use tpir_protocol::deployment::{ClientConfig, OperatorDescriptor};
use tpir_protocol::lookup::{HEAD_PATH, METADATA_PATH, QUERY_PATH};
use tpir_protocol::relay::RELAYED_QUERY_PATH;
use tpir_transport::NetError;

use super::browser::{BrowserProfile, BrowserTransport};
use super::control_relayed::RelayedControl;
use super::control_round::{ControlRound, METADATA_LATENCY_FACTOR};
use super::{Clock, LoadOptions, ScheduledLookup};
use crate::control_server::{PADDING_PATH, encode_padding_request};
use crate::history::{Lookup, LookupOutcome};

pub(super) enum Control {
    Direct(DirectControl),
    Relayed(RelayedControl),
}

pub(super) struct DirectControl {
    /// With the URLs of the control servers.
    operators: Vec<OperatorDescriptor>,
    head: Bytes,
    metadata: Bytes,
    query: Bytes,
}

/// Records, for each path, a padding request with the sizes of the latest exchange.
struct RecordingTransport {
    inner: BrowserTransport,
    /// In order of each path's first reply.
    requests: Mutex<Vec<(String, Bytes)>>,
}

impl Control {
    /// Takes the message sizes from one real lookup. Also returns the profile of the control servers on `port`.
    pub async fn prepare(
        config: &ClientConfig,
        factory: &ClientFactory,
        options: &LoadOptions,
        port: u16,
    ) -> Result<(Arc<BrowserProfile>, Self)> {
        let ca_file = options.browser_ca_file.as_deref();
        let inner = BrowserProfile::probe_servers(config, ca_file).await?.create_transport(Arc::default());
        let recorder = Arc::new(RecordingTransport { inner, requests: Mutex::default() });
        let (endpoint_policy, lookup_timeout) = (EndpointPolicy::Browser, options.lookup_timeout);
        let client_options = ClientOptions { endpoint_policy, lookup_timeout, ..ClientOptions::default() };
        let client = factory.create_client(recorder.clone(), client_options)?;
        client.get("absent").await.context("a control needs one real lookup for its message sizes")?;
        let requests = std::mem::take(&mut *recorder.requests.lock());
        let get_request = |expected_path| {
            let request = requests.iter().find(|(path, _)| path == expected_path).map(|(_, request)| request.clone());
            request.with_context(|| format!("the lookup did not use {expected_path}"))
        };

        let mut config = config.clone();
        let browser_urls = config.operators.iter_mut().flat_map(|operator| &mut operator.browser_urls);
        for url in browser_urls.chain(&mut config.relay_urls) {
            *url = format!("https://{}:{port}", url.parse::<Uri>()?.host().context("a URL has no host")?);
        }
        let profile = BrowserProfile::probe_servers(&config, ca_file).await?;
        if config.relay_urls.is_empty() {
            let (head, metadata, query) =
                (get_request(HEAD_PATH)?, get_request(METADATA_PATH)?, get_request(QUERY_PATH)?);
            return Ok((profile, Self::Direct(DirectControl { operators: config.operators, head, metadata, query })));
        }
        get_request(RELAYED_QUERY_PATH)?;
        let requests = requests.into_iter().map(|(_, request)| request).collect();
        Ok((profile, Self::Relayed(RelayedControl { urls: config.relay_urls, requests })))
    }

    /// The result has version 0, which precedes every listing, so the checker counts it as unchecked.
    pub async fn run_exchange(
        self: Arc<Self>,
        transport: Arc<dyn Transport>,
        lookup: ScheduledLookup,
        clock: Clock,
        timeout: Duration,
    ) -> Lookup {
        let started_us = clock.get_time_us();
        let outcome = match tokio::time::timeout(timeout, self.exchange_messages(&*transport)).await {
            Ok(Some(())) => LookupOutcome::Answered { version: 0, content: None },
            Ok(None) => LookupOutcome::Refused { reason: "control_failed".into() },
            Err(_) => LookupOutcome::Refused { reason: "timed_out".into() },
        };
        let ScheduledLookup { client, key, is_cold, scheduled_us } = lookup;
        let finished_us = clock.get_time_us();
        Lookup {
            client,
            key,
            is_cold,
            scheduled_us,
            started_us,
            finished_us,
            attempt_count: 1,
            outcome,
            relayed_queries: None,
        }
    }

    async fn exchange_messages(&self, transport: &dyn Transport) -> Option<()> {
        match self {
            Self::Direct(control) => control.exchange_messages(transport).await,
            Self::Relayed(control) => control.exchange_messages(transport).await,
        }
    }
}

impl DirectControl {
    /// Asks five operators for a head, or further ones if some fail, and one for the metadata. Then queries the five.
    async fn exchange_messages(&self, transport: &dyn Transport) -> Option<()> {
        let mut targets: Vec<(&OperatorDescriptor, &String)> = self
            .operators
            .iter()
            .filter_map(|operator: &OperatorDescriptor| {
                Some((operator, operator.browser_urls.choose(&mut rand::rng())?))
            })
            .collect();
        targets.shuffle(&mut rand::rng());
        let send_request = |index: usize, request: &Bytes| {
            let (operator, url) = targets[index];
            transport.post(operator.id, url, PADDING_PATH, request.clone(), usize::MAX).map_ok(move |_| index)
        };
        let first_round = ControlRound::start();
        let quorum = async {
            let (mut unasked, mut quorum) = (0..targets.len(), Vec::new());
            while quorum.len() < QUORUM_SIZE && !unasked.is_empty() {
                let indices = Vec::from_iter(unasked.by_ref().take(QUORUM_SIZE - quorum.len()));
                let heads = Vec::from_iter(
                    indices
                        .into_iter()
                        .map(|index| first_round.send_request(1, move || send_request(index, &self.head))),
                );
                quorum.extend(join_all(heads).await.into_iter().flatten());
            }
            quorum
        };
        let metadata = first_round.send_request(METADATA_LATENCY_FACTOR, || send_request(0, &self.metadata));
        let (quorum, metadata): (Vec<_>, _) = join(quorum, metadata).await;
        metadata.ok().filter(|_| quorum.len() == QUORUM_SIZE)?;
        let query_round = ControlRound::start();
        let send_query = |index| query_round.send_request(1, move || send_request(index, &self.query));
        try_join_all(quorum.into_iter().map(send_query)).await.ok().map(drop)
    }
}

impl RecordingTransport {
    fn record_exchange(&self, path: &str, request_bytes: usize, reply: &TransportReply) {
        let (mut requests, request) = (self.requests.lock(), encode_padding_request(request_bytes, reply.body.len()));
        match requests.iter_mut().find(|(recorded_path, _)| recorded_path == path) {
            Some((_, recorded_request)) => *recorded_request = request,
            None => requests.push((path.into(), request)),
        }
    }
}

impl Transport for RecordingTransport {
    fn post<'a>(
        &'a self,
        operator: OperatorId,
        endpoint: &'a str,
        path: &'a str,
        body: Bytes,
        max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>> {
        let request_bytes = body.len();
        let reply = self.inner.post(operator, endpoint, path, body, max_reply_bytes);
        Box::pin(reply.inspect_ok(move |reply| self.record_exchange(path, request_bytes, reply)))
    }

    fn fetch_from_relay<'a>(
        &'a self,
        base_url: &'a str,
        request: Request<Bytes>,
        max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>> {
        let (path, request_bytes) = (request.uri().path().to_owned(), request.body().len());
        let reply = self.inner.fetch_from_relay(base_url, request, max_reply_bytes);
        Box::pin(reply.inspect_ok(move |reply| self.record_exchange(&path, request_bytes, reply)))
    }

    fn count_relay_bytes(&self, base_url: &str) -> u64 {
        self.inner.count_relay_bytes(base_url)
    }

    fn update_trust(&self, trust: &Trust) {
        self.inner.update_trust(trust);
    }
}
