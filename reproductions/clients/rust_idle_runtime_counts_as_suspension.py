"""Promises C4 (decoding takes 20 ms unless the process is suspended), L2 and the 250 ms target of C24.

A synchronous program keeps a current-thread runtime, and calls `block_on(client.get(key))` with pauses of 200 ms. The stall
monitor counts each pause as a suspension of the process, so every lookup from the third takes over 1 s instead of 25 ms.
The control pauses inside the runtime.
"""

import statistics
import subprocess

from client_test_support import IS_CONTROL, build_rust_program, run_main, start_cluster

SOURCE = """
use std::time::{Duration, Instant};

const PAUSE_DURATION: Duration = Duration::from_millis(200);

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let client = tpir_client::Client::from_config_file(&arguments[1]).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    for index in 0..12 {
        let started_at = Instant::now();
        runtime.block_on(client.get(format!("key-{index}"))).unwrap();
        println!("{}", started_at.elapsed().as_millis());
        if arguments[2] == "inside" {
            runtime.block_on(async { tokio::time::sleep(PAUSE_DURATION).await });
        } else {
            std::thread::sleep(PAUSE_DURATION);
        }
    }
}
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--synthetic", "100x100") as cluster:
        program = build_rust_program("idle-runtime", SOURCE, cluster.directory.parent)
        command = [str(program), str(cluster.client_config), "inside" if IS_CONTROL else "outside"]
        output = subprocess.run(command, capture_output=True, text=True, check=True, timeout=90).stdout
    latencies_ms = [int(line) for line in output.split()]
    return statistics.median(latencies_ms) > 250, f"latencies in ms, with seven healthy operators: {latencies_ms}"


run_main(check_behavior)
