//! The tokio driver over a simulated transport, with tokio's clock paused.

use std::collections::HashSet;
use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tpir_client::{Client, ClientFactory, ClientOptions, NetError, RefusalReason, Transport};
use tpir_pir::OperatorId;

use crate::driver::{Response, START_TIME, SentRequest};
use crate::operator::{QUERY_LATENCY, Server, respond_honestly};
use crate::table::create_config;

struct SimulatedTransport {
    created_at: Instant,
    respond: fn(&SentRequest) -> Response,
    /// The requests that were not cancelled before their reply.
    completed_requests: Mutex<Vec<SentRequest>>,
}

impl SimulatedTransport {
    fn new(respond: fn(&SentRequest) -> Response) -> Arc<Self> {
        Arc::new(Self { created_at: Instant::now(), respond, completed_requests: Mutex::default() })
    }

    fn count_distinct_shares(&self) -> usize {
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
    ) -> BoxFuture<'a, Result<Bytes, NetError>> {
        Box::pin(async move {
            let time = START_TIME + self.created_at.elapsed();
            let request = SentRequest { time, operator, endpoint: endpoint.into(), path: path.into(), body };
            let response = (self.respond)(&request);
            sleep(response.delay).await;
            self.completed_requests.lock().push(request);
            response.body.map(Bytes::from).ok_or(NetError::Transport("connection refused".into()))
        })
    }
}

fn create_client(transport: Arc<SimulatedTransport>, floor_file: Option<&Path>) -> Client {
    let mut config = create_config();
    let certificate_pem = rcgen::generate_simple_self_signed([]).unwrap().cert.pem();
    config.operators.iter_mut().for_each(|operator| operator.ca_certificate_pem = certificate_pem.clone());
    let options = ClientOptions { floor_file: floor_file.map(Path::to_owned), ..ClientOptions::default() };
    ClientFactory::new(&config).unwrap().create_client(transport, options).unwrap()
}

#[tokio::test(start_paused = true)]
async fn requests_complete_after_success_after_cancellation_and_after_the_client_is_dropped() {
    let transport = SimulatedTransport::new(|request| match request.operator.get() {
        1 | 2 if request.is_query() => respond_honestly(request).with_delay(Duration::from_secs(5)),
        _ => respond_honestly(request),
    });
    let client = create_client(transport.clone(), None);
    client.get("key-1").await.unwrap();
    assert_eq!(transport.count_distinct_shares(), 5);
    assert!(timeout(QUERY_LATENCY / 2, client.get("key-1")).await.is_err());
    drop(client);
    sleep(Duration::from_secs(6)).await;
    assert_eq!(transport.count_distinct_shares(), 14);
    assert_eq!(Arc::strong_count(&transport), 1);
}

#[tokio::test(start_paused = true)]
async fn clones_forks_and_new_clients_never_repeat_a_share() {
    let transport = SimulatedTransport::new(respond_honestly);
    let client = create_client(transport.clone(), None);
    for client in [client.clone(), client.fork(), client, create_client(transport.clone(), None)] {
        client.get("key-1").await.unwrap();
        client.wait_until_idle().await;
    }
    assert_eq!(transport.count_distinct_shares(), 4 * 7);
}

#[tokio::test(start_paused = true)]
async fn floor_file_orders_independent_clients() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("floor.toml");
    let respond_with_lag = |request: &SentRequest| Server::with_lag(Duration::from_secs(5)).handle_request(request);
    let lagging_client = create_client(SimulatedTransport::new(respond_with_lag), Some(&path));
    let current_client = create_client(SimulatedTransport::new(respond_honestly), Some(&path));
    let first_version = current_client.get("absent").await.unwrap().version();
    let outcome = lagging_client.get("key-1").await.unwrap();
    assert!(outcome.version() >= first_version);
    assert_eq!(outcome.attempt_count(), 2);
    assert_eq!(create_client(SimulatedTransport::new(respond_honestly), Some(&path)).get_floor(), outcome.version());
}

#[tokio::test(start_paused = true)]
async fn result_is_withheld_if_the_floor_cannot_be_stored() {
    let directory = tempfile::tempdir().unwrap();
    let client = create_client(SimulatedTransport::new(respond_honestly), Some(&directory.path().join("floor.toml")));
    fs::create_dir(directory.path().join("floor.toml.tmp")).unwrap();
    assert!(matches!(client.get("key-1").await.unwrap_err().reason, RefusalReason::FloorStorage(_)));
}

#[tokio::test(start_paused = true)]
async fn logs_and_debug_output_are_identical_for_different_keys() {
    let directory = tempfile::tempdir().unwrap();
    let mut outputs = Vec::new();
    for key in ["key-1", "an absent key"] {
        let log_path = directory.path().join("log");
        let subscriber = tracing_subscriber::fmt().with_max_level(tracing::Level::TRACE).without_time();
        let _guard =
            tracing::subscriber::set_default(subscriber.with_writer(File::create(&log_path).unwrap()).finish());
        let transport = SimulatedTransport::new(|request| match request.operator.get() {
            1 if request.is_query() => Response::CONNECTION_REFUSED,
            _ => respond_honestly(request),
        });
        let result = create_client(transport, None).get(key).await;
        outputs.push(format!("{result:?} {}", fs::read_to_string(log_path).unwrap()));
    }
    assert!(outputs[0].contains("request failed"));
    assert_eq!(outputs[0], outputs[1]);
}
