"""F461: connections that send nothing hold every slot of a server until their handshakes time out.

With --control, half as many connect. `max_connections` is lowered to 100, so that the script needs few file descriptors.
"""

import socket
import time

from cluster_support import IS_CONTROL, Cluster, connect_tls, run_scenario

SERVER_NAME = "scan-1-r0-s0"
MAX_CONNECTIONS = 100


def hold_slots(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_local("--synthetic", "100x100")
    cluster.edit_config(SERVER_NAME, lambda text: f"{text}\n[node.limits]\nmax_connections = {MAX_CONNECTIONS}\n")
    cluster.start_nodes()
    address = cluster.get_address(SERVER_NAME)
    sockets = [socket.create_connection(address) for _ in range(MAX_CONNECTIONS // (2 if IS_CONTROL else 1))]
    time.sleep(4)
    try:
        connect_tls(address).close()
    except OSError as error:
        return True, f"beside {len(sockets)} silent connections, a reader got {error!r}"
    return False, f"a reader connected beside {len(sockets)} silent connections"


run_scenario(hold_slots)
