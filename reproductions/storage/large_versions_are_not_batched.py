"""F952: F822 remains for large versions. A replica with a slow fsync falls behind, and one crash then stops edits.

Promises R4 and R5. Each fsync of one follower of three takes 100 ms, while one editor replaces values of 600 KB at up to 8.3 a second.
With the previous value in its history, each proposal exceeds the 1 MiB that may share a commit. The other follower then crashes. Needs cc.

With --control, the values have 60 KB.
"""

import base64
import itertools
import os
import time

from fixture.cluster import Cluster, run_scenario
from fixture.disk_faults import preload_library, set_fault
from fixture.edit_api import EditClient
from fixture.scenario import IS_CONTROL, Verdict, require_condition

EDITS_PER_SECOND, LOAD_SECONDS, MAX_PAUSE_SECONDS = 8.33, 60, 4


def run_large_versions(cluster: Cluster) -> Verdict:
    cluster.create_local("--synthetic", "10x200", "--max-value-bytes", 1 << 20)
    preload_library(cluster, cluster.publishers)
    cluster.start_and_wait(*cluster.publishers, *cluster.mirrors)
    leader = cluster.wait_for_leader()
    slow_follower, fast_follower = (name for name in cluster.publishers if name != leader)
    client, indices, times = EditClient(cluster), itertools.count(), []

    def put_value() -> None:
        index, due_time = next(indices), time.monotonic() + 1 / EDITS_PER_SECOND
        value = base64.b64encode(os.urandom(60_000 if IS_CONTROL else 600_000)).decode()
        operation = {"op": "put", "key": f"key-{index % 4}", "value_base64": value, "allow_wider_rows": True}
        require_condition(client.apply_operations([operation], 200), f"edit {index} failed")
        times.append(time.monotonic())
        time.sleep(max(0, due_time - time.monotonic()))

    put_value()
    set_fault(cluster, slow_follower, "fsync", "/", 100)
    while time.monotonic() < times[0] + LOAD_SECONDS:
        put_value()
    edit_count, lag = len(times), cluster.read_version(leader) - cluster.read_version(slow_follower)
    require_condition(cluster.find_leader() == leader, "the leader has changed")
    cluster.stop_nodes(fast_follower)
    # The slow replica accepts up to 64 entries before it has caught up.
    for _ in range(80):
        put_value()
    pause_seconds = max(end - start for start, end in itertools.pairwise(times[edit_count - 1 :]))
    return pause_seconds > MAX_PAUSE_SECONDS, (
        f"after {edit_count} edits, {slow_follower} was {lag} versions behind; after the crash, no edit was acknowledged "
        f"for {pause_seconds:.0f} s"
    )


run_scenario(run_large_versions, Cluster())
