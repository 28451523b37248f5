//! Measures the CPU time and bytes of one request, on an open connection and on a new one. Client and server each
//! have one thread. `journal/transport.md` has the results.

#[allow(unused)]
#[path = "../tests/server/fixture.rs"]
mod fixture;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::StreamExt;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Builder;
use tpir_transport::{HttpClient, TlsClientConfig, Traffic};

use crate::fixture::{Fixture, SERVER_OPERATOR};

/// The mean of a share and an answer for 1M records of 1 KB.
const BODY_BYTES: usize = 16_500;
const CONCURRENT_REQUEST_COUNT: usize = 16;

fn main() -> anyhow::Result<()> {
    let fixture = Fixture::new();
    let server_runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    server_runtime.block_on(fixture.start_node());
    let client_runtime = Builder::new_current_thread().enable_all().build()?;
    let tls = TlsClientConfig::new(fixture.authorities[SERVER_OPERATOR].certificate_pem(), None)?;
    let body = Bytes::from(vec![1; BODY_BYTES]);

    for (label, is_cold, request_count) in [("warm", false, 100_000), ("cold", true, 5000)] {
        let traffic = Arc::new(Traffic::default());
        let create_client = || HttpClient::with_traffic(fixture.config.listen.to_string(), &tls, traffic.clone());
        let warm_client = create_client();
        let requests =
            futures::stream::iter(0..request_count).for_each_concurrent(CONCURRENT_REQUEST_COUNT, async |_| {
                let client = if is_cold { create_client() } else { warm_client.clone() };
                assert_eq!(client.post("/echo", body.clone(), BODY_BYTES).await.unwrap(), body);
            });
        let initial_times = read_cpu_microseconds();
        client_runtime.block_on(requests);
        let [client_time, server_time] =
            [0, 1].map(|i| (read_cpu_microseconds()[i] - initial_times[i]) / request_count as f64);
        let total_bytes = traffic.sent.load(Ordering::Relaxed) + traffic.received.load(Ordering::Relaxed);
        let overhead_bytes = total_bytes / request_count - 2 * BODY_BYTES as u64;
        println!("{label}: client {client_time:.1} us, server {server_time:.1} us, overhead {overhead_bytes} bytes");
    }
    Ok(())
}

/// Returns the CPU time of the calling thread and of all others.
fn read_cpu_microseconds() -> [f64; 2] {
    let times = [ClockId::ThreadCPUTime, ClockId::ProcessCPUTime].map(clock_gettime);
    let [thread_time, process_time] = times.map(|time| time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3);
    [thread_time, process_time - thread_time]
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
