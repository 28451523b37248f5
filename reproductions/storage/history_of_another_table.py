"""A history.redb restored into a rebuilt deployment hides new edits, so `if_unedited_since` lets a stale write through.

Promises: E6, B9, R13 (data of another table: the node exits), O11.

The runbook's "Backup and restore" says to create a new deployment from the export if every disk is lost, and to put the
copy of history.redb into one replica's data directory after the loss of every publisher disk.

Cause: history.redb names no table, and its batches are not bound to the manifests' request chain.
`Writer::insert_batch` (publisher/src/history/store.rs) silently drops a committed batch if a stored one has the same
request numbers and a higher version. Until the table passes that version, the replica copies the batch in an endless
loop and is not ready. Afterwards it takes the other table's batch for its own, and reports no gap.

With --control, the history is not restored.
"""

import shutil
import signal

from storage_cluster import Cluster, require_condition, run_scenario, run_tpir, wait_until

RESTORED_NAME = "publisher-2"


def restart_leader(cluster):
    """Returns the name of the next leader."""
    leader = require_condition(wait_until(cluster.find_leader, 10), "no leader")
    cluster.stop_nodes(leader, signal_number=signal.SIGTERM)
    cluster.start_nodes(leader)
    wait_until(lambda: cluster.is_ready(leader), 10)
    return wait_until(cluster.find_leader, 10)


def run_restore(is_control):
    with Cluster() as old_cluster:
        old_cluster.start_nodes(*old_cluster.publishers, *old_cluster.mirrors)
        old_cluster.wait_until_ready(*old_cluster.publishers, *old_cluster.mirrors)
        old_cluster.put_records("early", 1)
        restart_leader(old_cluster)
        old_cluster.put_records("old", 30)
        export_path = old_cluster.root_directory / "backup.jsonl"
        require_condition(
            run_tpir("export", export_path, "--config", old_cluster.editor_config).returncode == 0, "export failed"
        )
        old_cluster.stop_nodes(*old_cluster.publishers, *old_cluster.mirrors, signal_number=signal.SIGTERM)

        with Cluster(("--import", export_path)) as cluster:
            if not is_control:
                shutil.copy(
                    old_cluster.get_data_directory("publisher-0") / "history.redb",
                    cluster.get_data_directory(RESTORED_NAME),
                )
            cluster.start_nodes()
            wait_until(lambda: not cluster.is_running(RESTORED_NAME) or cluster.is_ready(RESTORED_NAME), 30)
            if not cluster.is_running(RESTORED_NAME):
                return False, "the replica refused the history of another table"
            cluster.wait_until_ready()
            cluster.put_records("new", 2)
            read_version = require_condition(cluster.put_record("dose", "10 mg"), cluster.last_error)
            corrected_version = require_condition(cluster.put_record("dose", "1 mg, corrected"), cluster.last_error)
            require_condition(
                any(restart_leader(cluster) == RESTORED_NAME for _ in range(8)), f"{RESTORED_NAME} never led"
            )
            cluster.put_records("later", 3)
            stale_version = cluster.put_record("dose", "10 mg, stale", "--if-unedited-since", read_version)
            history = run_tpir("history", "dose", "--json", "--config", cluster.editor_config)
            value = cluster.look_up_record("dose", "--min-version", stale_version or corrected_version).stdout
            return stale_version is not None, (
                f"version {corrected_version} corrected the record; a put with --if-unedited-since {read_version} was "
                f"{'applied' if stale_version else 'refused'}; lookups return {value!r}; "
                f"`tpir history` prints {(history.stdout + history.stderr).strip()[:200]}"
            )


run_scenario(run_restore)
