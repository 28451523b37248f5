"""One publisher replica that is restored from a backup makes the other two exit at every start, which stops all edits.

Promises: R4 (edits work with a connected majority and five mirrors), R6 (a replica with an old disk copies what it
lacks), O10, and "Restoring files from a backup is also safe" in docs/runbook.md. Every node is reachable throughout.
Cause: after every publisher disk is replaced, the Raft group starts again at term 0 and index 0, and nothing in raft.redb
or in an RPC identifies that incarnation (Member::open and join_group in crates/owner/publisher/src/raft/member.rs). A
backup of the earlier incarnation has a higher term, so its log counts as the newest. That replica wins the election, but
openraft cannot replace the committed entries of the other two. They exit with "appended entry ...; expected index ...",
also after every restart, so nothing commits again.

With --control, the publisher disks are not replaced, so the same backup belongs to the current incarnation.
"""

import time

from local_cluster import IS_CONTROL, PUBLISHERS, require_success, run_main, start_cluster


def describe_publishers(cluster):
    names = ("is_leader", "term", "version")
    metrics = [cluster.read_metrics(name) for name in PUBLISHERS]
    return [{name: int(node[f"tpir_publisher_{name}"]) for name in names} if node else "stopped" for node in metrics]


def check_restore():
    with start_cluster() as cluster:
        # Each restart of the leader raises the term, as a rolling upgrade does.
        for _ in range(3):
            cluster.stop_node(cluster.wait_for_leader())
            require_success(cluster.start_nodes())
            time.sleep(1)
        cluster.put_records("before-backup", 20)
        for name in PUBLISHERS:
            cluster.stop_node(name)
        for name in PUBLISHERS:
            cluster.back_up_data(name)
            if not IS_CONTROL:
                cluster.replace_publisher_disk(name)
        require_success(cluster.start_nodes())
        cluster.put_records("after-backup", 80)

        # If the other two keep running, the outcome depends on which replica campaigns first.
        for name in PUBLISHERS:
            cluster.stop_node(name)
        restored_name = PUBLISHERS[2]
        cluster.restore_data(restored_name)
        cluster.start_nodes()
        time.sleep(5)
        for _ in range(2):
            # A service manager would restart the replicas that exited.
            cluster.start_nodes()
            result = cluster.run_editor("put", "after-restore", "--value", "text")
            if result.returncode == 0:
                break
        states = describe_publishers(cluster)
        if result.returncode != 0:
            for name in PUBLISHERS[:2]:
                print(name, cluster.read_log(name).splitlines()[-1][:200])
            return (
                True,
                f"no edit for 65 s after {restored_name} was restored; replicas: {states}; {result.stderr.strip()}",
            )
        return "stopped" in states, f"an edit was acknowledged after {restored_name} was restored; replicas: {states}"


run_main(check_restore)
