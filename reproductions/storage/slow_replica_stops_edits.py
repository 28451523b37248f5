"""F822: a publisher replica with a slow fsync falls behind without a bound, and one crash then stops edits for minutes.

Promises R4 and R5. Each fsync of one follower of three takes 60 ms while edits arrive at the production rate. The other follower
then crashes, or with --leader the leader. Edits stop until the slow replica has stored every version that it lacks. Needs cc.

With --control, the fsyncs become slow only at the crash, so the replica has no backlog.
"""

import itertools
import os
import sys
import time

from file_faults import preload_fault_library
from slow_disk_load import delay_fsyncs, read_version, run_edits
from storage_cluster import Cluster, require_condition, run_scenario, run_tpir, wait_until

LOAD_SECONDS = int(os.environ.get("LOAD_SECONDS", "150"))
MAX_PAUSE_SECONDS = 20


def run_slow_replica(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        preload_fault_library(cluster, cluster.publishers)
        cluster.start_nodes()
        cluster.wait_until_ready()
        leader = require_condition(wait_until(cluster.find_leader, 30), "no replica leads")
        slow_follower, fast_follower = (name for name in cluster.publishers if name != leader)
        if not is_control:
            delay_fsyncs(cluster, slow_follower)
        with run_edits(cluster) as acknowledgment_times:
            for _ in range(4):
                time.sleep(LOAD_SECONDS / 4)
                lag = read_version(cluster, leader) - read_version(cluster, slow_follower)
                print(f"{len(acknowledgment_times)} edits; {slow_follower} is {lag} versions behind", flush=True)
            status = run_tpir("status", "--config", cluster.client_config, "--editor-config", cluster.editor_config)
            is_ready = cluster.is_ready(slow_follower)
            require_condition(cluster.find_leader() == leader, "the leader has changed")
            delay_fsyncs(cluster, slow_follower)
            cluster.stop_nodes(leader if "--leader" in sys.argv else fast_follower)
            first_index = len(acknowledgment_times) - 1
            # The slow replica accepts up to 64 entries before it has caught up.
            wait_until(lambda: len(acknowledgment_times) > first_index + 100, 400)
            times = [*acknowledgment_times[first_index:], time.monotonic()]
        pause_seconds = max(end - start for start, end in itertools.pairwise(times))
        return pause_seconds > MAX_PAUSE_SECONDS, (
            f"{slow_follower} ready: {is_ready}; tpir status exited with {status.returncode}; after the crash, no edit was "
            f"acknowledged for {pause_seconds:.0f} s"
        )


run_scenario(run_slow_replica)
