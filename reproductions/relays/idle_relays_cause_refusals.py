"""Relays without readers take the credit of the busy ones, and the retries then overload the operators.

Promise: B5 and C13: lookups succeed while five operators are below capacity. Y19: only a backlog makes a relay shed.

Steps: 24 relays run, and the readers of two application servers use two of them, since a client keeps to one relay. The
load is constant at 58% of what the seven operators serve with two relays. There is no fault. The control does not start
the 22 relays that have no readers.
"""

from fixture.cluster import run_scenario
from fixture.relayed_load import PinnedCluster, describe_report, log_timeline
from fixture.scenario import IS_CONTROL, Verdict

RELAY_COUNT, BUSY_RELAY_COUNT = 24, 2
OPTIONS = "--threads 2 --max-keys 1000"
LOAD_FRACTION = 0.58


def load_two_relays(cluster: PinnedCluster) -> Verdict:
    cluster.create_slow_table(relay_count=RELAY_COUNT)
    idle_relays = cluster.relays[BUSY_RELAY_COUNT:]
    # The list stands for the clients' random choice, so that the control can do without the other relays.
    cluster.client_config = cluster.write_relay_list(*cluster.relays[:BUSY_RELAY_COUNT])
    cluster.start_and_wait(*(name for name in cluster.list_nodes() if name not in idle_relays))
    rate = round(LOAD_FRACTION * cluster.measure_peak())
    if not IS_CONTROL:
        cluster.start_and_wait(*idle_relays)
    report = cluster.start_load(f"--rate {rate} --duration 20 {OPTIONS}").wait_for_report()
    log_timeline(report)
    return report["refused"] > 0, f"at {rate}/s, {describe_report(report)}"


run_scenario(load_two_relays, PinnedCluster())
