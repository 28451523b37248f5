"""Concurrent valid requests of 16 puts with long titles and keywords make the leader plan a version that it cannot propose.

Promises: E8, R4, R18. The leader ends its session, every queued request of every editor gets 504, and a new epoch begins.

With --control, the same requests are sent one at a time.
"""

import collections
import random
import string
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from tpir_cluster import Cluster, create_records, require_condition, run_scenario

REQUEST_COUNT = 20
OPERATION_COUNT = 16
GENERATOR = random.Random(1)


def generate_chinese_text(character_count: int) -> str:
    return "".join(chr(GENERATOR.randrange(0x4E00, 0x9F00)) for _ in range(character_count))


def generate_put() -> dict[str, Any]:
    return {
        "op": "put",
        "key": "".join(GENERATOR.choices(string.ascii_lowercase, k=256)),
        "value": "text",
        "title": generate_chinese_text(170),
        "keywords": [generate_chinese_text(330)],
    }


def run_concurrent_requests(is_control: bool) -> tuple[bool, str]:
    with Cluster(create_records()) as cluster:
        cluster.start_nodes(cluster.publishers + cluster.mirrors)
        require_condition(cluster.put_record("first", "value"), "the first edit failed")
        leader = next(node for node in cluster.publishers if node.fetch_metric("tpir_publisher_is_leader"))
        bodies = [{"operations": [generate_put() for _ in range(OPERATION_COUNT)]} for _ in range(REQUEST_COUNT)]
        correction_statuses: collections.Counter[int] = collections.Counter()
        stop_event = threading.Event()

        def send_corrections() -> None:
            body = {"operations": [{"op": "put", "key": "key-0", "value": "correction"}]}
            while not stop_event.wait(0.2):
                correction_statuses[cluster.send_api_request(leader, "/v1/edits", body)[0]] += 1

        thread = threading.Thread(target=send_corrections)
        thread.start()
        with ThreadPoolExecutor(1 if is_control else REQUEST_COUNT) as executor:
            statuses = collections.Counter(
                executor.map(lambda body: cluster.send_api_request(leader, "/v1/edits", body)[0], bodies)
            )
        time.sleep(1)
        stop_event.set()
        thread.join()
        errors = [
            line for line in (leader.directory / "node.log").read_text().splitlines() if "not accepting edits" in line
        ]
        return (
            bool(errors),
            f"statuses of the requests: {dict(statuses)}; of unrelated single edits: {dict(correction_statuses)}; ended sessions: {errors}",
        )


run_scenario(run_concurrent_requests)
