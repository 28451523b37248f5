"""A Rust client deadlocks for 30 s and refuses with `floor_storage` when its lookups run in `buffered` (L2, B5, C13).

The application reads `stream::iter(keys).map(|key| client.get(key)).buffered(16)` and makes one more lookup in the
loop's body. All seven operators and the disk are healthy. Each link has 10 Mbit/s, so answers arrive in turn.

Cause: FloorFile::raise_version (crates/client/client/src/native/floor_file.rs) queues every lookup on a first-in,
first-out tokio Mutex inside the caller's future. The mutex is handed to a future that the stream is not polling while
the loop's body runs, so every other lookup of the client and its clones waits until UPDATE_TIMEOUT.

The control spawns each lookup as a task. The first run compiles the client; set CARGO_TARGET_DIR to keep the result.
"""

import subprocess
import tempfile

from client_test_support import IS_CONTROL, TcpProxy, build_rust_program, run_main, start_cluster

PROGRAM_SOURCE = r"""
use std::time::Instant;

use futures::{FutureExt, StreamExt, stream};
use tpir_client::Client;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let (client, spawns_tasks) = (Client::from_config_file(&arguments[1])?, arguments[2] == "spawn");
    let start_lookup = |index| {
        let client = client.clone();
        let lookup = async move { client.get(format!("key-{index}")).await };
        if spawns_tasks { tokio::spawn(lookup).map(Result::unwrap).boxed() } else { lookup.boxed() }
    };
    let mut outcomes = stream::iter(0..500).map(start_lookup).buffered(16).enumerate();
    while let Some((index, _)) = outcomes.next().await {
        let started_at = Instant::now();
        match client.get("key-1999").await {
            Err(refusal) if refusal.reason.get_code() != "decoding_timed_out" => {
                println!("lookup {index} refused after {:.1?}: {}: {refusal}", started_at.elapsed(), refusal.reason.get_code());
                return Ok(());
            }
            _ => {}
        }
    }
    println!("500 lookups succeeded");
    Ok(())
}
"""


def check_behavior():
    with tempfile.TemporaryDirectory() as directory:
        program_path = build_rust_program("buffered-reader", PROGRAM_SOURCE, directory)
        with start_cluster("--synthetic", "20000x1024", advertises_endpoints=False) as cluster:
            proxy = TcpProxy(cluster, one_way_delay_seconds=0.005, bytes_per_second=1_250_000)
            command = [
                program_path,
                cluster.write_client_config("reader", proxy.replacements),
                "spawn" if IS_CONTROL else "inline",
            ]
            output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=150).stdout.strip()
    return "refused" in output, output


run_main(check_behavior)
