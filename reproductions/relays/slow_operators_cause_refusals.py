"""Two slow operators make the relays refuse lookups that the other five can serve.

Promise: B5 and C13: lookups succeed while five operators are below capacity, whatever the other two do. Y19: two operators
cannot make a relay shed.

Steps: the load is constant at about half of what five operators serve. Other processes then take three quarters of the cores
of two operators for 40 s. Refusals from 3 s after that count. The control kills those two operators instead.
The refusals come in bursts about 8, 17 and 34 s after the slowdown, which are the ends of the relays' avoidance periods.

Cause: when a period of `AVOIDANCE_DURATIONS` ends (crates/owner/relay/src/link/mod.rs), the view prefers the slow operators
again for all readers at once, with no probe (crates/owner/relay/src/view/claims.rs). Their idle queues have earned no
penalty. 20 of 21 quorums then include one of them, and fail only after four times the third answer's latency
(crates/owner/relay/src/forwarding.rs). The repetitions arrive together with the new lookups, and the backlog of
the five healthy operators makes the relays shed (crates/owner/relay/src/admission.rs).
"""

import subprocess

from fixture.cluster import run_scenario
from fixture.relayed_load import PinnedCluster, count_refusals, describe_report, log_timeline
from fixture.scenario import IS_CONTROL, Verdict

SLOW_OPERATOR_IDS = (1, 2)
BUSY_PROCESS_COUNT = 3
RATE = 900
FAULT_SECONDS, SETTLED_SECONDS, DURATION_SECONDS = 2, 5, 42


def slow_two_operators(cluster: PinnedCluster) -> Verdict:
    cluster.create_slow_table()
    cluster.start_and_wait()
    options = "--threads 8 --clients-per-thread 32 --cold-share 0.1 --max-keys 1000"
    load = cluster.start_load(f"--rate {RATE} --duration {DURATION_SECONDS} {options}")
    load.sleep_until(FAULT_SECONDS)
    for name in cluster.list_scan_servers(*SLOW_OPERATOR_IDS):
        if IS_CONTROL:
            cluster.stop_nodes(name)
            continue
        command = ["taskset", "-c", str(cluster.get_cores(name)[0]), "sh", "-c", "while :; do :; done"]
        cluster.helper_processes += [subprocess.Popen(command) for _ in range(BUSY_PROCESS_COUNT)]
    report = load.wait_for_report()
    log_timeline(report)
    refusal_count, second_count = count_refusals(report, SETTLED_SECONDS)
    description = f"{refusal_count} refusals in {second_count} seconds after the failover; {describe_report(report)}"
    return refusal_count > 0, description


run_scenario(slow_two_operators, PinnedCluster())
