"""F324: a leader whose reads of the draft hang during a relayout's pause stays ready and keeps leading, and edits stop.

Promise: R5 (it transfers leadership within "15 s if only some files hang").

Cause: the fix of F110. `Member::is_disk_stalled` measures the reads of the table's view only, and `plan_switch` reads the
draft's view while the sequencer is paused, without a timeout.

Needs cc. With --control, the reads of the table hang as well.
"""

import signal
import subprocess
import time

from fixture.cluster import Cluster, run_scenario
from fixture.disk_faults import HANG, preload_library, set_fault
from fixture.scenario import IS_CONTROL, TPIR, Verdict, require_condition, wait_until


def begin_relayout(cluster: Cluster) -> None:
    """Returns once each replica has the draft. The switch waits until the last scan server gets SIGCONT."""
    cluster.send_signal(cluster.scan_servers[-1], signal.SIGSTOP)
    command = [TPIR, "table", "relayout", "--config", str(cluster.editor_config)]
    cluster.helper_processes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    directories = [cluster.get_data_directory(name) for name in cluster.publishers]
    has_drafts = wait_until(lambda: all(any(directory.glob("draft-*")) for directory in directories), 30)
    require_condition(has_drafts, "a replica has no draft after 30 s")


def run_relayout_with_hung_draft(cluster: Cluster) -> Verdict:
    cluster.create_local("--synthetic", "2000x500")
    preload_library(cluster, cluster.publishers)
    cluster.start_and_wait()
    cluster.put_records("first", 3)
    begin_relayout(cluster)
    cluster.put_records("tail", 3)
    time.sleep(1)
    leader = cluster.wait_for_leader()
    set_fault(cluster, leader, "read", ".segment" if IS_CONTROL else "draft-", HANG)
    cluster.send_signal(cluster.scan_servers[-1], signal.SIGCONT)
    time.sleep(12)
    is_paused = wait_until(lambda: not cluster.try_put_record("probe", "value", timeout_seconds=8), 40, 2)
    require_condition(is_paused or cluster.find_leader() != leader, "the relayout did not pause edits within 40 s")
    version = wait_until(lambda: cluster.try_put_record("dose", "5 mg", timeout_seconds=40), 55)
    return version is None, (
        f"a put returns {version}; {leader} led, {cluster.find_leader()} leads; the former is ready: {cluster.is_ready(leader)}"
    )


run_scenario(run_relayout_with_hung_draft, Cluster())
