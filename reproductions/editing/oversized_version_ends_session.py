"""A request within every other limit gives a version of over 96 MiB. It must get 413, and not end the leader's session.

Placement moves nine times the inserted bytes here. --control sends the same puts in requests of 500. The table needs 3 GB of
disk for half a minute.
"""

import base64
import random
import re

from fixture.cluster import Cluster, run_scenario
from fixture.edit_api import EditClient, generate_edits
from fixture.scenario import IS_CONTROL, Verdict, log_message

PUT_COUNT, VALUE_BYTES, ATTEMPT_COUNT = 5200, 2300, 4


def check_request(cluster: Cluster) -> Verdict:
    cluster.create_local("--synthetic", "30000x12000")
    cluster.start_and_wait(*cluster.publishers, *cluster.mirrors[:5], timeout_seconds=200)
    client, generator, statuses = EditClient(cluster, 60), random.Random(1), []
    values = (base64.b64encode(generator.randbytes(VALUE_BYTES)).decode() for _ in range(PUT_COUNT))
    operations = [{"op": "put", "key": f"new/{index}", "value_base64": value} for index, value in enumerate(values)]
    requests = (
        [operations[start : start + 500] for start in range(0, PUT_COUNT, 500)]
        if IS_CONTROL
        else [operations] * ATTEMPT_COUNT
    )
    with generate_edits(cluster, 5) as versions:
        for request in requests:
            client.call_leader("/v1/table")
            status, reply = client.send_request(client.leader_index, "/v1/edits", {"operations": request})
            log_message(status, reply)
            statuses.append(status)
    errors = re.findall(r"the version has \d+ bytes", "".join(map(cluster.read_log, cluster.publishers)))
    return bool(
        errors
    ), f"statuses {statuses}; {len(errors)} sessions ended: {errors[:1]}; the other editor made {len(versions)} edits"


run_scenario(check_request, Cluster())
