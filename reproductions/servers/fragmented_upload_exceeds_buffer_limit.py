"""C21 (buffers are bounded; slow uploads cannot fill a server): one unfinished upload holds unbounded memory.

One anonymous connection to each role opens one request to /v1/root, and sends its body a byte at a time. Each DATA frame
is followed by a 16,000-byte frame of an unknown type, which HTTP/2 tells the receiver to discard. The node's resident size
grows by about half of what was sent, although `max_buffer_mib` is BUFFER_MIB, and nothing evicts the client.

Cause: `exchange_root` takes its body with axum's `Bytes` extractor, which keeps every chunk until the body ends. A chunk
is a slice of h2's read buffer, and keeps all of that buffer alive. `limit_request_body` reserves only the chunk's length.
The routes that use `read_body` copy each chunk and are not affected.

With --control the client sends the same discarded frames, and only one DATA frame.
"""

import time

from cluster_support import DATA, IS_CONTROL, Http2Connection, encode_frame, run_scenario

SERVERS = ("scan-1-r0-s0", "mirror-1", "publisher-1")
BUFFER_MIB = 64
FRAME_COUNT = 40_000
UNKNOWN_FRAME = encode_frame(0xEE, 0, 0, bytes(16_000))


def measure_growth(cluster, name):
    initial_mib = peak_mib = cluster.get_resident_mib(name)
    connection = Http2Connection(cluster.get_address(name))
    stream_id, headers = connection.encode_headers("/v1/root")
    data_frame = encode_frame(DATA, 0, stream_id, b"\x02")
    try:
        connection.socket.sendall(headers + data_frame)
        for _ in range(FRAME_COUNT // 100):
            connection.socket.sendall((UNKNOWN_FRAME + (b"" if IS_CONTROL else data_frame)) * 100)
            peak_mib = max(peak_mib, cluster.get_resident_mib(name))
    except OSError as error:
        print(f"{name} closed the connection: {error!r}")
    time.sleep(1)
    return max(peak_mib, cluster.get_resident_mib(name)) - initial_mib


def run(cluster):
    cluster.create_local("--synthetic", "100x100")
    for name in SERVERS:
        cluster.edit_config(
            name, lambda text: text.split("[node.limits]")[0] + f"\n[node.limits]\nmax_buffer_mib = {BUFFER_MIB}\n"
        )
    cluster.start_nodes()
    growth_mib = {name: measure_growth(cluster, name) for name in SERVERS}
    return max(growth_mib.values()) > 3 * BUFFER_MIB, (
        f"one request with a body of at most {FRAME_COUNT + 1} bytes raised the resident size by {growth_mib} MiB; "
        f"max_buffer_mib is {BUFFER_MIB}"
    )


run_scenario(run)
