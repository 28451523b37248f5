"""Promises L2 ("A process may `fork`"), B1 and C1: a passive observer of the reader's link learns nothing of the key.

A Rust process makes one lookup and forks two workers, which each make one with the inherited client and runtime. Both
encrypt their shares with the same TLS keys and sequence numbers. The XOR of the ten ciphertexts, which needs no key, is
the XOR of the two row selectors. The script computes it from the recorded bytes for several pairs of keys. In the
control, each worker creates its own runtime and client.
"""

import asyncio
import functools
import operator
import subprocess
import threading
import time

from client_test_support import BASE_PORT, IS_CONTROL, Cluster, run_main, start_cluster
from rust_program import build_rust_program

SOURCE = """
use std::time::Duration;
use tpir_client::Client;

fn create_client(config_path: &str) -> (tokio::runtime::Runtime, Client) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client = Client::from_config_file(config_path).unwrap();
    (runtime, client)
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let (runtime, client) = create_client(&arguments[1]);
    runtime.block_on(async { (client.fetch_row("key-0", 0).await.unwrap(), client.wait_until_idle().await) });
    println!("ready");
    for key in std::io::stdin().lines().map(Result::unwrap) {
        let child_pid = unsafe { libc::fork() };
        if child_pid == 0 {
            let (runtime, client) = if arguments[2] == "inherit" { (runtime, client) } else { create_client(&arguments[1]) };
            _ = runtime.block_on(async { tokio::time::timeout(Duration::from_millis(400), client.get(key)).await });
            unsafe { libc::_exit(0) };
        }
        unsafe { libc::waitpid(child_pid, std::ptr::null_mut(), 0) };
        println!("done");
    }
}
"""
RECORD_HEADER_BYTES = 5
AUTHENTICATION_TAG_BYTES = 16
# The HTTP/2 frames and the fields of a query that precede its share are shorter than this.
MAX_PREFIX_BYTES = 120
MIN_QUERY_BYTES = 250
KEY_PAIRS = [
    ("key-1", "key-2"),
    ("key-1", "key-2"),
    ("key-1", "key-3"),
    ("key-1", "key-4"),
    ("key-1", "key-5"),
    ("key-1", "key-1"),
]


class RecordingProxy:
    """Forwards every byte unchanged, and records what clients send to each operator."""

    def __init__(self, cluster: Cluster) -> None:
        self.replacements: dict[str, str] = {}
        self._uploads: dict[int, bytes] = {}
        self._tasks: list[asyncio.Future[tuple[None, None]]] = []
        loop = asyncio.new_event_loop()
        for operator_id in range(1, 8):
            endpoint, port = cluster.get_endpoints(operator_id)[0], BASE_PORT + 80 + operator_id
            self.replacements[endpoint] = f"127.0.0.1:{port}"
            loop.run_until_complete(
                asyncio.start_server(functools.partial(self._serve, operator_id, endpoint), "127.0.0.1", port)
            )
        threading.Thread(target=loop.run_forever, daemon=True).start()

    def take_uploads(self) -> dict[int, bytes]:
        uploads, self._uploads = self._uploads, {}
        return uploads

    async def _serve(
        self, operator_id: int, endpoint: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        host, port = endpoint.split(":")
        server_reader, server_writer = await asyncio.open_connection(host, int(port))
        self._tasks.append(
            asyncio.gather(self._copy(reader, server_writer, operator_id), self._copy(server_reader, writer, None))
        )

    async def _copy(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, operator_id: int | None) -> None:
        try:
            while data := await reader.read(1 << 16):
                if operator_id is not None:
                    self._uploads[operator_id] = self._uploads.get(operator_id, b"") + data
                writer.write(data)
        except OSError:
            pass
        writer.close()


def find_query_ciphertext(upload: bytes) -> bytes | None:
    """Returns the first encrypted TLS record that is long enough for a query, without its header and tag."""
    while len(upload) >= RECORD_HEADER_BYTES:
        end = RECORD_HEADER_BYTES + int.from_bytes(upload[3:5], "big")
        if upload[0] == 23 and end >= MIN_QUERY_BYTES:
            return upload[RECORD_HEADER_BYTES : end - AUTHENTICATION_TAG_BYTES]
        upload = upload[end:]
    return None


def check_behavior() -> tuple[bool, str]:
    leak_count = 0
    with start_cluster("--synthetic", "60000x1024", advertises_endpoints=False) as cluster:
        program = build_rust_program("fork-workers", SOURCE, cluster.directory.parent / "build")
        proxy = RecordingProxy(cluster)
        config_path = cluster.write_client_config("observed", proxy.replacements)
        for keys in KEY_PAIRS:
            command = [str(program), str(config_path), "create" if IS_CONTROL else "inherit"]
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
                assert process.stdin and process.stdout and process.stdout.readline() == "ready\n"
                time.sleep(0.1)
                ciphertexts: list[bytes] = []
                for key in keys:
                    proxy.take_uploads()
                    print(key, file=process.stdin, flush=True)
                    process.stdout.readline()
                    ciphertexts += filter(None, map(find_query_ciphertext, proxy.take_uploads().values()))
            if len(ciphertexts) != 10:
                print(f"{keys}: recorded {len(ciphertexts)} queries, expected 10")
                continue
            length = min(map(len, ciphertexts))
            combined = functools.reduce(operator.xor, (int.from_bytes(text[:length], "little") for text in ciphertexts))
            bit_indexes = [index for index in range(8 * MAX_PREFIX_BYTES, 8 * length) if combined >> index & 1]
            is_sparse = len(bit_indexes) <= 6
            print(
                f"{keys}: {len(bit_indexes)} of {8 * (length - MAX_PREFIX_BYTES)} bits are set",
                bit_indexes if is_sparse else "",
            )
            leak_count += is_sparse
    return (
        leak_count > 0,
        f"the ciphertexts cancel to the row selectors for {leak_count} of {len(KEY_PAIRS)} pairs of keys",
    )


run_main(check_behavior)
