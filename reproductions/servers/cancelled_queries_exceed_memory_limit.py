"""C21 ("query memory is bounded"): queries that their client cancels stay in the scan, outside every limit.

The rows are wide enough for records of 1 MiB. One anonymous connection sends BATCH_COUNT batches of eight
full queries of under 100 bytes each, and cancels each batch after 5 ms, so at most eight requests are ever open. The
scan server's resident size grows far beyond `max_query_memory_mib` + `max_buffer_mib`, and without bound while the
client continues. The script stops sending at ABORT_GROWTH_MIB.

Cause: `serve_query` holds the memory reservation in the request's future, which a reset or a closed connection drops.
The `Job` in the engine, and a forwarded query in the `Forwarder`, live on without it. Priority 255 passes
`is_within_hard_limit` at any delay, so the reservation is the only limit.

With --control the client sends the same queries at the same times, and cancels none.
"""

import os
import struct
import time

from cluster_support import (
    IS_CONTROL,
    RST_STREAM,
    Http2Connection,
    SetupError,
    encode_frame,
    encode_query,
    fetch_head,
    run_scenario,
)

SERVER = "scan-1-r0-s0"
BATCH_COUNT, BATCH_SIZE = 400, 8
# The defaults of max_query_memory_mib and max_buffer_mib, and a margin for the allocator.
MAX_GROWTH_MIB = 512 + 1024 + 512
ABORT_GROWTH_MIB = 3000
CANCEL = struct.pack(">I", 8)


def discard_replies(connection):
    try:
        while connection.socket.recv(1 << 20):
            pass
    except OSError:
        pass


def run(cluster):
    cluster.create_local("--synthetic", "2000x256", "--row-bytes", 1769600)
    cluster.use_default_core_share()
    cluster.start_nodes()
    time.sleep(3)
    connection = Http2Connection(cluster.get_address(SERVER))
    version, manifest_hash, share_bytes, row_bytes = fetch_head(connection)
    query = encode_query(version, manifest_hash, os.urandom(share_bytes), is_full=True)
    if len(connection.post("/v1/query", query)) < 3 * row_bytes:
        raise SetupError("the server did not answer a full query")
    initial_mib = peak_mib = cluster.get_resident_mib(SERVER)
    query_count, started_at = 0, time.monotonic()
    for _ in range(BATCH_COUNT):
        connection.socket.settimeout(10)
        try:
            stream_ids = [connection.send_request("/v1/query", query) for _ in range(BATCH_SIZE)]
            query_count += BATCH_SIZE
            time.sleep(0.005)
            if not IS_CONTROL:
                connection.socket.sendall(
                    b"".join(encode_frame(RST_STREAM, 0, stream_id, CANCEL) for stream_id in stream_ids)
                )
        except OSError:
            # The server may close a connection whose unread answers exceed its buffer limit.
            break
        connection.socket.settimeout(0)
        discard_replies(connection)
        peak_mib = max(peak_mib, cluster.get_resident_mib(SERVER))
        if peak_mib - initial_mib > ABORT_GROWTH_MIB:
            break
    elapsed_seconds = time.monotonic() - started_at
    connection.socket.settimeout(0)
    for _ in range(100):
        if peak_mib - initial_mib > ABORT_GROWTH_MIB:
            break
        discard_replies(connection)
        time.sleep(0.05)
        peak_mib = max(peak_mib, cluster.get_resident_mib(SERVER))
    return peak_mib - initial_mib > MAX_GROWTH_MIB, (
        f"{query_count} queries of {len(query)} bytes in {elapsed_seconds:.1f} s, with rows of {row_bytes} bytes, raised the "
        f"resident size from {initial_mib} to {peak_mib} MiB; max_query_memory_mib is 512"
    )


run_scenario(run)
