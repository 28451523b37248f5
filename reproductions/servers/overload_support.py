"""Runs `tpir bench` in stages, and judges an overload by its timeouts and its recovery."""

import json
from typing import Any

from cluster_support import IS_CONTROL, Cluster, SetupError, run_tpir
from shaped_link import LinkShape, start_link

STAGE_SECONDS = 6
MAX_RECOVERY_SECONDS = 5
MAX_START_DELAY_MS = 500
BROWSER_OPTIONS = "--browser --threads 2"


def start_behind_link(cluster: Cluster, shape: LinkShape) -> list[str]:
    """Starts a cluster in which a lookup downloads about 170 KB. Returns the readers' command prefix."""
    cluster.create_local("--synthetic", "1000x8000", "--browser-tls", "--scan-threads", 1)
    prefix = start_link(cluster, shape, [cluster.get_address(name)[1] for name in cluster.list_nodes("scan")])
    cluster.start_nodes()
    return prefix


def run_stages(cluster: Cluster, prefix: list[str], rates: list[int], options: str) -> dict[str, Any]:
    options += f" --rate {','.join(map(str, rates))} --duration {STAGE_SECONDS}"
    options += " --json --warmup 0 --timeline 1 --edits-per-hour 0 --max-keys 50"
    configs = ("--config", cluster.client_config, "--editor-config", cluster.editor_config)
    report = json.loads(run_tpir("bench", *configs, *options.split(), prefix=prefix).stdout)
    if report["start_delay"]["p99_ms"] > MAX_START_DELAY_MS:
        raise SetupError(f"the generator lacks CPU time, which causes timeouts by itself: {report['start_delay']}")
    return report


def check_overload(
    cluster: Cluster, prefix: list[str], normal_rate: int, overload_rate: int, options: str
) -> tuple[bool, str]:
    """The control keeps `normal_rate` throughout."""
    middle_rate = normal_rate if IS_CONTROL else overload_rate
    report = run_stages(cluster, prefix, [normal_rate, *[middle_rate] * 3, *[normal_rate] * 2], options)
    if not IS_CONTROL and report["refused"] == 0:
        raise SetupError(f"{overload_rate} lookups a second are no overload")
    timeout_count = report["refusal_reasons"].get("timed_out", 0)
    refusal_times = [entry["start_seconds"] + 1 for entry in report["timeline"] if entry["refused"]]
    recovery_seconds = max([0, *(time - 4 * STAGE_SECONDS for time in refusal_times)])
    goodputs = [round(window["lookups_per_second"]) for window in report["windows"][1:4]]
    return timeout_count > 0 or recovery_seconds > MAX_RECOVERY_SECONDS, (
        f"{timeout_count} of {report['refused']} refusals were timeouts; goodput {goodputs} of {middle_rate}/s; "
        f"refusals ended {recovery_seconds} s after the overload"
    )
