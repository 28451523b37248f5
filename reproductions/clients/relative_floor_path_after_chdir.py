"""A Rust client's version goes backwards across a restart if the process changes its directory (B4, C11, O6).

The program calls `Client::from_config_file("client.toml")`, changes its working directory as a daemon does, and
fetches a record. Between two runs, operators 1 and 2 crash, while 6 and 7 lag by one version.

Cause: tpir_files::load_config (crates/core/files/src/config.rs) leaves `floor_file` relative when the configuration's
path is, and FloorFile (crates/client/client/src/native/floor_file.rs) resolves it again at every update. The floor is
read beside client.toml but raised in the new directory, where a missing file counts as 0. The bindings make the path
absolute for this reason; the crate does not.

The control passes an absolute path. The first run compiles the client; set CARGO_TARGET_DIR to keep the result.
"""

import signal
import subprocess
import tempfile
import time

from client_test_support import IS_CONTROL, build_rust_program, run_main, start_cluster

PROGRAM_SOURCE = r"""
use std::time::Duration;

use tpir_client::Client;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let client = Client::from_config_file(&arguments[1])?;
    std::env::set_current_dir(&arguments[2])?;
    match tokio::time::timeout(Duration::from_secs(5), client.get("guide")).await {
        Ok(Ok(outcome)) => println!("{}", outcome.version()),
        _ => println!("delayed or refused"),
    }
    Ok(())
}
"""


def run_reader(program_path, cluster):
    with tempfile.TemporaryDirectory() as working_directory:
        command = [program_path, cluster.client_config if IS_CONTROL else "client.toml", working_directory]
        return subprocess.run(
            command, cwd=cluster.directory, stdout=subprocess.PIPE, text=True, check=True, timeout=30
        ).stdout.strip()


def check_behavior():
    with tempfile.TemporaryDirectory() as directory:
        program_path = build_rust_program("chdir-reader", PROGRAM_SOURCE, directory)
        with start_cluster("--synthetic", "2000x256") as cluster:
            cluster.put_record("guide", "old")
            time.sleep(1)
            for operator_id in (6, 7):
                cluster.send_signal(f"mirror-{operator_id}", signal.SIGSTOP)
            new_version = cluster.put_record("guide", "new")
            # Operators 6 and 7 then report a stalled feed, so readers choose the new version.
            time.sleep(4)
            first_output = run_reader(program_path, cluster)
            if first_output != str(new_version):
                raise RuntimeError(f"the first run returned {first_output}, expected version {new_version}")
            for operator_id in (1, 2):
                cluster.send_signal(f"scan-{operator_id}-r0-s0", signal.SIGKILL)
            second_output = run_reader(program_path, cluster)
    return second_output.isdigit() and int(
        second_output
    ) < new_version, f"first run: {first_output}, second run: {second_output}"


run_main(check_behavior)
