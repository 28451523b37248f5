"""Promises B5, C13 and L2 (a client runs 1,024 lookups at once, with others waiting).

A lookup that is overtaken again waits for a driver permit while it holds one of the 16 backlog permits. The lookups that hold
the 1,024 driver permits wait for a backlog permit. The client then returns nothing until they time out.

One Rust client starts LOOKUP_COUNT lookups together at a 200 ms round trip. Another starts 20 a second with the same floor file,
at 8 edits a second. Both stop after CONTENTION_SECONDS. The control gives each its own floor file.
"""

import json
import os
import subprocess
import time

from fixture.cluster import Cluster, run_scenario
from fixture.edit_api import generate_edits
from fixture.network_faults import delay_readers, hide_endpoints
from fixture.programs import build_rust_program
from fixture.scenario import IS_CONTROL, Verdict

LOOKUP_COUNT = int(os.environ.get("LOOKUP_COUNT", "5000"))
ROUND_TRIP_MS = int(os.environ.get("ROUND_TRIP_MS", "200"))
CONTENTION_SECONDS = 10
MAX_GAP_MS = 10_000

SOURCE = """
use tokio::time::Instant;

#[tokio::main]
async fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let [lookup_count, lookups_per_second] = [2, 3].map(|index| arguments[index].parse::<u32>().unwrap());
    let client = tpir_client::Client::from_config_file(&arguments[1]).unwrap();
    futures::future::join_all((0..32).map(|_| client.get("key-0"))).await;
    println!("ready");
    let (load_started_at, mut tasks) = (Instant::now(), Vec::new());
    for index in 0..lookup_count {
        if lookups_per_second > 0 {
            let delay = std::time::Duration::from_secs(index.into()) / lookups_per_second;
            tokio::time::sleep_until(load_started_at + delay).await;
        }
        let client = client.clone();
        tasks.push(tokio::spawn(async move {
            let started_at = Instant::now();
            let result = client.get(format!("key-{}", index % 100)).await;
            let version = result.as_ref().map_or(0, |outcome| outcome.version());
            let status = result.map_or_else(|refusal| refusal.reason.get_code(), |_| "ok");
            let (end_ms, latency_ms) = (load_started_at.elapsed().as_millis(), started_at.elapsed().as_millis());
            format!("[{end_ms}, {status:?}, {latency_ms}, {version}]")
        }));
    }
    println!("{}", futures::future::try_join_all(tasks).await.unwrap().join("\\n"));
}
"""


def check_behavior(cluster: Cluster) -> Verdict:
    cluster.create_local("--synthetic", "100x100")
    hide_endpoints(cluster)
    cluster.start_and_wait()
    program = os.environ.get("READER_PROGRAM") or build_rust_program(
        "burst", SOURCE, cluster.root_directory / "program"
    )
    replacements = delay_readers(cluster, ROUND_TRIP_MS / 1000) if ROUND_TRIP_MS else {}
    config_path = cluster.write_client_config("gateway", replacements=replacements)
    other_config_path = cluster.write_client_config("other", replacements=replacements) if IS_CONTROL else config_path
    command = [program, config_path, str(LOOKUP_COUNT), "0"]
    other_command = [program, other_config_path, str(20 * (CONTENTION_SECONDS + 60)), "20"]
    with subprocess.Popen(other_command, stdout=subprocess.PIPE, text=True) as other_reader:
        assert other_reader.stdout
        other_reader.stdout.readline()
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as reader:
            assert reader.stdout
            reader.stdout.readline()
            with generate_edits(cluster, 8) as versions:
                time.sleep(CONTENTION_SECONDS)
                other_reader.kill()
            lookups = [json.loads(line) for line in reader.stdout]
    statuses, end_times = [lookup[1] for lookup in lookups], sorted(lookup[0] for lookup in lookups)
    counts = {status: statuses.count(status) for status in sorted(set(statuses))}
    quiet_times = [1000 * CONTENTION_SECONDS, *(max(end_ms, 1000 * CONTENTION_SECONDS) for end_ms in end_times)]
    gap_ms = max(later - earlier for earlier, later in zip(quiet_times, quiet_times[1:], strict=False))
    summary = f"{counts} in {end_times[-1]} ms, {len(versions)} edits; no result for {gap_ms} ms after the contention"
    return gap_ms > MAX_GAP_MS or "timed_out" in counts, summary


run_scenario(check_behavior, Cluster())
