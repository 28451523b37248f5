"""F1152: a put that states the title, keywords and rank but no format reads its key's whole history.

Promise: R18. The bug shows if the median of such puts is over three times that of puts with `value_format`.

Cause: `restore_former_declaration` searches the history for the value, without an index.

--control states `value_format` in both series.
"""

import http.client
import json
import os
import socket
import statistics
import time
from typing import Any

from fixture.cluster import Cluster, run_scenario
from fixture.edit_api import SERVER_NAME, EditClient
from fixture.scenario import IS_CONTROL, Verdict, require_condition, start_thread

EDIT_COUNT, THREAD_COUNT, SAMPLE_COUNT, MAX_RATIO = 30_000, 300, 9, 3


def create_put(**fields: object) -> dict[str, Any]:
    return {"op": "put", "key": "clinic/hours", "title": "Opening hours", "value": os.urandom(500).hex(), **fields}


def fill_history(client: EditClient) -> None:
    host, port = client.addresses[client.leader_index].split(":")
    headers = {"Authorization": f"Bearer {client.token}", "Content-Type": "application/json"}
    statuses: list[int] = []

    def send_puts() -> None:
        tcp_socket = socket.create_connection((host, int(port)))
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection = http.client.HTTPConnection(SERVER_NAME)
        connection.sock = client.context.wrap_socket(tcp_socket, server_hostname=SERVER_NAME)
        for _ in range(EDIT_COUNT // THREAD_COUNT):
            connection.request("POST", "/v1/edits", json.dumps({"operations": [create_put()]}), headers)
            response = connection.getresponse()
            response.read()
            statuses.append(response.status)

    for thread in [start_thread(send_puts) for _ in range(THREAD_COUNT)]:
        thread.join()
    require_condition(statuses.count(200) > 0.9 * EDIT_COUNT, f"only {statuses.count(200)} puts succeeded")


def measure_put(client: EditClient, has_format: bool) -> float:
    operation = create_put(keywords=[], rank=0) | ({"value_format": "text"} if has_format else {})
    started_at = time.monotonic()
    require_condition(client.apply_operations([operation], 200), "a put failed")
    return time.monotonic() - started_at


def compare_puts(cluster: Cluster) -> Verdict:
    records = ({"key": f"guide/{index}", "title": f"Guide {index}", "value": "text"} for index in range(200))
    cluster.create_local("--import", cluster.write_records(records))
    cluster.start_and_wait(*cluster.publishers, *cluster.mirrors)
    client = EditClient(cluster, 200)
    # The first put finds the leader.
    measure_put(client, IS_CONTROL)
    fill_history(client)
    median, baseline = (
        statistics.median(measure_put(client, has_format) for _ in range(SAMPLE_COUNT))
        for has_format in (IS_CONTROL, True)
    )
    return median > MAX_RATIO * baseline, f"the median put takes {median:.3f} s, and {baseline:.3f} s with a format"


run_scenario(compare_puts, Cluster())
