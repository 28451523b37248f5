"""Until its first edit, a table takes none if the replica that created it and one mirror are down.

Promise: R4 (edits work with a connected majority of replicas and five mirrors).

Cause: the first leader commits no version, so `MirrorTally::get_publisher_log` (replication/src/mirror_tally.rs) accepts
version 1 only on the high-water mark of the replica that created it. The others, which copied version 1, have no mark,
and take the Raft log for lost.

With --control, one edit precedes the failures.
"""

import time

from storage_cluster import Cluster, run_scenario, run_tpir


def run_failures(is_control):
    with Cluster(replica_count=5) as cluster:
        cluster.start_nodes()
        cluster.wait_until_ready()
        if is_control:
            cluster.put_records("first", 1)
        time.sleep(3)
        leader = cluster.find_leader()
        cluster.stop_nodes("mirror-7", *{"publisher-0", leader})
        if version := cluster.put_record("dose", "1 mg", timeout_seconds=30):
            return False, f"the edit was acknowledged in version {version}"
        advice = run_tpir("table", "recover", "--config", cluster.get_config_path("publisher-1")).stdout.splitlines()[
            :1
        ]
        return True, f"no edit within 30 s with a majority of replicas and six mirrors: {advice}"


run_scenario(run_failures)
