"""F323: once every holder of a draft has dropped it after the switch was logged, edits stop for good.

Promises: R6 (a replica with a damaged or empty disk copies what it lacks), R2, R4.

Cause: without a draft, `StateMachine::append_version` waits for a snapshot of a version that no node has. That precedes the
comparison, so `tpir table recover` cannot end it.

Needs cc. The replicas are killed during the switch; a blocked write to the draft fixes that moment. At their restart, reads of
their tables' segments fail for 3 s. No byte changes. With --lost-disk, there are no read errors: one replica is down during
the relayout, the leader loses its disk, and the third has a truncated segment. With --damaged-drafts, every draft has
one instead. With --control, they are only killed.
"""

import os
import signal
import subprocess
import sys
import time

from file_faults import HANG, IO_ERROR, clear_fault, preload_fault_library, set_fault
from storage_cluster import TPIR, Cluster, require_condition, run_scenario, run_tpir, wait_until

HAS_LOST_DISK = "--lost-disk" in sys.argv


def begin_relayout(cluster: Cluster) -> None:
    """Returns once each running replica has the draft. The switch waits until the last scan server gets SIGCONT."""
    cluster.processes[cluster.scan_servers[-1]].send_signal(signal.SIGSTOP)
    command = [TPIR, "table", "relayout", "--config", cluster.editor_config]
    cluster.processes["relayout"] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    directories = [cluster.get_data_directory(name) for name in cluster.publishers if cluster.is_running(name)]
    has_drafts = wait_until(lambda: all(any(directory.glob("draft-*")) for directory in directories), 30)
    require_condition(has_drafts, "a replica has no draft after 30 s")


def run_interrupted_switch(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        preload_fault_library(cluster, cluster.publishers)
        cluster.start_nodes()
        cluster.wait_until_ready()
        cluster.put_records("first", 3)
        leader = require_condition(wait_until(cluster.find_leader, 20), "no leader within 20 s")
        holders = sorted(cluster.publishers, key=lambda name: name != leader)
        if HAS_LOST_DISK:
            cluster.stop_nodes(holders.pop())
        begin_relayout(cluster)
        for name in holders:
            set_fault(cluster, name, "write", "draft-", HANG)
        cluster.processes[cluster.scan_servers[-1]].send_signal(signal.SIGCONT)
        time.sleep(14)
        cluster.stop_nodes("relayout", *holders)
        for name in holders:
            clear_fault(cluster, name)
        if not is_control and HAS_LOST_DISK:
            cluster.replace_disk(leader)
            os.truncate(next(cluster.get_data_directory(holders[1]).glob("table-*/*.segment")), 100)
        elif not is_control and "--damaged-drafts" in sys.argv:
            for name in holders:
                os.truncate(next(cluster.get_data_directory(name).glob("draft-*/*.segment")), 100)
        elif not is_control:
            for name in holders:
                segment_path = next(cluster.get_data_directory(name).glob("table-*/*.segment"))
                set_fault(cluster, name, "read", str(segment_path), IO_ERROR)
        cluster.start_nodes(*cluster.publishers)
        time.sleep(3)
        for name in holders:
            clear_fault(cluster, name)
        if version := cluster.put_record("dose", "5 mg", timeout_seconds=40):
            return False, f"version {version} was acknowledged"
        cluster.stop_nodes(*cluster.publishers)
        cluster.start_nodes(*cluster.publishers)
        version = cluster.put_record("dose", "5 mg", timeout_seconds=40)
        result = run_tpir("table", "recover", "--config", cluster.get_config_path(leader))
        description = (
            f"after another restart, a put returns {version}; recover: {(result.stdout + result.stderr).strip()}"
        )
        cluster.stop_nodes(*cluster.publishers)
        for name in cluster.publishers:
            (cluster.get_data_directory(name) / "raft.redb").unlink()
        cluster.start_nodes(*cluster.publishers)
        return (
            version is None,
            f"{description}; without the Raft logs, a put returns {cluster.put_record('dose', '5 mg')}",
        )


if __name__ == "__main__":
    run_scenario(run_interrupted_switch)
