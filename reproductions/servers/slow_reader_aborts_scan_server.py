"""B5, C19, C21: an anonymous client that reads twelve answers slowly makes a quiet scan server panic and abort.

Rows are 24,000 bytes wide, as in a table of 2 million records of 4 KB. On one connection to each of three operators, the
client sends twelve full queries, and reads the answers just fast enough for the write timeout. After HOLD_SECONDS it
reads the rest, and sends one more query. All requests are well-formed. The run takes about six minutes.

Cause: the twelve write delays become the server's queueing delay (`DelayMeter`), the next query records it, and
`scan_backlog` carries it forward. In `LoadController::update_fraction`, `correction` underflows to 0 above 335 s, and the
offered rate is 0, so `admitted_fraction` becomes NaN. The next tick passes that to `f64::clamp` as a bound, which panics.

With --control the client reads the answers at once. With HOLD_SECONDS=42 the run takes a minute and nothing aborts, but
the idle servers go on refusing new readers after the client has finished.
"""

import os
import re
import struct
import time

from cluster_support import (
    DATA,
    END_STREAM,
    IS_CONTROL,
    WINDOW_UPDATE,
    Http2Connection,
    SetupError,
    encode_frame,
    encode_query,
    fetch_head,
    run_scenario,
    start_thread,
)

SERVERS = [f"scan-{operator}-r0-s0" for operator in (1, 2, 3)]
HOLD_SECONDS = 0 if IS_CONTROL else int(os.environ.get("HOLD_SECONDS", "350"))
QUERY_COUNT = 12
# 4,200 bytes of each answer in every write timeout of 30 s.
READ_BYTES, READ_INTERVAL = 2100, 14


def open_windows(connection, stream_ids, byte_count):
    connection.socket.sendall(
        b"".join(encode_frame(WINDOW_UPDATE, 0, stream_id, struct.pack(">I", byte_count)) for stream_id in stream_ids)
    )


def read_frames(connection, duration, open_stream_ids):
    """Returns after `duration`, or when every stream in `open_stream_ids` has ended."""
    deadline = time.monotonic() + duration
    while open_stream_ids and (remaining := deadline - time.monotonic()) > 0:
        connection.socket.settimeout(remaining)
        try:
            frame_type, flags, stream_id, _ = connection.read_frame()
        except TimeoutError:
            return
        if frame_type == DATA and flags & END_STREAM:
            open_stream_ids.discard(stream_id)


def read_slowly(address, query):
    connection = Http2Connection(address, stream_window_bytes=0)
    stream_ids = {connection.send_request("/v1/query", query) for _ in range(QUERY_COUNT)}
    try:
        for _ in range(HOLD_SECONDS // READ_INTERVAL):
            open_windows(connection, stream_ids, READ_BYTES)
            read_frames(connection, READ_INTERVAL, stream_ids)
        open_windows(connection, stream_ids, 1 << 20)
        read_frames(connection, 5, stream_ids)
        time.sleep(0.2)
        stream_ids = {connection.send_request("/v1/query", query)}
        open_windows(connection, stream_ids, 1 << 20)
        read_frames(connection, 5, stream_ids)
    except OSError as error:
        print(f"{address}: {error!r}")


def run(cluster):
    cluster.create_local("--synthetic", "2000x256", "--row-bytes", 24000)
    cluster.start_nodes()
    if refusal := cluster.look_up():
        raise SetupError(f"the first lookup was refused: {refusal}")
    time.sleep(2)
    threads = []
    for name in SERVERS:
        version, manifest_hash, share_bytes, _ = fetch_head(Http2Connection(cluster.get_address(name)))
        query = encode_query(version, manifest_hash, os.urandom(share_bytes), priority=128, is_full=True)
        threads.append(start_thread(read_slowly, cluster.get_address(name), query))
    for thread in threads:
        thread.join()
    time.sleep(3)
    exit_codes = {name: code for name in SERVERS if (code := cluster.processes[name].poll()) is not None}
    for name in exit_codes:
        print(name, re.findall(r"panicked at .*\n.*", (cluster.directory / name / "node.log").read_text()))
    ratios = [cluster.get_metric(name, "tpir_admitted_ratio") for name in SERVERS]
    refusal = cluster.look_up()
    return bool(exit_codes or refusal), (
        f"exit codes of scan servers: {exit_codes}; admitted ratios: {ratios}; lookup: {refusal or 'succeeded'}"
    )


run_scenario(run)
