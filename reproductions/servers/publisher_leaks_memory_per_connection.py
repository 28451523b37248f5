"""C21 (a node's memory is bounded): a publisher keeps about 210 bytes for every connection that it has ever accepted.

A client connects, completes the TLS handshake and closes, CONNECTION_COUNT times, with at most four connections open.
The publisher's resident size rises in proportion, and never falls.

Cause: `Server::handle_connection` attaches every socket to the node's `Egress`, and the first write adds it to
`active_sockets`. Only `Gate::monitor_link` removes entries, and `Node::serve` does not start that task on a publisher.
Each `Weak` in the list also keeps its socket's allocation.

With --control the same connections go to a mirror, which runs that task.
"""

import multiprocessing
import socket
import ssl
import struct
import time

from cluster_support import IS_CONTROL, run_scenario

SERVER = "mirror-1" if IS_CONTROL else "publisher-1"
PROCESS_COUNT, ROUND_COUNT, CONNECTION_COUNT = 4, 4, 120_000
MAX_BYTES_PER_CONNECTION = 100


def open_connections(address):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    for _ in range(CONNECTION_COUNT // ROUND_COUNT // PROCESS_COUNT):
        with socket.create_connection(address, 10) as connection:
            # A reset leaves no port in the time-wait state.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            context.wrap_socket(connection, server_hostname="tpir.invalid").close()


def run(cluster):
    cluster.create_local("--synthetic", "100x100")
    cluster.start_nodes()
    resident_mib = []
    with multiprocessing.get_context("fork").Pool(PROCESS_COUNT) as pool:
        for _ in range(ROUND_COUNT):
            pool.map(open_connections, [cluster.get_address(SERVER)] * PROCESS_COUNT)
            time.sleep(2)
            resident_mib.append(cluster.get_resident_mib(SERVER))
        pool.close()
        pool.join()
    # The first round warms up the allocator.
    bytes_per_connection = (
        ((resident_mib[-1] - resident_mib[0]) << 20) * ROUND_COUNT // (ROUND_COUNT - 1) // CONNECTION_COUNT
    )
    return bytes_per_connection > MAX_BYTES_PER_CONNECTION, (
        f"{SERVER} has {cluster.get_metric(SERVER, 'tpir_connections_open'):.0f} open connections; resident MiB after each "
        f"{CONNECTION_COUNT // ROUND_COUNT} closed ones: {resident_mib}, or {bytes_per_connection} bytes for each"
    )


run_scenario(run)
