"""F324: a leader whose reads of the draft hang during a relayout's pause stays ready and keeps leading, and edits stop.

Promise: R5 (it transfers leadership within "15 s if only some files hang").

Cause: the fix of F110. `Member::is_disk_stalled` measures the reads of the table's view only, and `plan_switch` reads the
draft's view while the sequencer is paused, without a timeout.

Needs cc. With --control, the reads of the table hang as well.
"""

import signal
import time

from committed_switch_without_draft import begin_relayout
from file_faults import HANG, preload_fault_library, set_fault
from storage_cluster import Cluster, require_condition, run_scenario, wait_until


def run_relayout_with_hung_draft(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        preload_fault_library(cluster, cluster.publishers)
        cluster.start_nodes()
        cluster.wait_until_ready()
        cluster.put_records("first", 3)
        begin_relayout(cluster)
        cluster.put_records("tail", 3)
        time.sleep(1)
        leader = require_condition(wait_until(cluster.find_leader, 20), "no leader within 20 s")
        set_fault(cluster, leader, "read", ".segment" if is_control else "draft-", HANG)
        cluster.processes[cluster.scan_servers[-1]].send_signal(signal.SIGCONT)
        time.sleep(12)
        is_paused = wait_until(lambda: not cluster.put_record("probe", "value", timeout_seconds=8), 40, 2)
        require_condition(is_paused or cluster.find_leader() != leader, "the relayout did not pause edits within 40 s")
        version = wait_until(lambda: cluster.put_record("dose", "5 mg", timeout_seconds=40), 55)
        return version is None, (
            f"a put returns {version}; {leader} led, {cluster.find_leader()} leads; the former is ready: {cluster.is_ready(leader)}"
        )


run_scenario(run_relayout_with_hung_draft)
