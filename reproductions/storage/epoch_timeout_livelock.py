"""With one slow mirror among the five that run, edits work until the next failover and never after it.

Promises: R4 (edits work with a majority of replicas and five mirrors), R5.

Cause: `Sequencer::begin_epoch` (publisher/src/leader/sequencer.rs) ends the session if the epoch's version has no
acknowledgment within EPOCH_RECEIPT_TIMEOUT (5 s), although an edit may take 20 s. Each new session signs another epoch,
which again takes a mirror four fsyncs, so no session ever serves an edit.

Operators 6 and 7 are down, and each fsync of mirror 1 takes 1.4 s. Needs cc. With --control, the leader is not restarted.
"""

import signal

from storage_cluster import Cluster, EditClient, build_disk_fault_library, require_condition, run_scenario

FSYNC_DELAY_MS = 1400
EDIT_TIMEOUT_SECONDS = 75


def run_failover(is_control):
    with Cluster() as cluster:
        delay_path, names = cluster.root_directory / "fsync-delay", cluster.publishers + cluster.mirrors[:5]
        library_path = build_disk_fault_library(cluster.root_directory)
        cluster.environments["mirror-1"] = {"LD_PRELOAD": library_path, "FSYNC_DELAY_FILE": str(delay_path)}
        cluster.start_nodes(*names)
        cluster.wait_until_ready(*names)
        cluster.put_records("fast", 2)
        delay_path.write_text(str(FSYNC_DELAY_MS))
        last_version = cluster.put_records("slow", 2)
        if not is_control:
            leader = require_condition(cluster.find_leader(), "no leader")
            cluster.stop_nodes(leader, signal_number=signal.SIGTERM)
            cluster.start_nodes(leader)
        client = EditClient(cluster)
        version = client.apply_operations(
            [{"op": "put", "key": "after", "value": "value"}], "after", EDIT_TIMEOUT_SECONDS
        )
        if version:
            return False, f"the edit was acknowledged in version {version}"
        epoch_count = sum(cluster.read_log(name).count("began an epoch") for name in cluster.publishers)
        return True, (
            f"edits were acknowledged up to version {last_version} with the slow disk, but none within "
            f"{EDIT_TIMEOUT_SECONDS} s after the failover; the leader began {epoch_count} epochs"
        )


run_scenario(run_failover)
