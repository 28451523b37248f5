"""Promises B5, C13 and L2 (a client runs 1,024 lookups at once, with others waiting).

One Rust client starts 4,000 lookups a second for 5 s, at 8 edits a second. That is more than it completes on three cores
that it shares with the cluster, so they should wait their turn. Verified results hold no permit, and queue for the floor file
without a limit. Most are refused as `floor_storage` or `timed_out`. Faster cores may need a higher LOOKUPS_PER_SECOND.

The control has no floor_file.
"""

import collections
import re
import subprocess
import time

from client_test_support import IS_CONTROL, build_rust_program, generate_edits, run_main, start_cluster

LOOKUPS_PER_SECOND = 4000

SOURCE = """
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

const DURATION_SECONDS: u32 = 5;

#[tokio::main(worker_threads = 2)]
async fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let lookups_per_second: u32 = arguments[2].parse().unwrap();
    let client = tpir_client::Client::from_config_file(&arguments[1]).unwrap();
    let (started_at, mut tasks) = (Instant::now(), Vec::new());
    for index in 0..lookups_per_second * DURATION_SECONDS {
        sleep_until(started_at + Duration::from_secs(index.into()) / lookups_per_second).await;
        let client = client.clone();
        tasks.push(tokio::spawn(async move {
            client.get("key-1").await.map_or_else(|refusal| refusal.reason.get_code(), |_| "ok")
        }));
    }
    println!("{}", futures::future::try_join_all(tasks).await.unwrap().join(" "));
}
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--synthetic", "100x100") as cluster:
        program = build_rust_program("lookup-burst", SOURCE, cluster.directory.parent)
        config_path = cluster.write_client_config("gateway")
        if IS_CONTROL:
            config_path.write_text(re.sub(r"floor_file = .*\n", "", config_path.read_text()))
        command = [str(program), str(config_path), str(LOOKUPS_PER_SECOND)]
        with generate_edits(cluster, 8):
            started_at = time.monotonic()
            output = subprocess.run(command, capture_output=True, text=True, check=True, timeout=120).stdout
            elapsed_seconds = time.monotonic() - started_at
    counts = collections.Counter(output.split())
    return counts["floor_storage"] + counts["timed_out"] > 0, f"{dict(counts)} after {elapsed_seconds:.0f} s"


run_main(check_behavior)
