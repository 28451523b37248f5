"""F403: a leader whose compaction hangs in a write of log.redb stays ready and keeps leading, and edits stop.

Promise: R5 (a handover within 15 s if only some files hang).

Cause: `compact_segment` commits `truncate_log` under the store's writer lock, and no monitor tracks it. The sequencer then
blocks on that lock in `with_state`, before it starts any tracked write.

A delay of the segment's fsync fixes the moment at which the fault begins. With --control, the same fault begins after the
compaction, so that an edit meets it first.
"""

import base64
import os
import time

from fixture.cluster import Cluster, run_scenario
from fixture.disk_faults import HANG, clear_fault, preload_library, set_fault
from fixture.edit_api import EditClient
from fixture.scenario import IS_CONTROL, Verdict, require_condition, wait_until


def run_compaction(cluster: Cluster) -> Verdict:
    cluster.create_local("--synthetic", "2000x500")
    preload_library(cluster, cluster.publishers)
    cluster.start_and_wait(*cluster.publishers, *cluster.mirrors)
    leader = cluster.wait_for_leader()
    set_fault(cluster, leader, "fsync", "rows.partial", 2000)
    client = EditClient(cluster)

    def edit_until_compaction() -> bool:
        operations = [
            {"op": "put", "key": f"key-{index}", "value_base64": base64.b64encode(os.urandom(2000)).decode()}
            for index in range(1000)
        ]
        require_condition(client.apply_operations(operations, 30), "an edit failed")
        return any(cluster.get_data_directory(leader).glob("table-*/rows.partial"))

    require_condition(wait_until(edit_until_compaction, 90), "no compaction has started")
    # The log is truncated only once every segment has been rewritten.
    edit_until_compaction()
    if IS_CONTROL:
        clear_fault(cluster, leader)
        time.sleep(10)
    set_fault(cluster, leader, "fsync", "log.redb", HANG)
    time.sleep(5)
    version = cluster.try_put_record("dose", "5 mg", timeout_seconds=60)
    return version is None, (
        f"a put returns version {version} within 60 s; {leader} is ready: {cluster.is_ready(leader)}; "
        f"the leader is {cluster.find_leader()}"
    )


run_scenario(run_compaction, Cluster())
