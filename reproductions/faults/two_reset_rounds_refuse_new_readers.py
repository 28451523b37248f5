"""F765: a new reader refuses as `overloaded` after two rounds of reset handshakes, with idle replicas untried.

Promises: B5, C13, O7. As in F722, each operator has two replicas, and a TCP proxy without its backend resets the handshakes of
replica 1. Operators 6 and 7 have also lost replica 0 in that way. Replica 0 of the other five is ready and idle.
With --three-replicas, all seven operators have one idle replica and two stopped ones.
With --five-replicas (F913), five operators have one idle replica and four stopped ones, and two have none that runs.

Cause: `RetryPolicy::record_failed_round` allowed two rounds once three operators had reset a handshake at any endpoint.
With --control, there is no proxy, so the stopped replicas refuse connections. READER names another build for `tpir get`.
"""

import os
import resource
import socket
import subprocess
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from fixture.cluster import Cluster, run_scenario
from fixture.scenario import IS_CONTROL, TPIR, Verdict, require_condition

LOOKUP_COUNT = 200
REPLICA_COUNT = 5 if "--five-replicas" in sys.argv else 3 if "--three-replicas" in sys.argv else 2
LIVE_OPERATOR_COUNT = 7 if "--three-replicas" in sys.argv else 5
MEMORY_LIMIT_BYTES = 2 << 30


def reset_connections(listener: socket.socket) -> None:
    """Closing a socket with an unread hello sends a reset."""
    while True:
        with listener.accept()[0] as connection, suppress(OSError):
            connection.recv(1, socket.MSG_PEEK)


def check_lookups(cluster: Cluster) -> Verdict:
    records = ({"key": f"key-{index}", "value": f"value {index}", "title": f"Guide {index}"} for index in range(500))
    cluster.create_local("--import", cluster.write_records(records), "--replicas", REPLICA_COUNT, "--scan-threads", 1)
    live_servers = [node for node in cluster.scan_servers if "-r0-" in node][:LIVE_OPERATOR_COUNT]
    stopped_nodes = [node for node in cluster.scan_servers if node not in live_servers]
    running_nodes = [node for node in cluster.list_nodes() if node not in stopped_nodes]
    cluster.start_and_wait(*running_nodes)
    for node in running_nodes:
        resource.prlimit(cluster.processes[node].pid, resource.RLIMIT_DATA, (MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES))
    for node in [] if IS_CONTROL else stopped_nodes:
        listener = socket.create_server(("127.0.0.1", cluster.get_port(node)))
        threading.Thread(target=reset_connections, args=(listener,), daemon=True).start()
    command = [os.environ.get("READER", TPIR), "get", "key-1", "--config", str(cluster.client_config)]
    with ThreadPoolExecutor(4) as executor:
        results = executor.map(lambda _: subprocess.run(command, capture_output=True, text=True), range(LOOKUP_COUNT))
        errors = Counter(result.stderr.strip().split(";")[0] for result in results if result.returncode != 0)
    require_condition(all(cluster.is_ready(node) for node in running_nodes), "a running node is not ready")
    refusal_count = sum(count for error, count in errors.items() if "overloaded" in error or "fewer than five" in error)
    return (
        refusal_count > 0,
        f"{refusal_count} of {LOOKUP_COUNT} lookups refused: {errors.most_common(2)}",
    )


run_scenario(check_lookups, Cluster())
