"""One relay with a slow network link makes the healthy relay refuse lookups.

Promise: B5 and C13: lookups succeed while five operators are below capacity. Y29: when a relay fails, only its share of the
lookups is slow. C19: slow clients cause no shedding.

Steps: two relays serve a constant 42% of the peak. The path from the operators to the first relay then carries only
4 Mbit/s for 25 s. One generator knows only the healthy relay, and its lookups are judged. The control kills the first relay
instead, so that the healthy one serves all readers.
"""

from fixture.cluster import run_scenario
from fixture.network_faults import assign_group_ids, enter_network_namespace
from fixture.relayed_load import (
    SHAPED_CLASS,
    PinnedCluster,
    create_link_class,
    describe_report,
    limit_link_rate,
    log_timeline,
)
from fixture.scenario import IS_CONTROL, Verdict, log_message

SLOW_RATE = "4mbit"
OPTIONS = "--duration 28 --max-keys 1000 --edits-per-hour 0"


def classify_replies(cluster: PinnedCluster, relay: str) -> None:
    """Puts the packets from the scan servers to `relay` into SHAPED_CLASS."""
    mark_rule = f"meta skgid {cluster.group_ids[relay]} tcp dport {cluster.format_scan_ports()} ct mark set 2"
    create_link_class([mark_rule, f"ct mark 2 ct direction reply meta priority set {SHAPED_CLASS}"])


def slow_one_relay(cluster: PinnedCluster) -> Verdict:
    enter_network_namespace()
    cluster.create_slow_table()
    assign_group_ids(cluster)
    slow_relay, healthy_relay = cluster.relays
    classify_replies(cluster, slow_relay)
    cluster.start_and_wait()
    rate = round(0.042 * cluster.measure_peak())
    other_load = cluster.start_load(
        f"--rate {9 * rate} --threads 16 --clients-per-thread 16 --cold-share 0.2 {OPTIONS}"
    )
    load = cluster.start_load(
        f"--rate {rate} --threads 1 {OPTIONS}", config_path=cluster.write_relay_list(healthy_relay)
    )
    load.sleep_until(3)
    if IS_CONTROL:
        cluster.stop_nodes(slow_relay)
    else:
        limit_link_rate(SLOW_RATE)
    log_message(f"readers of both relays: {describe_report(other_load.wait_for_report())}")
    report = load.wait_for_report()
    log_timeline(report)
    return report["refused"] > 0, f"readers of the healthy relay: {describe_report(report)}"


run_scenario(slow_one_relay, PinnedCluster())
