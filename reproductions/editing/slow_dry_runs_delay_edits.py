"""F902, E8: slow dry runs of a revert occupy every thread of the edit API, so that a single put waits behind them.

Sixty clients repeat the dry run of an import whose keys have a long history. The bug shows if the median put takes over a third as
long as the median dry run.

--control uses four clients.
"""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import IS_CONTROL, Cluster, SetupError, run_scenario

CLIENT_COUNT = 4 if IS_CONTROL else 60


def put_beside_dry_runs() -> tuple[bool, str]:
    with Cluster([{"key": "dose", "value": "500 mg"}]) as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        leader_index = cluster.find_leader()

        def measure_request(path: str, body: dict, headers: dict[str, str] | None = None) -> float:
            started_at = time.monotonic()
            status, reply = cluster.send_request(leader_index, "admin", path, body, headers, timeout=120)
            if status != 200:
                raise SetupError(f"{path} replied {status}: {reply}")
            return time.monotonic() - started_at

        for release in range(60):
            puts = [{"op": "put", "key": f"key-{index}", "value": f"{release:04}" * 1000} for index in range(2000)]
            measure_request("/v1/edits", {"operations": puts}, {"Import-Id": f"release-{release}"})
        deadline = time.monotonic() + 20

        def repeat_request(path: str, body: dict) -> list[float]:
            durations = []
            while time.monotonic() < deadline:
                durations.append(measure_request(path, body))
            return durations

        dry_run = {"import_id": "release-0", "dry_run": True}
        futures = [executor.submit(repeat_request, "/v1/revert", dry_run) for _ in range(CLIENT_COUNT)]
        time.sleep(2)
        put = {"operations": [{"op": "put", "key": "dose", "value": "650 mg"}]}
        put_seconds = statistics.median(repeat_request("/v1/edits", put))
        dry_run_seconds = statistics.median(duration for future in futures for duration in future.result())
    description = f"the median put took {put_seconds:.2f} s, and the median dry run {dry_run_seconds:.2f} s"
    return put_seconds > max(1, dry_run_seconds / 3), description


run_scenario(put_beside_dry_runs)
