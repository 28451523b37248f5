"""C21 (slow uploads cannot fill a server): unfinished HTTP/1.1 headers and HTTP/2 frames are outside every budget.

docs/configuration.md says that outside `max_buffer_mib` a connection holds about 50 KB, and up to 128 KiB more if its
client stops reading. CONNECTION_COUNT connections each send an unfinished 390 KB HTTP/1.1 header, or an unfinished
250 KB HTTP/2 frame. The server holds all of it, with `max_buffer_mib` at 64, and evicts nobody.

Cause: `create_builder` in client_policy.rs leaves hyper's HTTP/1.1 buffer limit at about 400 KB, and allows anonymous
clients frames of 256 KiB. Bytes count against the budget only when they reach a request's body.

With --control each connection sends 1 KB.
"""

import resource
import time

from cluster_support import IS_CONTROL, Http2Connection, connect_tls, encode_frame, run_scenario

CONNECTION_COUNT, BUFFER_MIB = 1500, 64
MAX_KIB_PER_CONNECTION = 50 + 128


def open_http1(address):
    connection = connect_tls(address, "http/1.1")
    connection.sendall(b"POST /v1/head HTTP/1.1\r\nPadding: " + b"a" * (1000 if IS_CONTROL else 390_000))
    return connection


def open_http2(address):
    connection = Http2Connection(address)
    connection.read_frame()
    connection.socket.sendall(encode_frame(0xEE, 0, 0, bytes(1000 if IS_CONTROL else 250_000))[:-1])
    return connection.socket


def run(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    cluster.create_local("--synthetic", "100x100")
    servers = {"HTTP/1.1": ("scan-1-r0-s0", open_http1), "HTTP/2": ("scan-2-r0-s0", open_http2)}
    for name, _ in servers.values():
        cluster.edit_config(
            name, lambda text: text.split("[node.limits]")[0] + f"\n[node.limits]\nmax_buffer_mib = {BUFFER_MIB}\n"
        )
    cluster.start_nodes()
    kib_per_connection = {}
    for protocol, (name, open_connection) in servers.items():
        initial_mib, connections = cluster.get_resident_mib(name), []
        for _ in range(CONNECTION_COUNT):
            try:
                connections.append(open_connection(cluster.get_address(name)))
            except OSError:
                pass
        time.sleep(1)
        kib_per_connection[protocol] = (
            max(0, cluster.get_resident_mib(name) - initial_mib - BUFFER_MIB) * 1024 // CONNECTION_COUNT
        )
    return max(kib_per_connection.values()) > MAX_KIB_PER_CONNECTION, (
        f"KiB held for each of {CONNECTION_COUNT} connections, beyond max_buffer_mib: {kib_per_connection}"
    )


run_scenario(run)
