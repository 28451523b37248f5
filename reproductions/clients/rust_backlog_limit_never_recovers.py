"""Promises B5, C13 and L2 (a client runs 1,024 lookups at once, with others waiting).

A lookup that is 500 ms old before its first query joins the backlog, which queries 128 at a time. The wait for one of the
1,024 permits counts towards that age. Once a queue has formed, every lookup therefore joins the backlog, and the client's
throughput is 128 lookups for each round trip. If more arrive, the queue never drains.

One Rust client starts 600 lookups a second on links with a round trip of 500 ms. The links pause once, for 5 s. The verdict
counts the lookups that start at least 30 s after the pause has ended. The control has no pause.
"""

import json
import re
import signal
import statistics
import subprocess
import time

from client_test_support import BASE_PORT, IS_CONTROL, build_rust_program, run_main, start_cluster

ROUND_TRIP_MS = 500
LOOKUPS_PER_SECOND = 600
DURATION_SECONDS = 80
PAUSE_START_SECONDS = 8
PAUSE_SECONDS = 5
RECOVERY_SECONDS = 30

DELAY_PROXY_SOURCE = """
import { connect, createServer } from "node:net";
const [replacements, delayMs] = process.argv.slice(1).map((argument) => JSON.parse(argument));
const getPort = (address) => Number(address.split(":")[1]);
for (const [endpoint, proxyEndpoint] of Object.entries(replacements)) {
  const server = createServer({ noDelay: true }, (client) => {
    const upstream = connect({ host: "127.0.0.1", port: getPort(endpoint), noDelay: true });
    client.pipe(upstream).on("data", (bytes) => setTimeout(() => client.write(bytes), delayMs));
    for (const socket of [client, upstream])
      socket.on("error", () => {}).on("close", () => (client.destroy(), upstream.destroy()));
  });
  await new Promise((resolve) => server.listen(getPort(proxyEndpoint), "127.0.0.1", resolve));
}
console.log("ready");
"""

SOURCE = """
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let [lookups_per_second, duration_seconds] = [2, 3].map(|index| arguments[index].parse::<u32>().unwrap());
    let client = tpir_client::Client::from_config_file(&arguments[1]).unwrap();
    futures::future::join_all((0..32).map(|_| client.get("key-0"))).await;
    println!("ready");
    let (load_started_at, mut tasks) = (Instant::now(), Vec::new());
    for index in 0..lookups_per_second * duration_seconds {
        sleep_until(load_started_at + Duration::from_secs(index.into()) / lookups_per_second).await;
        let client = client.clone();
        tasks.push(tokio::spawn(async move {
            let started_at = Instant::now();
            let result = client.get(format!("key-{}", index % 100)).await;
            let status = result.map_or_else(|refusal| refusal.reason.get_code(), |_| "ok");
            format!("[{}, {status:?}, {}]", index / lookups_per_second, started_at.elapsed().as_millis())
        }));
    }
    let lines = futures::future::try_join_all(tasks).await.unwrap();
    println!("{}", lines.join("\\n"));
}
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--synthetic", "100x100", advertises_endpoints=False) as cluster:
        program = build_rust_program("steady-load", SOURCE, cluster.directory.parent)
        replacements = {
            cluster.get_endpoints(operator_id)[0]: f"127.0.0.1:{BASE_PORT + 80 + operator_id}"
            for operator_id in range(1, 8)
        }
        # Without a floor file, the disk cannot be the limit.
        config_path = cluster.write_client_config("gateway", replacements)
        config_path.write_text(re.sub(r"floor_file = .*\n", "", config_path.read_text()))
        proxy_command = ["node", "--input-type=module", "--eval", DELAY_PROXY_SOURCE, json.dumps(replacements)]
        with subprocess.Popen([*proxy_command, str(ROUND_TRIP_MS)], stdout=subprocess.PIPE, text=True) as proxy:
            try:
                if not proxy.stdout or proxy.stdout.readline() != "ready\n":
                    raise RuntimeError("the proxy did not start")
                command = [program, config_path, str(LOOKUPS_PER_SECOND), str(DURATION_SECONDS)]
                with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as reader:
                    if not reader.stdout or reader.stdout.readline() != "ready\n":
                        raise RuntimeError("the reader did not start")
                    if not IS_CONTROL:
                        time.sleep(PAUSE_START_SECONDS)
                        proxy.send_signal(signal.SIGSTOP)
                        time.sleep(PAUSE_SECONDS)
                        proxy.send_signal(signal.SIGCONT)
                    lookups = [json.loads(line) for line in reader.stdout]
            finally:
                proxy.kill()
    for start_second in range(0, DURATION_SECONDS, 5):
        print(f"from {start_second} s: {summarize_lookups(lookups, start_second, start_second + 5)[1]}")
    recovery_second = PAUSE_START_SECONDS + PAUSE_SECONDS + RECOVERY_SECONDS
    has_bug, summary = summarize_lookups(lookups, recovery_second, DURATION_SECONDS)
    return has_bug, f"lookups that started after second {recovery_second}, with seven healthy operators: {summary}"


def summarize_lookups(lookups: list[list], start_second: int, end_second: int) -> tuple[bool, str]:
    statuses = [status for second, status, _ in lookups if start_second <= second < end_second]
    median_ms = statistics.median(latency for second, _, latency in lookups if start_second <= second < end_second)
    counts = {status: statuses.count(status) for status in sorted(set(statuses))}
    return "timed_out" in counts or median_ms > 10 * ROUND_TRIP_MS, f"{counts}, median {median_ms:.0f} ms"


run_main(check_behavior)
