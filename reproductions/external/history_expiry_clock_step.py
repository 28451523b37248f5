"""A few seconds of a wrong clock on one follower make minutes-old history unavailable for good whenever it leads.

Promises: E19 (history expires after 90 days), E18, E20 (revert restores earlier records), and "a replica copies what it
lacks" (R6). The other two replicas have the whole history, and every node is reachable.
Cause: each replica expires its history by its own wall clock, outside the Raft log (find_expired_batch in
crates/owner/publisher/src/history/expiry.rs), and durably raises `expired_request_count`. The backfill (history/backfill.rs)
never copies below that mark, so the replica reports itself ready and serves the empty history as the leader.

Needs `faketime`. With --control, the follower restarts with the correct clock.
"""

import os
import shutil
import subprocess
import time

from local_cluster import IS_CONTROL, PUBLISHERS, TPIR, SetupError, require_success, run_main, start_cluster, wait_until

CLOCK_OFFSET = "+0d" if IS_CONTROL else "+100d"


def transfer_leadership(cluster, node_name):
    for _ in range(20):
        leader = cluster.wait_for_leader()
        if leader == node_name:
            return
        # The third replica misses an edit, so that node_name has the longest log.
        third_name = next(name for name in PUBLISHERS if name not in (leader, node_name))
        cluster.stop_node(third_name)
        cluster.put_records("failover", 1)
        cluster.stop_node(leader)
        require_success(cluster.start_nodes())
        time.sleep(2)
    raise SetupError(f"{node_name} did not become the leader")


def check_history():
    if not shutil.which("faketime"):
        raise SetupError("faketime is not installed")
    with start_cluster() as cluster:
        require_success(cluster.run_editor("put", "dose", "--value", "500 mg"))
        path = cluster.root_directory / "release.csv"
        path.write_text("key,value\ndose,5000 mg\n")
        require_success(cluster.run_editor("import", path, "--import-id", "release-17"))
        # These cause a checkpoint, after which the Raft log does not replay the edits above.
        cluster.put_records("other", 40)

        follower = next(name for name in PUBLISHERS if name != cluster.wait_for_leader())
        cluster.stop_node(follower)
        preload = subprocess.check_output(["faketime", "-f", "+0d", "printenv", "LD_PRELOAD"], text=True).strip()
        environment = dict(os.environ, LD_PRELOAD=preload, FAKETIME=CLOCK_OFFSET, FAKETIME_DONT_FAKE_MONOTONIC="1")
        command = [TPIR, "publisher", "--config", cluster.directory / follower / "config.toml"]
        process = subprocess.Popen(command, env=environment, stderr=subprocess.DEVNULL)
        try:
            if not wait_until(lambda: cluster.read_metrics(follower).get("tpir_publisher_version"), 20):
                raise SetupError(f"{follower} did not start with the clock offset {CLOCK_OFFSET}")
            time.sleep(4)
        finally:
            process.terminate()
            process.wait(30)
        require_success(cluster.start_nodes())
        time.sleep(5)
        if "500 mg" not in require_success(cluster.run_editor("history", "dose")).stdout:
            raise SetupError("the first leader has no history of the key 'dose'")

        transfer_leadership(cluster, follower)
        time.sleep(5)
        history = cluster.run_editor("history", "dose")
        print((history.stdout + history.stderr).strip())
        revert = cluster.run_editor("revert", "release-17")
        value = cluster.export_records()["dose"]["value"]
        output = " ".join((revert.stdout + revert.stderr).split())
        return (
            value != "500 mg",
            f"the value is {value!r} after `tpir revert` exited with {revert.returncode}: {output}",
        )


run_main(check_history)
