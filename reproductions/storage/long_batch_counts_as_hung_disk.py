"""F951: a replica that applies a backlog from a disk with slow reads reports a hung disk.

Promise R5. Each read of a segment takes 15 ms on one follower. The follower is paused during 80 edit requests, and then applies
them in batches. The 15 s timeout of one write now covers all reads of a batch. Needs cc.

With --control, the follower is not paused, and each request waits until it has applied the previous one.
"""

import random
import signal
import time

from fixture.cluster import Cluster, run_scenario
from fixture.disk_faults import preload_library, set_fault
from fixture.edit_api import EditClient
from fixture.scenario import IS_CONTROL, Verdict, require_condition, wait_until

RECORD_COUNT, REQUEST_COUNT, OPERATION_COUNT, READ_DELAY_MS = 100_000, 80, 16, 15


def run_long_batch(cluster: Cluster) -> Verdict:
    cluster.create_local("--synthetic", f"{RECORD_COUNT}x200")
    preload_library(cluster, cluster.publishers)
    cluster.start_and_wait(timeout_seconds=120)
    version = cluster.put_records("first", 1)
    leader = cluster.wait_for_leader()
    follower = next(name for name in cluster.publishers if name != leader)
    client, generator, stall_times = EditClient(cluster), random.Random(1), []

    def has_caught_up() -> bool:
        if cluster.read_metric(follower, "tpir_publisher_disk_stalled") and not cluster.is_ready(follower):
            stall_times.append(time.monotonic())
        return cluster.read_version(follower) >= version

    set_fault(cluster, follower, "read", ".segment", READ_DELAY_MS)
    if not IS_CONTROL:
        cluster.send_signal(follower, signal.SIGSTOP)
    for _ in range(REQUEST_COUNT):
        indices = generator.sample(range(RECORD_COUNT), OPERATION_COUNT)
        operations = [{"op": "put", "key": f"key-{index}", "value": "value"} for index in indices]
        version = require_condition(client.apply_operations(operations, 30), "an edit failed")
        require_condition(not IS_CONTROL or wait_until(has_caught_up, 30), "the follower lags")
    cluster.send_signal(follower, signal.SIGCONT)
    started_at = time.monotonic()
    require_condition(wait_until(has_caught_up, 120), "the follower lags")
    stall_seconds = stall_times[-1] - stall_times[0] if stall_times else 0
    # The pause itself can exceed the timeout of a disk probe.
    return stall_seconds > 2, (
        f"{follower} caught up in {time.monotonic() - started_at:.0f} s, and reported a hung disk for {stall_seconds:.0f} s"
    )


run_scenario(run_long_batch, Cluster())
