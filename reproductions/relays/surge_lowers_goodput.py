"""A surge lowers the goodput, or its refusals are slow (K120).

Promise: C13 and Y19: an overload is refused quickly, and the rest is served.

Usage: surge_lowers_goodput.py RELAY_COUNT [--dead-relays]. One generator offers half of the measured peak throughout, and a
second one raises the load to three times the peak for 10 s. The goodput must stay above 90% of the peak after the surge's
first second, every refusal must be `overloaded` and take under 1 s, and from 2 s after the surge nothing may be refused or slow.
With `--dead-relays`, the relays are killed first, and the peak is that of the direct path. The control's second generator adds a
tenth of the peak.
"""

import statistics
import sys

from fixture.cluster import run_scenario
from fixture.relayed_load import MANY_CLIENTS, PinnedCluster, count_refusals, describe_report, log_timeline
from fixture.scenario import IS_CONTROL, Verdict, log_message

SURGE_START_SECONDS, SURGE_END_SECONDS, RECOVERED_SECONDS, DURATION_SECONDS = 4, 14, 16, 20
MIN_GOODPUT_FRACTION = 0.9
MAX_REFUSAL_MS = 1000
OPTIONS = f"--cold-share 0.1 --edits-per-hour 0 {MANY_CLIENTS}"


def run_surge(cluster: PinnedCluster) -> Verdict:
    cluster.create_slow_table(relay_count=int(sys.argv[1]))
    cluster.start_all()
    if "--dead-relays" in sys.argv:
        cluster.stop_nodes(*cluster.relays)
    peak = cluster.measure_peak()
    base_load = cluster.start_load(f"--rate {peak / 2:.0f} --duration {DURATION_SECONDS} {OPTIONS}")
    surge_rate, surge_seconds = peak * (0.1 if IS_CONTROL else 2.5), SURGE_END_SECONDS - SURGE_START_SECONDS
    surge_options = f"--rate {surge_rate:.0f} --duration {surge_seconds} {OPTIONS}"
    surge_load = cluster.start_load(surge_options, started_at=base_load.started_at + SURGE_START_SECONDS)
    reports = base_report, surge_report = base_load.wait_for_report(), surge_load.wait_for_report()
    for report in reports:
        log_timeline(report)
        log_message(describe_report(report), report["refusal_latency"])

    base_timeline = base_report["timeline"]
    entries = base_timeline[SURGE_START_SECONDS + 1 : SURGE_END_SECONDS] + surge_report["timeline"][1:surge_seconds]
    goodput = sum(entry["lookups"] - entry["refused"] for entry in entries) / (surge_seconds - 1)
    refusal_ms = max(report["refusal_latency"]["max_ms"] or 0 for report in reports)
    reasons = {reason for report in reports for reason in report["refusal_reasons"]}
    normal_ms, later_ms = (
        statistics.mean(entry["p50_ms"] for entry in base_timeline[start : start + 2])
        for start in (2, RECOVERED_SECONDS)
    )
    later_count, _ = count_refusals(base_report, RECOVERED_SECONDS)
    has_bug = goodput < MIN_GOODPUT_FRACTION * peak and not IS_CONTROL
    has_bug |= (
        refusal_ms >= MAX_REFUSAL_MS or not reasons <= {"overloaded"} or later_count > 0 or later_ms > 2 * normal_ms
    )
    return has_bug, (
        f"goodput {goodput:.0f}/s of a peak of {peak:.0f}/s; refusals {reasons} took up to {refusal_ms:.0f} ms; "
        f"2 s later {later_count} refusals, and p50 {later_ms:.0f} ms after {normal_ms:.0f} ms before"
    )


run_scenario(run_surge, PinnedCluster())
