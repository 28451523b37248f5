"""F304, B5, C13: one operator's reply to a root poll occupies another operator's scan server for as long as it likes.

Scan servers now poll every mirror for root documents. Operator 7's mirror, a mock with its certificate, replies and then repeats
the reply's HEADERS frame without end. Operator 6 is down. To rule out a shortage of CPU, only one scan server gets that reply,
and it has every core but one to itself.

Cause: the poll's connection outlives the request and its 10 s timeout, and nothing limits the frames that it decodes on the
thread that also serves readers.

With --control the mock replies once, and a busy loop runs on the scan server's cores instead. Needs three cores.

F463: with --publishers, the mock replies only to the publishers, and the verdict is their CPU time.
"""

import contextlib
import os
import re
import socket
import ssl
import subprocess
import sys
import time
from pathlib import Path

from cluster_support import (
    ACK,
    END_HEADERS,
    END_STREAM,
    HEADERS,
    IS_CONTROL,
    SETTINGS,
    Cluster,
    SetupError,
    encode_frame,
    run_scenario,
    run_tpir,
    start_thread,
    wait_until,
)

SERVER_NAME = "scan-1-r0-s0"
TARGET_PREFIX = "publisher" if "--publishers" in sys.argv else SERVER_NAME
MAX_PUBLISHER_CORE_COUNT = 1
LOOKUP_RATE = 10
MAX_MEDIAN_MS = 500
# Status 200 and 300 entries of the HPACK static table.
REPLY_FRAME = encode_frame(HEADERS, END_HEADERS | END_STREAM, 1, b"\x88" + b"\x91" * 300)


def is_port_of_process(port: int, pid: int) -> bool:
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    sockets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")}
    return any(Path(os.path.realpath(path)).name in sockets for path in Path(f"/proc/{pid}/fd").iterdir())


class MockMirror:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.sent_bytes, self.context = cluster, 0, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.context.load_cert_chain(cluster.directory / "mirror-7/node.crt", cluster.directory / "mirror-7/node.key")
        self.context.set_alpn_protocols(["h2"])
        start_thread(self.accept_connections, socket.create_server(cluster.get_address("mirror-7")))

    def accept_connections(self, listener: socket.socket) -> None:
        while True:
            start_thread(self.serve_connection, *listener.accept())

    def serve_connection(self, stream: socket.socket, address: tuple[str, int]) -> None:
        with stream, contextlib.suppress(OSError):
            targets = filter(None, map(self.cluster.processes.get, self.cluster.list_nodes(TARGET_PREFIX)))
            if not any(is_port_of_process(address[1], target.pid) for target in targets):
                return
            connection = self.context.wrap_socket(stream, server_side=True)
            connection.sendall(encode_frame(SETTINGS, 0, 0))
            time.sleep(0.3)
            connection.recv(1 << 16)
            connection.sendall(encode_frame(SETTINGS, ACK, 0) + REPLY_FRAME)
            batch = REPLY_FRAME * 600
            while not IS_CONTROL:
                connection.sendall(batch)
                self.sent_bytes += len(batch)


def run(cluster: Cluster) -> tuple[bool, str]:
    shared_core, *server_cores = sorted(os.sched_getaffinity(0))
    if len(server_cores) < 2:
        raise SetupError("this script needs three cores")
    os.sched_setaffinity(0, {shared_core})
    cluster.create_local("--synthetic", "2000x256")
    cluster.edit_config(SERVER_NAME, lambda text: re.sub(r"(core_share|thread_count) = .*\n", "", text))
    excluded_names = (SERVER_NAME, "scan-6", "scan-7", "mirror-6", "mirror-7")
    cluster.start_nodes([name for name in cluster.list_nodes() if not name.startswith(excluded_names)])
    mock, affinity = MockMirror(cluster), ["taskset", "-c", ",".join(map(str, server_cores))]
    cluster.start_node(SERVER_NAME, affinity)
    if IS_CONTROL:
        cluster.processes["busy-loop"] = subprocess.Popen([*affinity, "sh", "-c", "while :; do :; done"])
    if not wait_until(lambda: cluster.is_ready(SERVER_NAME), 60):
        raise SetupError(f"{SERVER_NAME} is not ready")
    time.sleep(12)
    started_at, initial_bytes = time.monotonic(), mock.sent_bytes
    report = run_tpir(
        *("bench", "--config", cluster.client_config, "--editor-config", cluster.editor_config, "--rate", LOOKUP_RATE),
        *("--duration", 15, "--warmup", 0, "--cold-share", 0.5, "--edits-per-hour", 0, "--lookup-timeout", 30),
        check=False,
    )
    total = re.search(r"total: .* (\d+) refused\s+latency\s+p50 ([\d.]+)", report.stdout)
    if not total:
        raise SetupError(f"tpir bench printed no total: {report.stderr[-300:]}")
    print(report.stdout)
    megabytes_per_second = (mock.sent_bytes - initial_bytes) / (time.monotonic() - started_at) / 1e6
    return int(total[1]) > 0 or float(total[2]) > MAX_MEDIAN_MS, (
        f"the mock sent {megabytes_per_second:.0f} MB/s; {total[1]} lookups refused, median {total[2]} ms"
    )


def run_against_publishers(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_local("--synthetic", "2000x256")
    MockMirror(cluster)
    cluster.start_nodes([name for name in cluster.list_nodes() if not name.startswith(("scan-7", "mirror-7"))])
    paths = [Path(f"/proc/{cluster.processes[name].pid}/stat") for name in cluster.list_nodes(TARGET_PREFIX)]

    def read_cpu_seconds() -> float:
        return sum(int(ticks) for path in paths for ticks in path.read_text().split()[13:15]) / os.sysconf("SC_CLK_TCK")

    initial_seconds = read_cpu_seconds()
    time.sleep(10)
    core_count = (read_cpu_seconds() - initial_seconds) / 10
    return core_count > MAX_PUBLISHER_CORE_COUNT, f"the idle publishers used {core_count:.1f} cores together"


run_scenario(run if TARGET_PREFIX == SERVER_NAME else run_against_publishers)
