"""Two operators that pause, die or slow down make the relays refuse lookups that the other five can serve (F1077, F1320).

Promise: B5 and C13: lookups succeed while five operators are below capacity. Y19: two operators cannot make a relay shed.

Usage: two_operators_fail_under_load.py RELAY_COUNT. The load is constant at 70% of five sevenths of the measured peak. In one
run for each fault, two operators fail at the same moment. The slow ones keep a quarter of their CPU time for 40 s, which
outlasts the relays' longest avoidance. Every refusal counts. The control has no fault.
"""

import sys

from fixture.cluster import run_scenario
from fixture.relayed_load import MANY_CLIENTS, OPERATOR_CORES, PinnedCluster, describe_report, log_timeline
from fixture.scenario import IS_CONTROL, Verdict, log_message

LOAD_FRACTION = 0.7 * 5 / 7
FAULT_SECONDS = 3
# Each fault with its operators and the duration of its run.
FAULTS = (("pause", (3, 4), 12), ("kill", (5, 6), 8), ("slowdown", (1, 2), 43))


def start_fault(cluster: PinnedCluster, fault: str, names: list[str]) -> None:
    if fault == "pause":
        cluster.pause_nodes(*names)
    elif fault == "kill":
        cluster.stop_nodes(*names)
    else:
        for name in names:
            cluster.quotas[name].set_limit(OPERATOR_CORES / 4)


def fail_two_operators(cluster: PinnedCluster) -> Verdict:
    cluster.create_slow_table(relay_count=int(sys.argv[1]))
    cluster.start_all()
    rate = round(LOAD_FRACTION * cluster.measure_peak())
    refusal_counts = {}
    for fault, operator_ids, duration_seconds in FAULTS:
        cluster.start_all()
        names = cluster.list_scan_servers(*operator_ids)
        load = cluster.start_load(f"--rate {rate} --duration {duration_seconds} --cold-share 0.1 {MANY_CLIENTS}")
        load.sleep_until(FAULT_SECONDS)
        if not IS_CONTROL:
            start_fault(cluster, fault, names)
        report = load.wait_for_report()
        cluster.resume_nodes(*names)
        log_timeline(report)
        log_message(f"{fault}: {describe_report(report)}")
        refusal_counts[fault] = report["refused"]
    return any(refusal_counts.values()), f"refusals at {rate}/s: {refusal_counts}"


run_scenario(fail_two_operators, PinnedCluster())
