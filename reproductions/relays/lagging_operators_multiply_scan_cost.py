"""During a bulk feed, two lagging operators make the healthy ones scan at a version up to 30 s old, at many times the cost.

Lookups are then refused as `overloaded` and take seconds, at a rate that five operators serve without a refusal.
Breaks B5, B14, C13 ("whatever the other two do") and C29.
Cause: crates/owner/relay/src/view/claims.rs, rank_version, prefers the version with the most supporters whatever its age, unless they
report a stalled feed. Each pass then corrects its answers with every delta since (crates/operator/scan-engine/src/delta_log.rs).

Mirrors 6 and 7 are cut off from the publishers and the other mirrors, but reach each other, so neither counts as isolated.
--one-operator takes mirror 7 and one publisher follower instead.
--control cuts them off from each other too. --direct skips the relays; the client's Preference::MostClaims then has the same effect.
"""

import base64
import itertools
import random
import sys
import threading
import time

from fixture.cluster import run_scenario
from fixture.edit_api import EditClient
from fixture.network_faults import assign_group_ids, block_connections, enter_network_namespace
from fixture.relays import RelayedCluster
from fixture.scenario import IS_CONTROL, Verdict, log_message, require_condition, start_thread

LOOKUPS_PER_SECOND, PUTS_PER_SECOND, BATCH_PUT_COUNT = 300, 200, 100
FEED_KEY_COUNT, DURATION_SECONDS = 400, 28


def send_puts(client: EditClient, stop_event: threading.Event, versions: list[int | None]) -> None:
    generator, started_at = random.Random(1), time.monotonic() + 2
    while not stop_event.wait(
        max(0, started_at + len(versions) * BATCH_PUT_COUNT / PUTS_PER_SECOND - time.monotonic())
    ):
        keys = (
            f"feed/{(len(versions) * BATCH_PUT_COUNT + index) % FEED_KEY_COUNT}" for index in range(BATCH_PUT_COUNT)
        )
        operations = [
            {"op": "put", "key": key, "value_base64": base64.b64encode(generator.randbytes(4000)).decode()}
            for key in keys
        ]
        versions.append(client.apply_operations(operations, 30))


def inject_fault(cluster: RelayedCluster) -> None:
    follower = next(name for name in cluster.publishers if name != cluster.wait_for_leader())
    names = [follower, cluster.mirrors[6]] if "--one-operator" in sys.argv else cluster.mirrors[5:]
    links = itertools.permutations(cluster.publishers + cluster.mirrors, 2)
    blocked_counts = (1, 2) if IS_CONTROL else (1,)
    block_connections(cluster, (link for link in links if sum(name in names for name in link) in blocked_counts))
    if IS_CONTROL:
        time.sleep(3)


def check_refusals(cluster: RelayedCluster) -> Verdict:
    enter_network_namespace()
    cluster.create_local("--synthetic", "15000x4000", "--scan-threads", 1)
    for name in cluster.scan_servers:
        cluster.replace_setting(name, "core_share", None)
    assign_group_ids(cluster)
    cluster.start_and_wait()
    stop_event = threading.Event()
    versions: list[int | None] = []
    query_costs: list[float] = []
    inject_fault(cluster)
    start_thread(send_puts, EditClient(cluster), stop_event, versions)

    def record_metrics() -> None:
        while not stop_event.wait(4):
            query_costs.append(cluster.read_metric("scan-1-r0-s0", "tpir_scan_query_cost_seconds") or 0)
            node_versions = {name: cluster.read_version(name) for name in ("scan-1-r0-s0", "scan-7-r0-s0", "relay-0")}
            log_message(node_versions, f"operator 1 needs {query_costs[-1] * 1e6:.0f} us for a query")

    start_thread(record_metrics)
    options = (
        "--rate",
        LOOKUPS_PER_SECOND,
        "--duration",
        DURATION_SECONDS,
        "--edits-per-hour",
        0,
        "--threads",
        1,
        "--lookup-timeout",
        30,
    )
    configs = (
        "--config",
        cluster.client_config,
        "--editor-config",
        cluster.editor_config,
        *{"--direct"} & set(sys.argv),
    )
    report = cluster.run_command("bench", *configs, *options, "--timeline", 4, timeout_seconds=200).stdout
    stop_event.set()
    require_condition(any(versions), "the feed wrote nothing")
    print(report)
    total = next(line for line in report.splitlines() if line.startswith("total:"))
    return not total.endswith(" 0 refused"), f"{total}; a query cost up to {max(query_costs) * 1e6:.0f} us"


run_scenario(check_refusals, RelayedCluster())
