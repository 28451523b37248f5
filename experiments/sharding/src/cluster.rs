//! One operator's servers, connected by TLS over loopback, and an open-loop load generator.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::runtime::Runtime;
use tpir_fixtures::deployment::TestDeployment;
use tpir_server_runtime::NodeConfig;
use tpir_transport::{HttpClient, Traffic};

use crate::layout::Shard;
use crate::server::{Member, QUERY_PATH, Server, create_runtime};

const OPERATOR_INDEX: usize = 1;
const GENERATOR_THREAD_COUNT: usize = 2;

#[derive(Clone)]
pub struct Query {
    pub share: Bytes,
    pub expected_answer: Bytes,
}

/// Totals over all servers since they started.
pub struct Usage {
    pub scan_cpu_time: Duration,
    pub io_cpu_time: Duration,
    pub internal_bytes: u64,
}

pub struct Cluster {
    generator: Runtime,
    clients: Vec<HttpClient>,
    servers: Vec<Server>,
    internal_traffic: Arc<Traffic>,
}

impl Cluster {
    /// The replicas of a shard read the same memory.
    pub fn start(shards: &[Arc<Shard>], server_count: usize) -> Self {
        assert!(server_count.is_multiple_of(shards.len()), "server_count must be a multiple of the shard count");
        let deployment = TestDeployment::generate();
        let tls = deployment.create_tls_config(OPERATOR_INDEX, Some(OPERATOR_INDEX));
        let template = NodeConfig { metrics_listen: None, ..deployment.create_node_config(OPERATOR_INDEX) };
        let create_config =
            |index| NodeConfig { listen: deployment.ports.get_address(index as u16), ..template.clone() };
        let configs: Vec<_> = (0..server_count).map(create_config).collect();
        let internal_traffic = Arc::<Traffic>::default();
        let mut servers = Vec::new();
        for group in configs.chunks(shards.len()) {
            for (config, shard) in group.iter().zip(shards) {
                let members = group.iter().zip(shards).map(|(peer, peer_shard)| Member {
                    region: peer_shard.region.clone(),
                    client: (peer.listen != config.listen)
                        .then(|| HttpClient::with_traffic(peer.listen.to_string(), &tls, internal_traffic.clone())),
                });
                servers.push(Server::start(config.clone(), shard.clone(), members.collect()));
            }
        }
        let clients = configs.iter().map(|config| HttpClient::new(config.listen.to_string(), &tls)).collect();
        Self { generator: create_runtime(GENERATOR_THREAD_COUNT), clients, servers, internal_traffic }
    }

    /// Sends `query` to every server, which opens every connection.
    pub fn open_connections(&self, query: &Query) {
        let Query { share, expected_answer } = query;
        let replies = self.clients.iter().map(|client| client.post(QUERY_PATH, share.clone(), expected_answer.len()));
        self.generator.block_on(futures::future::try_join_all(replies)).unwrap();
    }

    /// Sends Poisson arrivals to random servers and checks every answer. Returns the latencies from the scheduled
    /// starts, in arrival order.
    pub fn run_load(&self, queries: &[Query], rate: f64, duration: Duration) -> Vec<Duration> {
        let started_at = Instant::now();
        let (mut scheduled_at, mut tasks) = (started_at, Vec::new());
        while scheduled_at < started_at + duration {
            std::thread::sleep(scheduled_at.saturating_duration_since(Instant::now()));
            let Query { share, expected_answer } = queries[rand::random_range(0..queries.len())].clone();
            let client = self.clients[rand::random_range(0..self.clients.len())].clone();
            tasks.push(self.generator.spawn(async move {
                let answer = client.post(QUERY_PATH, share, expected_answer.len()).await.unwrap();
                assert!(answer == expected_answer, "the answer differs from that of the unsharded matrix");
                scheduled_at.elapsed()
            }));
            scheduled_at += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
        }
        self.generator.block_on(futures::future::try_join_all(tasks)).unwrap()
    }

    pub fn read_usage(&self) -> Usage {
        Usage {
            scan_cpu_time: self.servers.iter().map(Server::read_scan_cpu_time).sum(),
            io_cpu_time: self.servers.iter().map(Server::read_io_cpu_time).sum(),
            internal_bytes: self.internal_traffic.sent.load(Relaxed) + self.internal_traffic.received.load(Relaxed),
        }
    }
}
