"""F603: a relayout that another request has replaced keeps building beside its successor.

Promises: C21 (bounded memory), R4.

Cause: only reads of rows check the cancellation, and the next build starts at once with a thread pool of its own.

The owner starts 40 dry runs with different widths, 50 ms apart. With --control, it starts one.
"""

import subprocess
import time
from pathlib import Path

from storage_cluster import TPIR, Cluster, require_condition, run_scenario, wait_until


def count_build_threads(process_id: int) -> int:
    thread_count = 0
    for path in Path(f"/proc/{process_id}/task").iterdir():
        try:
            thread_count += (path / "comm").read_text() == "background\n"
        except OSError:
            continue
    return thread_count


def measure_peak_threads(cluster: Cluster, leader: str, request_count: int) -> int:
    command, peak_count = [TPIR, "table", "relayout", "--config", cluster.editor_config, "--dry-run", "--row-bytes"], 0
    processes: list[subprocess.Popen[bytes]] = []
    while len(processes) < request_count or any(process.poll() is None for process in processes):
        if len(processes) < request_count:
            row_bytes = str(16384 + 1024 * len(processes))
            processes.append(
                subprocess.Popen([*command, row_bytes], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            )
        time.sleep(0.05)
        peak_count = max(peak_count, count_build_threads(cluster.processes[leader].pid))
    return peak_count


def run_relayouts(is_control: bool) -> tuple[bool, str]:
    with Cluster(("--synthetic", "100000x1000")) as cluster:
        cluster.start_nodes(*cluster.publishers, *cluster.mirrors)
        cluster.wait_until_ready(*cluster.publishers, *cluster.mirrors)
        leader = require_condition(wait_until(cluster.find_leader, 20), "no leader within 20 s")
        pool_size = require_condition(measure_peak_threads(cluster, leader, 1), "no build thread was seen")
        peak_count = measure_peak_threads(cluster, leader, 1 if is_control else 40)
        # A pool's threads may still be exiting when the next one starts.
        return peak_count > 2 * pool_size, f"up to {peak_count} build threads; one build has {pool_size}"


run_scenario(run_relayouts)
