"""Promises L2 and B5, and the changelog: "A clone works on any runtime", and a process may `fork`.

All clones share one fair mutex for the floor file. Its waiters are tasks of the runtime that started them, and its holder is
a thread of the process that started it.

- `runtime`: a thread with a current-thread runtime takes the first of 16 lookups, drops the others, and becomes idle. Their
  storage tasks stay in the queue, and every lookup on another runtime is refused as `floor_storage`.
- `fork`: the process forks while other tasks look up records. A child that inherits the locked mutex is refused for good.

The control lets all lookups finish first.
"""

import subprocess
import sys

from client_test_support import IS_CONTROL, build_rust_program, generate_edits, run_main, start_cluster

SOURCE = """
use std::time::Duration;
use tpir_client::Client;

unsafe extern "C" {
    fn fork() -> i32;
    fn wait(status: *mut i32) -> i32;
    fn alarm(seconds: u32) -> u32;
    fn _exit(status: i32) -> !;
}

fn create_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

fn print_outcomes(client: Client) {
    let runtime = create_runtime();
    let outcomes = [(); 2].map(|()| {
        runtime.block_on(client.fetch_row("key-1", 0)).map_or_else(|refusal| refusal.reason.get_code(), |_| "ok")
    });
    println!("{}", outcomes.join(","));
}

fn use_second_runtime(client: Client, is_control: bool) {
    let runtime = create_runtime();
    let lookups = (0..16).map(|index| Box::pin(client.get(format!("key-{index}"))));
    runtime.block_on(async {
        let (_, _, remaining_lookups) = futures::future::select_all(lookups).await;
        if is_control {
            futures::future::join_all(remaining_lookups).await;
        }
    });
    std::thread::spawn(move || print_outcomes(client)).join().unwrap();
}

fn fork_children(client: Client, is_control: bool) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for _ in 0..16 {
        let client = client.clone();
        runtime.spawn(async move {
            for _ in 0..if is_control { 10 } else { 300 } {
                _ = client.get("key-0").await;
            }
        });
    }
    std::thread::sleep(Duration::from_secs(3));
    for _ in 0..60 {
        std::thread::sleep(Duration::from_millis(53));
        if unsafe { fork() } == 0 {
            unsafe { alarm(70) };
            print_outcomes(client);
            unsafe { _exit(0) };
        }
    }
    while unsafe { wait(std::ptr::null_mut()) } > 0 {}
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let run_case = if arguments[2] == "fork" { fork_children } else { use_second_runtime };
    run_case(Client::from_config_file(&arguments[1]).unwrap(), arguments[3] == "True");
}
"""


def check_behavior() -> tuple[bool, str]:
    case_name, reader_count = ("fork", 60) if "fork" in sys.argv[1:] else ("runtime", 1)
    with start_cluster("--synthetic", "100x100") as cluster:
        program = build_rust_program("floor-queue", SOURCE, cluster.directory.parent)
        command = [str(program), str(cluster.client_config), case_name, str(IS_CONTROL)]
        with generate_edits(cluster, 5, max_duration_seconds=10):
            lines = subprocess.run(command, capture_output=True, text=True, check=True, timeout=150).stdout.split()
    counts = {line: lines.count(line) for line in sorted(set(lines))} | {"no result": reader_count - len(lines)}
    return counts.get("ok,ok") != reader_count, f"{case_name}: outcomes of two lookups of each reader: {counts}"


run_main(check_behavior)
