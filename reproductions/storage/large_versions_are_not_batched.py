"""F952: F822 remains for large versions. A replica with a slow fsync falls behind, and one crash then stops edits.

Promises R4 and R5. Each fsync of one follower of three takes 100 ms, while one editor replaces values of 600 KB at up to 8.3 a second.
With the previous value in its history, each proposal exceeds the 1 MiB that may share a commit. The other follower then crashes. Needs cc.

With --control, the values have 60 KB.
"""

import base64
import itertools
import os
import time

from file_faults import preload_fault_library, set_fault
from slow_disk_load import EDITS_PER_SECOND, read_version
from storage_cluster import Cluster, EditClient, require_condition, run_scenario, wait_until

LOAD_SECONDS, MAX_PAUSE_SECONDS = 60, 4


def run_large_versions(is_control: bool) -> tuple[bool, str]:
    with Cluster(("--synthetic", "10x200", "--max-value-bytes", str(1 << 20))) as cluster:
        preload_fault_library(cluster, cluster.publishers)
        cluster.start_nodes(*cluster.publishers, *cluster.mirrors)
        cluster.wait_until_ready(*cluster.publishers, *cluster.mirrors)
        leader = require_condition(wait_until(cluster.find_leader, 30), "no replica leads")
        slow_follower, fast_follower = (name for name in cluster.publishers if name != leader)
        client, indices, times = EditClient(cluster), itertools.count(), []

        def put_value() -> None:
            index, due_time = next(indices), time.monotonic() + 1 / EDITS_PER_SECOND
            value = base64.b64encode(os.urandom(60_000 if is_control else 600_000)).decode()
            operation = {"op": "put", "key": f"key-{index % 4}", "value_base64": value, "allow_wider_rows": True}
            require_condition(client.apply_operations([operation], str(index), 200), f"edit {index} failed")
            times.append(time.monotonic())
            time.sleep(max(0, due_time - time.monotonic()))

        put_value()
        set_fault(cluster, slow_follower, "fsync", "/", 100)
        while time.monotonic() < times[0] + LOAD_SECONDS:
            put_value()
        edit_count, lag = len(times), read_version(cluster, leader) - read_version(cluster, slow_follower)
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


run_scenario(run_large_versions)
