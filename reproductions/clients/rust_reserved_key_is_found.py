"""Promises C15 (`invalid_key` unless the key is UTF-8) and B2.

`Client::get(b"\\xff")`, which is "ÿ" in Latin-1, returns the search vocabulary as a found record, and a longer key with
that first byte queries the index matrix and reports a verified absence. The control uses the byte 0xE9.
"""

import subprocess

from client_test_support import IS_CONTROL, run_main, start_cluster
from rust_program import build_rust_program

SOURCE = """
#[tokio::main]
async fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let client = tpir_client::Client::from_config_file(&arguments[1]).unwrap();
    let first_byte: u8 = arguments[2].parse().unwrap();
    for key in [vec![first_byte], vec![first_byte, b'a']] {
        match client.get(&key).await {
            Ok(outcome) => println!("{key:x?}: value length {:?}", outcome.record().map(|record| record.value.len())),
            Err(refusal) => println!("{key:x?}: {}", refusal.reason.get_code()),
        }
    }
}
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster() as cluster:
        program = build_rust_program("reserved-key", SOURCE, cluster.directory.parent / "build")
        command = [str(program), str(cluster.client_config), str(0xE9 if IS_CONTROL else 0xFF)]
        lines = subprocess.run(command, capture_output=True, text=True, check=True, timeout=90).stdout.splitlines()
    return any("value length" in line for line in lines), str(lines)


run_main(check_behavior)
