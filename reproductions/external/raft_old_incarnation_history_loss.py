"""One publisher replica that is restored from a backup erases the history of acknowledged edits on the other two.

Promises: E18 (the history is fsynced by a majority before the acknowledgment), R6, O10, and "Restoring files from a backup
is also safe" in docs/runbook.md. Each other replica is reachable or stopped throughout, and both keep their disks.
Cause: after every publisher disk is replaced, the Raft group starts again at term 0 and index 0, and nothing in raft.redb
or in an RPC identifies that incarnation (Member::open and join_group in crates/owner/publisher/src/raft/member.rs). The
log of a backup of the earlier incarnation counts as the newest, so that replica becomes the leader and overwrites
committed entries. history.redb is fsynced only at a checkpoint, and the entries that would replay it are gone, so
`tpir history` and `tpir revert` no longer know those edits. If the other two were not killed first, they abort in
openraft (raft_core.rs:2847) when the restored replica wins the election, with the same loss.

With --control, the publisher disks are not replaced, so the same backup belongs to the current incarnation.
"""

import json
import re
import signal
import time

from local_cluster import IS_CONTROL, PUBLISHERS, SetupError, require_success, run_main, start_cluster

EDIT_COUNT = 6


def count_keys_with_history(cluster):
    results = [cluster.run_editor("history", f"after-backup-{index}", "--json") for index in range(EDIT_COUNT)]
    return sum(bool(json.loads(require_success(result).stdout)["edits"]) for result in results)


def restart_leader(cluster, restart_count):
    """Each restart raises the term, as in a rolling upgrade."""
    for _ in range(restart_count):
        cluster.stop_node(cluster.wait_for_leader())
        require_success(cluster.start_nodes())
        time.sleep(1)


def check_restore():
    with start_cluster() as cluster:
        cluster.put_records("before-backup", 64)
        restart_leader(cluster, 3)
        for name in PUBLISHERS:
            cluster.stop_node(name)
        for name in PUBLISHERS:
            cluster.back_up_data(name)
            if not IS_CONTROL:
                cluster.replace_publisher_disk(name)
        require_success(cluster.start_nodes())
        restart_leader(cluster, 1)
        cluster.put_records("after-backup", EDIT_COUNT)
        if count_keys_with_history(cluster) != EDIT_COUNT:
            raise SetupError("the history is incomplete before the restore")

        # If the other two keep running, the outcome depends on which replica campaigns first.
        for name in PUBLISHERS:
            cluster.stop_node(name, signal.SIGKILL)
        restored_name = PUBLISHERS[2]
        cluster.restore_data(restored_name)
        cluster.start_nodes()
        time.sleep(10)
        exited_names = [name for name in PUBLISHERS if name != restored_name and not cluster.is_running(name)]
        for name in exited_names:
            print(name, "panicked at", re.findall(r"panicked at .*/(openraft-.*)", cluster.read_log(name)))
        # A service manager would restart the replicas that exited.
        cluster.start_nodes()
        result = cluster.run_editor("put", "after-restore", "--value", "text")
        if result.returncode != 0:
            return True, f"exited: {exited_names}; no edit after their restart: {result.stderr.strip()}"
        time.sleep(5)
        key_count = count_keys_with_history(cluster)
        message = f"exited after {restored_name} was restored: {exited_names}; {key_count} of {EDIT_COUNT} edits have a history"
        return bool(exited_names) or key_count != EDIT_COUNT, message


run_main(check_restore)
