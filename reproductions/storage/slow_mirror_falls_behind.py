"""F821: a mirror with a slow fsync falls behind without a bound, and two crashes then stop lookups and edits.

Promises B5, C13 and R4. Each fsync of mirror 5 takes 60 ms while edits arrive at the production rate. Operators 6 and 7 then crash.
Five honest operators remain, but no lookup succeeds until mirror 5 has stored every version, at three fsyncs each. Needs cc.

With --scan-servers, only the two operators' scan servers crash. Edits then continue, and so the refusals never end.
With --control, the fsyncs become slow only at the crash, so mirror 5 has no backlog.
"""

import os
import sys
import time

from file_faults import preload_fault_library
from slow_disk_load import delay_fsyncs, read_version, run_edits
from storage_cluster import Cluster, require_condition, run_scenario, wait_until

LOAD_SECONDS = int(os.environ.get("LOAD_SECONDS", "150"))
MAX_WAIT_SECONDS = 200


def run_slow_mirror(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        preload_fault_library(cluster, ["mirror-5"])
        cluster.start_nodes()
        cluster.wait_until_ready()
        if not is_control:
            delay_fsyncs(cluster, "mirror-5")
        with run_edits(cluster) as acknowledgment_times:
            for _ in range(4):
                time.sleep(LOAD_SECONDS / 4)
                lag = read_version(cluster, "mirror-1") - read_version(cluster, "mirror-5")
                print(f"{len(acknowledgment_times)} edits; mirror 5 is {lag} versions behind", flush=True)
            require_condition(cluster.look_up_record("key-0").returncode == 0, "the lookup before the crash failed")
            is_ready = cluster.is_ready("mirror-5") and cluster.is_ready("scan-5-r0-s0")
            delay_fsyncs(cluster, "mirror-5")
            cluster.stop_nodes(
                *cluster.scan_servers[5:], *([] if "--scan-servers" in sys.argv else cluster.mirrors[5:])
            )
            crash_time, refusals = time.monotonic(), []
            while (
                result := cluster.look_up_record("key-0")
            ).returncode and time.monotonic() < crash_time + MAX_WAIT_SECONDS:
                refusals.append(result.stderr.strip())
                time.sleep(1)
            lookup_seconds = time.monotonic() - crash_time
            wait_until(lambda: acknowledgment_times[-1] > crash_time + 1, 300)
            edit_seconds = next((moment - crash_time for moment in acknowledgment_times if moment > crash_time + 1), 0)
        return bool(refusals) and lookup_seconds > 30, (
            f"operator 5 ready: {is_ready}; the last lookup exited with {result.returncode} after {lookup_seconds:.0f} s; "
            f"the first edit took {edit_seconds:.0f} s; {len(refusals)} refusals {refusals[:1]}"
        )


run_scenario(run_slow_mirror)
