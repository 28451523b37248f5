"""After the round trip to the operators rises, a relay refuses lookups as `overloaded` until it is restarted.

Promises: B5 and C13 (lookups succeed while five operators are honest, reachable and below capacity), Y17 and Y19.

Steps: one relay serves 300 lookups a second on a small table. The round trip between it and the scan servers then rises by
300 ms, as after a route change, and the links stay open. 15 s later, the same load runs for 10 s. The control restarts the
relay after the rise, so it has the same round trip and load.

Cause: crates/owner/relay/src/latency.rs keeps the least latency since the link opened, which never rises. The relay counts
everything above it as a queue (link/mod.rs), so distance becomes a backlog of over 60%, and the load controller sheds. The same
minimum is the allowance for unconfirmed requests (link/mod.rs), so a healthy replica also counts as silent.
"""

import time

from fixture.cluster import run_scenario
from fixture.network_faults import enter_network_namespace
from fixture.readers import LookupLoad, LookupResult, Reader, summarize_results
from fixture.relays import RelayedCluster
from fixture.scenario import IS_CONTROL, Verdict, log_message, require_condition

ONE_WAY_DELAY_SECONDS = 0.15


def run_load(cluster: RelayedCluster, duration_seconds: float) -> list[LookupResult]:
    """Returns the results of 15 default clients that each make up to 20 lookups a second."""
    config_path = cluster.write_reader_config("reader")
    loads = [LookupLoad(Reader(cluster, config_path), 10, 0.5) for _ in range(15)]
    time.sleep(duration_seconds)
    for load in loads:
        load.is_stopped = True
    return [result for load in loads for result in load.stop()]


def raise_round_trip(cluster: RelayedCluster) -> Verdict:
    enter_network_namespace()
    cluster.create_local("--synthetic", "2000x200", relay_count=1)
    proxies = cluster.start_link_proxies()
    cluster.start_all()
    results = run_load(cluster, 3)
    require_condition(all(outcome == "found" for _, outcome, _ in results), summarize_results(results))
    for proxy in proxies:
        proxy.request_delay_seconds = proxy.reply_delay_seconds = ONE_WAY_DELAY_SECONDS
    if IS_CONTROL:
        cluster.restart_node(cluster.relays[0])
    log_message("first 15 s:", summarize_results(run_load(cluster, 15)))
    results = run_load(cluster, 10)
    refusal_count = sum(outcome != "found" for _, outcome, _ in results)
    return refusal_count > len(
        results
    ) // 100, f"{refusal_count} of {len(results)} refused: {summarize_results(results)}"


run_scenario(raise_round_trip, RelayedCluster())
