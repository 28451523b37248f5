"""Runs paced lookups and searches in several processes while edits flow, and checks the order of their results."""

import contextlib
import os
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any
from unittest.mock import patch

from client_test_support import Reader, TcpProxy, generate_edits, run_tpir, start_cluster

# Allows for the delivery of a result to this script.
MARGIN_SECONDS = 0.3
SHIM_SOURCE = """
#include <unistd.h>
int fsync(int descriptor) { usleep(DELAY_MS * 1000); return 0; }
int fdatasync(int descriptor) { return fsync(descriptor); }
"""


@dataclass
class Workload:
    kind: str
    lookups_per_second: float
    searches_per_second: float = 0
    one_way_delay_seconds: float = 0
    floor_name: str = "shared"
    may_be_refused: bool = False


def run_requests(reader: Reader, operation: str, rate: float, duration_seconds: float) -> list[dict[str, Any]]:
    started_at, requests = time.monotonic(), []
    for index in range(int(rate * duration_seconds)):
        time.sleep(max(0, started_at + index / rate - time.monotonic()))
        requests.append((time.monotonic(), reader.start_request(operation, "marker")))
    reports = [(sent_at, future.result(timeout=120)) for sent_at, future in requests]
    return [report | {"ended_at": sent_at + report["seconds"]} for sent_at, report in reports]


def check_workloads(
    workloads: list[Workload],
    duration_seconds: float,
    fsync_delay_ms: int = 0,
    inject_faults: Callable[..., None] | None = None,
) -> tuple[bool, str]:
    """Returns the verdict for `run_main`. `inject_faults` gets the cluster, the readers and the proxy."""
    with (
        start_cluster("--synthetic", "100x100", advertises_endpoints=False) as cluster,
        contextlib.ExitStack() as stack,
    ):
        run_tpir("put", "marker", "--title", "Marker", "--value", "text", "--config", cluster.directory / "editor.toml")
        environment, readers, proxy = {}, [], None
        if fsync_delay_ms:
            shim_path = str(cluster.directory / "shim.so")
            command = ["cc", "-shared", "-fPIC", f"-DDELAY_MS={fsync_delay_ms}", "-xc", "-", "-o", shim_path]
            subprocess.run(command, input=SHIM_SOURCE.encode(), check=True)
            environment = {"LD_PRELOAD": shim_path, "UV_USE_IO_URING": "0"}
        for index, workload in enumerate(workloads):
            replacements = None
            if workload.one_way_delay_seconds:
                proxy = proxy or TcpProxy(cluster, workload.one_way_delay_seconds)
                replacements = proxy.replacements
            path = cluster.write_client_config(workload.floor_name, replacements)
            with patch.dict(os.environ, environment):
                reader = Reader(workload.kind, cluster, path.rename(cluster.directory / f"reader-{index}.toml"))
            readers.append(stack.enter_context(reader))
            reader.get_record("marker")
        with generate_edits(cluster, 8.3) as versions, ThreadPoolExecutor(2 * len(readers)) as pool:
            futures = {
                f"{workload.kind} {index} {operation}": pool.submit(
                    run_requests, readers[index], operation, rate, duration_seconds
                )
                for index, workload in enumerate(workloads)
                for operation, rate in [("get", workload.lookups_per_second), ("search", workload.searches_per_second)]
                if rate
            }
            if inject_faults:
                inject_faults(cluster, readers, proxy)
            reports_by_name = {name: future.result() for name, future in futures.items()}
    for name, reports in reports_by_name.items():
        latencies = sorted(report["seconds"] for report in reports)
        counts = dict(Counter(str(report["status"]) for report in reports))
        print(f"{name}: {counts}, median {latencies[len(latencies) // 2]} s, maximum {latencies[-1]} s")
    reports = [report for reports in reports_by_name.values() for report in reports]
    results = [(report["ended_at"], report["version"]) for report in reports if report.get("version")]
    if len({workload.floor_name for workload in workloads}) > 1:
        results = []
    lower_count = sum(
        any(other_at < ended_at - MARGIN_SECONDS and other > version for other_at, other in results)
        for ended_at, version in results
    )
    reports = [
        report
        for name, reports in reports_by_name.items()
        if not workloads[int(name.split()[1])].may_be_refused
        for report in reports
    ]
    refusal_count = sum(report["status"] != "ok" for report in reports)
    summary = f"{refusal_count} of {len(reports)} refused, {lower_count} out of order, {len(versions)} edits"
    return refusal_count + lower_count > 0, summary
