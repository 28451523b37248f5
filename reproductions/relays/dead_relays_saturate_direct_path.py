"""K120: once every relay is dead and the direct path saturates, the goodput falls or refusals are slow.

Promises: C19, C20. The scan servers share one core, so the scan is the bottleneck, and the load is three times their peak.
The readers are new browsers, or with `--warm` clients with open connections. Needs three cores.
"""

import os
import sys
from typing import Any

from fixture.cluster import get_role, run_scenario
from fixture.overload import MAX_START_DELAY_MS
from fixture.relayed_load import describe_report
from fixture.relays import RelayedCluster
from fixture.scenario import IS_CONTROL, SkipError, Verdict, log_message, require_condition

STAGE_SECONDS = 6
FIRST_RATE, RATE_FACTOR = 50.0, 1.25
MIN_GOODPUT_SHARE, MAX_REFUSAL_MS, MAX_RECOVERY_SECONDS = 0.9, 1000, 2
READER_OPTIONS = ("--threads", 2) if "--warm" in sys.argv else ("--threads", 2, "--browser")


class OneScanCoreCluster(RelayedCluster):
    def __init__(self) -> None:
        super().__init__()
        self.cores = sorted(os.sched_getaffinity(0))

    def start_nodes(self, *names: str, binary: str | None = None) -> None:
        for name in names:
            os.sched_setaffinity(0, self.cores[:1] if get_role(name) == "scan" else self.cores[1:])
            super().start_nodes(name, binary=binary)
        os.sched_setaffinity(0, self.cores)

    def run_stages(self, rates: list[float], stage_seconds: int, warmup_seconds: int) -> dict[str, Any]:
        options = f"--rate {','.join(str(round(rate)) for rate in rates)} --duration {stage_seconds}"
        options += f" --warmup {warmup_seconds} --timeline 1 --edits-per-hour 0 --max-keys 1000"
        prefix = ("taskset", "-c", ",".join(map(str, self.cores[1:])))
        report = self.run_bench(*options.split(), *READER_OPTIONS, prefix=prefix)
        start_delay = report["start_delay"]
        require_condition(start_delay["p99_ms"] <= MAX_START_DELAY_MS, f"the generator is late: {start_delay}")
        return report


def measure_peak_rate(cluster: OneScanCoreCluster) -> float:
    """Returns the highest goodput of a rising series of rates, which ends once a tenth of the lookups are refused."""
    rate, goodputs = FIRST_RATE, []
    while True:
        report = cluster.run_stages([rate], 3, 1)
        goodputs.append(float(report["lookups_per_second"]))
        log_message(f"{rate:.0f}/s: {describe_report(report)}")
        if report["refused"] > report["lookups"] / 10:
            return max(goodputs)
        rate *= RATE_FACTOR


def run_surge(cluster: OneScanCoreCluster) -> Verdict:
    if len(cluster.cores) < 3:
        raise SkipError("the load needs 3 idle cores")
    cluster.create_local("--synthetic", "100000x1024", "--kernel", "portable", "--scan-threads", 1, "--browser-tls")
    cluster.start_and_wait(*cluster.publishers, *cluster.mirrors, *cluster.scan_servers, timeout_seconds=180)
    peak_rate = measure_peak_rate(cluster)
    normal_rate = peak_rate / 4
    surge_rate = normal_rate if IS_CONTROL else 3 * peak_rate
    report = cluster.run_stages([normal_rate, surge_rate, surge_rate, normal_rate], STAGE_SECONDS, 0)
    log_message("; ".join(f"{entry['refused']}/{entry['lookups']} refused" for entry in report["timeline"]))
    goodput = sum(window["lookups_per_second"] for window in report["windows"][1:3]) / 2
    refusal_ms, timeout_count = report["refusal_latency"]["max_ms"] or 0, report["refusal_reasons"].get("timed_out", 0)
    refusal_times = [entry["start_seconds"] + 1 for entry in report["timeline"] if entry["refused"]]
    recovery_seconds = max([0, *(time - 3 * STAGE_SECONDS for time in refusal_times)])
    has_bug = (
        goodput < MIN_GOODPUT_SHARE * min(peak_rate, surge_rate)
        or refusal_ms >= MAX_REFUSAL_MS
        or timeout_count > 0
        or recovery_seconds > MAX_RECOVERY_SECONDS
    )
    return has_bug, (
        f"goodput {goodput:.0f}/s of a peak of {peak_rate:.0f}/s; refusals {report['refusal_reasons']} took "
        f"{report['refusal_latency']} and ended {recovery_seconds} s after the surge"
    )


run_scenario(run_surge, OneScanCoreCluster())
