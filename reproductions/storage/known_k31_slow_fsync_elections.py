"""K31: with slow fsyncs, five replicas take many terms to elect a leader, or elect none.

Promises: R4, R5. Cause: a candidate and then each voter fsync their vote, and the election timeout (450 to 900 ms with
the default `raft.leader_lease_ms`; raft/member.rs) never backs off. Once two fsyncs outlast it, each term is superseded
before its votes arrive. An established leader works at the same latency.

FSYNC_DELAY_MS in the environment sets the replicas' latency (default 900). Needs cc. With --control, the leader keeps running.
"""

import os
import time

from storage_cluster import Cluster, EditClient, build_disk_fault_library, require_condition, run_scenario

FSYNC_DELAY_MS = os.environ.get("FSYNC_DELAY_MS", "900")
EDIT_TIMEOUT_SECONDS = 90


def run_failover(is_control):
    with Cluster(replica_count=5) as cluster:
        delay_path, library_path = (
            cluster.root_directory / "fsync-delay",
            build_disk_fault_library(cluster.root_directory),
        )
        cluster.environments = {
            name: {"LD_PRELOAD": library_path, "FSYNC_DELAY_FILE": str(delay_path)} for name in cluster.publishers
        }
        cluster.start_nodes(*cluster.publishers, *cluster.mirrors)
        cluster.wait_until_ready(*cluster.publishers, *cluster.mirrors)
        cluster.put_records("fast", 2)
        delay_path.write_text(FSYNC_DELAY_MS)
        cluster.put_records("slow", 2)
        if not is_control:
            cluster.stop_nodes(require_condition(cluster.find_leader(), "no leader"))
        started_at = time.monotonic()
        version = EditClient(cluster).apply_operations(
            [{"op": "put", "key": "after", "value": "value"}], "after", EDIT_TIMEOUT_SECONDS
        )
        elapsed_seconds = time.monotonic() - started_at
        term = max(cluster.read_metric(name, "tpir_publisher_term") or 0 for name in cluster.publishers)
        return (
            not version or elapsed_seconds > 45,
            f"{'an' if version else 'no'} acknowledgment after {elapsed_seconds:.0f} s, in term {term:.0f}",
        )


run_scenario(run_failover)
