"""Promises L2 (clones share the connections; a process may `fork`), B5 and C13.

A client's connections run on the tokio runtime of the lookup that opened them. While that runtime is not running, every
lookup of a clone on another runtime times out, and the client never reconnects. One case is a thread with its own
current-thread runtime, and the other a forked child with a new runtime. The control drops the first runtime beforehand.
"""

import subprocess

from client_test_support import IS_CONTROL, run_main, start_cluster
from rust_program import build_rust_program

SOURCE = """
use tpir_client::Client;

fn create_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

fn print_outcomes(label: &str, client: Client) {
    let runtime = create_runtime();
    for _ in 0..3 {
        let result = runtime.block_on(client.fetch_row("key-1", 0));
        println!("{label}: {}", result.map_or_else(|refusal| refusal.reason.get_code(), |_| "verified"));
    }
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let client = Client::from_config_file(&arguments[1]).unwrap();
    let runtime = create_runtime();
    runtime.block_on(async { (client.fetch_row("key-0", 0).await.unwrap(), client.wait_until_idle().await) });
    let _retained_runtime = (arguments[2] == "keep").then_some(runtime);
    let child_pid = unsafe { libc::fork() };
    if child_pid == 0 {
        print_outcomes("forked child", client);
        unsafe { libc::_exit(0) };
    }
    let clone = client.clone();
    std::thread::spawn(move || print_outcomes("second thread", clone)).join().unwrap();
    unsafe { libc::waitpid(child_pid, std::ptr::null_mut(), 0) };
}
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--synthetic", "100x100") as cluster:
        program = build_rust_program("second-runtime", SOURCE, cluster.directory.parent / "build")
        command = [str(program), str(cluster.client_config), "drop" if IS_CONTROL else "keep"]
        lines = subprocess.run(command, capture_output=True, text=True, check=True, timeout=150).stdout.splitlines()
    return sum(line.endswith("verified") for line in lines) != 6, f"with seven healthy operators: {sorted(lines)}"


run_main(check_behavior)
