"""A leader whose high-water mark volume hangs during an acknowledgment stays ready and keeps the leadership.

Promise: R5 (not ready within 15 s if only some files hang, and transfers leadership).

Cause: `Source::sign_acknowledgments` (replication/src/source.rs) writes the mark outside `DiskMonitor`, whose probe
covers only the data directory. Retries of the edit, reads and imports wait for that acknowledgment and start no version,
so no tracked write follows.

Needs root and a loop device. With --control, the volume is frozen before the edit, so that a tracked write hangs.
"""

import concurrent.futures
import json
import signal
import subprocess
import time

from storage_cluster import Cluster, EditClient, require_condition, run_scenario, run_tpir, wait_until

EDIT_TIMEOUT_SECONDS = 60


def run_hang(is_control):
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor(1) as executor:
        for name in cluster.publishers:
            cluster.mount_ext4(cluster.root_directory / name, 32)
            cluster.replace_setting(
                name, "high_water_mark_file", json.dumps(str(cluster.root_directory / name / "mark"))
            )
        cluster.start_nodes(*cluster.publishers, *cluster.mirrors)
        cluster.wait_until_ready(*cluster.publishers, *cluster.mirrors)
        version = cluster.put_records("first", 3)
        leader = require_condition(cluster.find_leader(), "no leader")
        freeze_command = ["fsfreeze", "--freeze", cluster.root_directory / leader]
        if is_control:
            subprocess.run(freeze_command, check=True)

        # A short pause of three mirrors widens the time between the version and its acknowledgment.
        for name in cluster.mirrors[:3]:
            cluster.processes[name].send_signal(signal.SIGSTOP)
        operations = [{"op": "put", "key": "dose", "value": "1 mg"}]
        edit = executor.submit(EditClient(cluster).apply_operations, operations, "dose", EDIT_TIMEOUT_SECONDS)
        if not is_control:
            require_condition(
                wait_until(lambda: cluster.read_metric(leader, "tpir_publisher_version") > version, 2), "no version"
            )
            subprocess.run(freeze_command, check=True)
        for name in cluster.mirrors[:3]:
            cluster.processes[name].send_signal(signal.SIGCONT)
        started_at = time.monotonic()
        if edit.result():
            return False, f"the edit was acknowledged after {time.monotonic() - started_at:.0f} s"
        history = run_tpir("history", "dose", "--config", cluster.editor_config, timeout_seconds=35)
        return True, (
            f"no acknowledgment after {time.monotonic() - started_at:.0f} s; the leader is {cluster.find_leader()} (was {leader}), "
            f"ready: {cluster.is_ready(leader)}; `tpir history` exits with {history.returncode}"
        )


run_scenario(run_hang)
