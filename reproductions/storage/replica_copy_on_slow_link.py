"""A replica with a new disk never copies the table over a link of under 8 Mbit/s.

Promises: R6, O10.

Cause: the publisher's `SourceClient`s (publisher/src/catch_up.rs) keep `Tolerance::TRUSTED`, which ends a transfer that
falls 20 s behind 1 MB/s. Unlike a mirror, a replica never calls `Tolerance::adapt_to_error`, and each attempt starts from
the first byte.

Needs root and tc, and runs in its own network namespace. The 28 MB table needs 80 s at 3 Mbit/s. With --control, the link
has 12 Mbit/s.
"""

import time

from storage_cluster import (
    Cluster,
    count_limited_bytes,
    enter_network_namespace,
    limit_bandwidth,
    require_condition,
    run_scenario,
    wait_until,
)

READY_TIMEOUT_SECONDS = 165


def run_disk_replacement(is_control):
    enter_network_namespace()
    with Cluster(("--synthetic", "7000x4000")) as cluster:
        names = cluster.publishers + cluster.mirrors
        cluster.start_nodes(*names)
        cluster.wait_until_ready(*names)
        cluster.put_records("first", 3)
        leader = require_condition(cluster.find_leader(), "no leader")
        replaced_name = next(name for name in cluster.publishers if name != leader)
        cluster.stop_nodes(replaced_name)
        cluster.replace_disk(replaced_name)
        ports = ",".join(cluster.read_setting(name, "listen").split(":")[1] for name in names)
        limit_bandwidth(f"tcp sport {{ {ports} }} meta length > 1000", 12 if is_control else 3)
        cluster.start_nodes(replaced_name)
        started_at = time.monotonic()
        is_ready = wait_until(lambda: cluster.is_ready(replaced_name), READY_TIMEOUT_SECONDS, 0.5)
        failure_count = cluster.read_log(replaced_name).count("cannot copy the table")
        return not is_ready, (
            f"the replica is {'' if is_ready else 'not '}ready after {time.monotonic() - started_at:.0f} s, "
            f"{failure_count} failed attempts and {count_limited_bytes() // 10**6} MB"
        )


run_scenario(run_disk_replacement)
