//! A transport to simulated operators, for the tokio driver with its clock paused.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tpir_client::{Client, ClientError, ClientFactory, ClientOptions, NetError, Transport, TransportReply, Trust};
use tpir_pir::{OperatorId, QUORUM_SIZE};

use crate::driver::{Response, START_TIME, SentRequest};
use crate::table::create_config;

type Responder = Box<dyn FnMut(&SentRequest) -> Response + Send>;

pub struct SimulatedTransport {
    created_at: Instant,
    respond: Mutex<Responder>,
    /// Returns the bytes per second that arrive from an operator, whether or not a reply ever completes.
    get_byte_rate: fn(OperatorId) -> u64,
    pub sent_requests: Mutex<Vec<SentRequest>>,
    /// The requests that were not cancelled before their reply.
    pub completed_requests: Mutex<Vec<SentRequest>>,
}

impl SimulatedTransport {
    pub fn new(respond: impl FnMut(&SentRequest) -> Response + Send + 'static) -> Arc<Self> {
        Self::with_byte_rates(|_| 0, respond)
    }

    pub fn with_byte_rates(
        get_byte_rate: fn(OperatorId) -> u64,
        respond: impl FnMut(&SentRequest) -> Response + Send + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            created_at: Instant::now(),
            respond: Mutex::new(Box::new(respond)),
            get_byte_rate,
            sent_requests: Mutex::default(),
            completed_requests: Mutex::default(),
        })
    }

    pub fn create_client(self: &Arc<Self>, options: ClientOptions) -> Client {
        self.try_create_client(options).unwrap()
    }

    pub fn try_create_client(self: &Arc<Self>, options: ClientOptions) -> Result<Client, ClientError> {
        ClientFactory::new(&create_config()).unwrap().create_client(self.clone(), options)
    }

    pub fn get_age(&self) -> Duration {
        self.created_at.elapsed()
    }

    pub fn count_requests(&self, path: &str) -> usize {
        self.sent_requests.lock().iter().filter(|request| request.path == path).count()
    }

    /// Returns the version of each attempt, in order. All must be quorum queries without resends.
    pub fn list_query_versions(&self) -> Vec<u64> {
        let requests = self.sent_requests.lock();
        let queries = Vec::from_iter(requests.iter().filter(|request| request.is_query()));
        assert!(queries.iter().all(|query| !query.is_resend() && !query.is_full_query()));
        queries.iter().step_by(QUORUM_SIZE).map(|query| query.decode_query().unwrap().version).collect()
    }

    pub fn count_distinct_shares(&self) -> usize {
        let requests = self.completed_requests.lock();
        requests.iter().filter_map(|request| Some(request.decode_query()?.share)).collect::<HashSet<_>>().len()
    }
}

impl Transport for SimulatedTransport {
    fn post<'a>(
        &'a self,
        operator: OperatorId,
        endpoint: &'a str,
        path: &'a str,
        body: Bytes,
        _max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>> {
        Box::pin(async move {
            let time = START_TIME + self.get_age();
            let request =
                SentRequest { time, operator, endpoint: endpoint.into(), path: path.into(), body, new_reader_id: None };
            let response = (self.respond.lock())(&request);
            self.sent_requests.lock().push(request.clone());
            sleep(response.delay).await;
            self.completed_requests.lock().push(request);
            if let Some(retry_after) = response.rate_limit {
                return Err(NetError::RateLimited { retry_after: retry_after.map(str::to_owned) });
            }
            let body = response.body.ok_or(NetError::Transport("connection refused".into()))?.into();
            Ok(TransportReply { body, advice: None })
        })
    }

    fn update_trust(&self, _trust: &Trust) {}

    fn count_received_bytes(&self, operator: OperatorId, _endpoint: &str) -> u64 {
        (self.get_byte_rate)(operator) * self.get_age().as_millis() as u64 / 1000
    }
}
