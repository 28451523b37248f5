"""F991: a Rust client refuses lookups if the loop over their `buffer_unordered` stream makes a lookup too (B5, C13).

Edits flow, the round trip takes 40 ms, and all seven operators and the disk are healthy. The lookup in the loop's body
takes about 1.5 times as long in each iteration, until those of the stream are refused as `timed_out` or `floor_storage`.

Cause: the stream polls nothing while the body runs. Its lookups are overtaken and reserve the floor, and
Reservation::renew (crates/client/client/src/sans_io/floor.rs) keeps a reservation for half of its lookup's age without
a poll. The body's result waits for that time, which makes the stream's lookups older.

The control spawns each lookup as a task. The first run compiles the client; set CARGO_TARGET_DIR to keep the result.
"""

import subprocess

from fixture.cluster import Cluster, run_scenario
from fixture.edit_api import generate_edits
from fixture.network_faults import delay_readers, hide_endpoints
from fixture.programs import build_rust_program
from fixture.scenario import IS_CONTROL, Verdict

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
    let mut results = stream::iter(0..100).map(start_lookup).buffer_unordered(64);
    let mut latencies_ms = Vec::new();
    while let Some(result) = results.next().await {
        if let Some(refusal) = result.err().filter(|refusal| refusal.reason.get_code() != "decoding_timed_out") {
            println!("refused as {}; the body's lookups took {latencies_ms:?} ms", refusal.reason.get_code());
            return Ok(());
        }
        let started_at = Instant::now();
        _ = client.get("key-1999").await;
        latencies_ms.push(started_at.elapsed().as_millis());
    }
    println!("100 lookups ended; the body's slowest took {} ms", latencies_ms.iter().max().unwrap());
    Ok(())
}
"""


def check_behavior(cluster: Cluster) -> Verdict:
    program_path = build_rust_program("unordered-reader", PROGRAM_SOURCE, cluster.root_directory / "program")
    cluster.create_local("--synthetic", "2000x256")
    hide_endpoints(cluster)
    cluster.start_and_wait()
    config_path = cluster.write_client_config("reader", replacements=delay_readers(cluster, 0.04))
    command = [str(program_path), str(config_path), "spawn" if IS_CONTROL else "inline"]
    with generate_edits(cluster, 8):
        output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=300).stdout
    return "refused" in output, output.strip()


run_scenario(check_behavior, Cluster())
