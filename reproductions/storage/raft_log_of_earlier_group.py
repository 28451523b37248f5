"""One replica that starts with a disk from before a publisher recovery makes every other replica exit.

Promises: R6 (a replica with an old disk copies what it lacks), R4, O10; runbook: "Restoring files from a backup is
also safe".

Cause: raft.redb has no identifier of the Raft group's incarnation. After every raft.redb was lost or deleted, terms and
indices restart at 0. The old log has a higher (term, leader) and a lower index than the new one, so its replica wins
the election and appends below the followers' commit index. `LogStore::start_write` (raft/log_store.rs) fails with
"appended entry ...; expected index ...", and each follower exits, again after each restart.

With --control, the backup is taken after the recovery instead of before it.
"""

import shutil
import signal
import time

from storage_cluster import Cluster, require_condition, run_scenario, wait_until

OBSERVATION_SECONDS = 30


def run_restore(is_control):
    with Cluster(replica_count=5) as cluster:
        restored_name, backup_directory = "publisher-1", cluster.root_directory / "backup"

        def back_up_replica():
            cluster.stop_nodes(restored_name, signal_number=signal.SIGTERM)
            shutil.copytree(cluster.get_data_directory(restored_name), backup_directory)
            cluster.start_nodes(restored_name)
            cluster.wait_until_ready(restored_name)

        cluster.start_nodes()
        cluster.wait_until_ready()
        for round_index in range(3):
            cluster.put_records(f"first-{round_index}", 2)
            leader = require_condition(wait_until(cluster.find_leader, 10), "no leader")
            cluster.stop_nodes(leader, signal_number=signal.SIGTERM)
            cluster.start_nodes(leader)
            cluster.wait_until_ready(leader)
        if not is_control:
            back_up_replica()

        cluster.stop_nodes(*cluster.publishers)
        for name in cluster.publishers:
            cluster.replace_disk(name)
        cluster.start_nodes(*cluster.publishers)
        cluster.wait_until_ready()
        cluster.put_records("second", 5)
        if is_control:
            back_up_replica()
        cluster.put_records("third", 80)

        # If the others keep running, the restored replica wins the election in about half of the runs.
        cluster.stop_nodes(*cluster.publishers)
        shutil.rmtree(cluster.get_data_directory(restored_name))
        shutil.copytree(backup_directory, cluster.get_data_directory(restored_name))
        cluster.start_nodes(*cluster.publishers)
        time.sleep(5)

        exit_count, acknowledged_count, attempt_count = 0, 0, 0
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline and acknowledged_count < 10:
            for name in cluster.publishers:
                if name != restored_name and not cluster.is_running(name):
                    exit_count += 1
                    cluster.start_nodes(name)
            attempt_count += 1
            acknowledged_count += cluster.put_record(f"fourth-{attempt_count}", "value", timeout_seconds=3) is not None
        errors = [line for line in cluster.read_log("publisher-2").splitlines() if line.startswith("error:")]
        description = (
            f"the other 4 replicas exited {exit_count} times; {acknowledged_count} of {attempt_count} edits "
            f"were acknowledged; {errors[-1] if errors else 'no error'}"
        )
        return exit_count > 0 or acknowledged_count < 10, description


run_scenario(run_restore)
