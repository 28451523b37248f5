//! A server with one scan thread and one I/O thread. It accepts whole queries, and parts from its shard group.

use std::net::TcpStream;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::routing::post;
use bytes::Bytes;
use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;
use tpir_kernel::Scratch;
use tpir_server_runtime::{Node, NodeConfig};
use tpir_transport::HttpClient;

use crate::layout::{Region, Shard};

pub const QUERY_PATH: &str = "/query";
const PART_PATH: &str = "/part";

type Request = (Bytes, oneshot::Sender<Bytes>);

/// One shard of a server's group. `client` is `None` for the server's own shard.
pub struct Member {
    pub region: Region,
    pub client: Option<HttpClient>,
}

struct Dispatcher {
    requests: mpsc::Sender<Request>,
    members: Vec<Member>,
}

pub struct Server {
    runtime: Runtime,
    scan_cpu_ns: Arc<AtomicU64>,
}

impl Server {
    pub fn start(config: NodeConfig, shard: Arc<Shard>, members: Vec<Member>) -> Self {
        let (requests, receiver) = mpsc::channel();
        let scan_cpu_ns = Arc::new(AtomicU64::new(0));
        let counter = scan_cpu_ns.clone();
        std::thread::spawn(move || run_circular_scan(&shard, &receiver, &counter));
        let router = Router::new()
            .route(QUERY_PATH, post(compute_answer))
            .route(PART_PATH, post(compute_part))
            .with_state(Arc::new(Dispatcher { requests, members }));
        let (runtime, address) = (create_runtime(1), config.listen);
        runtime.spawn(async move { Node::start("scan", &config).await.unwrap().serve(router).await.unwrap() });
        tpir_fixtures::wait_until("the server listens", || TcpStream::connect(address).is_ok());
        Self { runtime, scan_cpu_ns }
    }

    pub fn read_scan_cpu_time(&self) -> Duration {
        Duration::from_nanos(self.scan_cpu_ns.load(Relaxed))
    }

    pub fn read_io_cpu_time(&self) -> Duration {
        self.runtime.block_on(self.runtime.spawn(async { read_thread_cpu_time() })).unwrap()
    }
}

pub fn create_runtime(thread_count: usize) -> Runtime {
    Builder::new_multi_thread().worker_threads(thread_count).enable_all().build().unwrap()
}

pub fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

async fn compute_answer(State(dispatcher): State<Arc<Dispatcher>>, share: Bytes) -> Vec<u8> {
    let parts = join_all(dispatcher.members.iter().map(|member| request_part(&dispatcher, member, &share))).await;
    let mut answer = vec![0; dispatcher.members.last().unwrap().region.get_answer_range().end];
    for (member, part) in dispatcher.members.iter().zip(parts) {
        for (target, source) in answer[member.region.get_answer_range()].iter_mut().zip(&part[..]) {
            *target ^= source;
        }
    }
    answer
}

async fn request_part(dispatcher: &Arc<Dispatcher>, member: &Member, share: &Bytes) -> Bytes {
    let share = share.slice(member.region.get_share_range());
    match &member.client {
        Some(client) => client.post(PART_PATH, share, member.region.get_answer_range().len()).await.unwrap(),
        None => compute_part(State(dispatcher.clone()), share).await,
    }
}

async fn compute_part(State(dispatcher): State<Arc<Dispatcher>>, share: Bytes) -> Bytes {
    let (reply, receiver) = oneshot::channel();
    dispatcher.requests.send((share, reply)).unwrap();
    receiver.await.unwrap()
}

struct ActiveQuery {
    share: Bytes,
    answer: Vec<u8>,
    first_tile_index: usize,
    reply: oneshot::Sender<Bytes>,
}

fn run_circular_scan(shard: &Shard, requests: &mpsc::Receiver<Request>, cpu_ns: &AtomicU64) {
    let (mut queries, mut scratch, mut tile_index) = (Vec::new(), Scratch::default(), 0);
    let create_query = |(share, reply): Request, first_tile_index| {
        let answer = vec![0; shard.region.get_answer_range().len()];
        ActiveQuery { share, answer, first_tile_index, reply }
    };
    for first_request in requests {
        queries.push(create_query(first_request, tile_index));
        while !queries.is_empty() {
            queries.extend(requests.try_iter().map(|request| create_query(request, tile_index)));
            let batch = queries.iter_mut().map(|query| (&query.share[..], &mut query.answer));
            shard.tiles[tile_index].scan_queries(batch, &mut scratch);
            cpu_ns.store(read_thread_cpu_time().as_nanos() as u64, Relaxed);
            tile_index = (tile_index + 1) % shard.tiles.len();
            for query in queries.extract_if(.., |query| query.first_tile_index == tile_index) {
                query.reply.send(query.answer.into()).unwrap();
            }
        }
    }
}
