"""Relays without readers take the credit of the busy ones, and the retries then overload the operators.

Promise: B5 and C13: lookups succeed while five operators are below capacity. Y19: only a backlog makes a relay shed.

Steps: 24 relays run, and the readers of two application servers use two of them, since a client keeps to one relay. The
load is constant at about 55% of what the seven operators serve with two relays. There is no fault. The control does not start
the 22 relays that have no readers.

Cause: a link's grant is its pending shares plus `spare_count / link_count` (crates/operator/scan/src/relayed/credit.rs),
and idle links count. With 24 links, a busy relay can add only about 35 shares between two heartbeats, although the operator
uses a fifth of its total credit. A query that finds one operator without credit does not wait, and is not refused as
overloaded: it fails (crates/owner/relay/src/forwarding.rs, routes.rs). The client counts that as an operator's
failure, and after two it sends a full query (crates/client/client/src/sans_io/relayed/retries.rs), which costs
14 scans of a mask instead of 5. Those scans overload the operators, so more queries lack credit.
"""

from fixture.cluster import run_scenario
from fixture.relayed_load import PinnedCluster, describe_report, log_timeline
from fixture.scenario import IS_CONTROL, Verdict, log_message, require_condition

RELAY_COUNT, BUSY_RELAY_COUNT = 24, 2
OPTIONS = "--threads 2 --max-keys 1000"
RATE = 1400


def load_two_relays(cluster: PinnedCluster) -> Verdict:
    cluster.create_slow_table(relay_count=RELAY_COUNT)
    idle_relays = cluster.relays[BUSY_RELAY_COUNT:]
    cluster.core_overrides = dict.fromkeys(idle_relays, cluster.cores[7:])
    # The list stands for the clients' random choice, so that the control can do without the other relays.
    cluster.client_config = cluster.write_relay_list(*cluster.relays[:BUSY_RELAY_COUNT])
    cluster.start_and_wait(*(name for name in cluster.list_nodes() if name not in idle_relays))
    report = cluster.start_load(f"--rate {RATE * 5 // 4} --duration 6 {OPTIONS}").wait_for_report()
    log_message(f"two relays alone, at {RATE * 5 // 4}/s: {describe_report(report)}")
    require_condition(report["refused"] == 0, f"this host cannot serve {RATE * 5 // 4} lookups a second")
    if not IS_CONTROL:
        cluster.start_and_wait(*idle_relays)
    report = cluster.start_load(f"--rate {RATE} --duration 20 {OPTIONS}").wait_for_report()
    log_timeline(report)
    return report["refused"] > 0, f"at {RATE}/s, {describe_report(report)}"


run_scenario(load_two_relays, PinnedCluster())
