"""C19 ("Slow clients cause no shedding"), B5: one slow reader at one shard makes a busy operator shed its other readers.

Each operator has three shards, and its browser URLs are those of shards 0 and 2, as `tpir cluster up` sets them. New
browsers make 40 lookups a second. One anonymous connection to shard 1 of each of three operators sends 120 queries a
second, and reads each answer after READ_DELAY seconds. The browsers are then refused.

Cause: `LocalShard::get_load` adds the write delay, measured on that one connection, to the delay in its heartbeats. The
other shards take it as the wait of every query, although forwarded parts never pass through that connection.

With --control the same client reads each answer at once.
"""

import collections
import contextlib
import os
import re
import struct
import threading
import time

from cluster_support import (
    IS_CONTROL,
    WINDOW_UPDATE,
    Http2Connection,
    SetupError,
    encode_frame,
    encode_query,
    fetch_head,
    run_scenario,
    run_tpir,
    start_thread,
)

READ_DELAY = 0 if IS_CONTROL else 2
QUERY_RATE = 120


def read_slowly(address, is_done):
    version, manifest_hash, share_bytes, _ = fetch_head(Http2Connection(address))
    connection, unread = Http2Connection(address, stream_window_bytes=0), collections.deque()
    started_at = time.monotonic()
    for index in range(60 * QUERY_RATE):
        if is_done.wait(max(0, started_at + index / QUERY_RATE - time.monotonic())):
            return
        connection.socket.settimeout(10)
        query = encode_query(version, manifest_hash, os.urandom(share_bytes))
        unread.append((time.monotonic() + READ_DELAY, connection.send_request("/v1/query", query)))
        while unread and unread[0][0] <= time.monotonic():
            connection.socket.sendall(encode_frame(WINDOW_UPDATE, 0, unread.popleft()[1], struct.pack(">I", 1 << 20)))
        connection.socket.settimeout(0.0005)
        with contextlib.suppress(TimeoutError):
            while True:
                connection.read_frame()


def run(cluster):
    cluster.create_local("--synthetic", "2000x256", "--shards", 3, "--browser-tls")
    cluster.use_default_core_share()
    cluster.start_nodes()
    is_done = threading.Event()
    threads = [
        start_thread(read_slowly, cluster.get_address(f"scan-{operator}-r0-s1"), is_done) for operator in (1, 2, 3)
    ]
    report = run_tpir(
        "bench",
        "--config",
        cluster.client_config,
        "--editor-config",
        cluster.editor_config,
        "--browser",
        "--rate",
        40,
        "--duration",
        15,
        "--warmup",
        4,
        "--edits-per-hour",
        0,
        "--max-keys",
        100,
        check=False,
    )
    is_done.set()
    for thread in threads:
        thread.join()
    total = re.search(r"total: .* (\d+) refused.*", report.stdout)
    if not total:
        raise SetupError(f"tpir bench printed no total: {report.stderr[-300:]}")
    return int(total[1]) > 2, f"new browsers got: {total[0]} {re.findall(r'[0-9]+ refused: .*', report.stdout)}"


run_scenario(run)
