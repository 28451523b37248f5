"""B5, C13, C22: after a client's connections die silently, its lookups time out although seven honest operators are reachable.

The client makes five lookups a second. Its open connections stop delivering packets, as after a NAT rebinding or a change of
network, and new connections work. `Shared::await_reply` (client/src/native/client.rs) measures the progress of a request by the
bytes received from its endpoint on any connection. The replies to later lookups on the new connection thus count as progress of the
requests on the dead one, which postpones both their 10 s idle timeout and `Round::compute_stall_deadline` until the lookup's
own timeout. With `--control`, the connections are closed instead.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from tpir_cluster import (
    BASE_PORT,
    Cluster,
    create_records,
    import_bindings,
    require_condition,
    route_through_proxy,
    run_scenario,
)

LOOKUP_COUNT, LOOKUP_INTERVAL_S = 175, 0.2


def check_lookups(is_control):
    with Cluster(create_records()) as cluster:
        tpir = import_bindings(cluster)
        proxies = [
            route_through_proxy(cluster, node, BASE_PORT + 200 + index)
            for index, node in enumerate(cluster.scan_servers)
        ]
        cluster.start_nodes()
        client = tpir.Client.from_config_file(str(cluster.client_config))

        def run_lookup():
            started_s = time.monotonic()
            try:
                client.get("key-1")
                return "found", time.monotonic() - started_s
            except tpir.RefusalError as refusal:
                return refusal.code, time.monotonic() - started_s

        require_condition([run_lookup()[0] for _ in range(30)].count("found") > 25, "lookups fail before the fault")
        for proxy in proxies:
            proxy.drop_connections(is_silent=not is_control)
        with ThreadPoolExecutor(LOOKUP_COUNT) as executor:
            futures = [time.sleep(LOOKUP_INTERVAL_S) or executor.submit(run_lookup) for _ in range(LOOKUP_COUNT)]
            results = [future.result() for future in futures]
        print([(code, round(latency_s)) for code, latency_s in results[:50:2]])
        counts = Counter(code for code, _ in results)
        summary = f"{dict(counts)}, maximum latency {max(latency_s for _, latency_s in results):.1f} s, with seven operators reachable throughout"
        return bool(counts.keys() - {"found", "decoding_timed_out"}), summary


run_scenario(check_lookups)
