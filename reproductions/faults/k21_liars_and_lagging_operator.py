"""B5, C13 (K21): two liars and one honest operator that lags make a client with concurrent lookups time out.

Operators 6 and 7 report true versions, but answer for only 0.12 s in every 4 s, and operator 3's feed lags by 6 to 12 s. A lookup that those two answer raises the shared
floor above operator 3's newest version, and every other lookup must wait for that operator, by which time the floor has risen again
(client/src/sans_io/lookup.rs, `restart_above_floor`). With `--control`, operator 3 does not lag.
"""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from tpir_cluster import (
    BASE_PORT,
    Cluster,
    TcpProxy,
    create_records,
    import_bindings,
    route_through_proxy,
    run_edits,
    run_scenario,
)

FEED_DELAY_S, REFUSING_S, SERVING_S = 6, 4, 0.12
LOOKUP_COUNT, LOOKUP_INTERVAL_S = 900, 0.05


def check_lookups(is_control):
    with Cluster(create_records()) as cluster:
        tpir = import_bindings(cluster)
        proxy = TcpProxy(BASE_PORT + 210, cluster.list_nodes(3, role="mirror")[0].port)
        cluster.list_nodes(3, role="scan")[0].add_setting("scan", f'mirror_address = "{proxy.address}"')
        faulty_proxies = [
            route_through_proxy(cluster, node, BASE_PORT + 200 + node.operator)
            for node in cluster.list_nodes(6, 7, role="scan")
        ]
        cluster.start_nodes()
        client = tpir.Client.from_config_file(str(cluster.client_config))

        cluster.start_liars([6, 7], "false-refusals", BASE_PORT + 220)
        honest_ports, lying_ports = (
            [faulty_proxy.target_port for faulty_proxy in faulty_proxies],
            [BASE_PORT + 220, BASE_PORT + 221],
        )

        def serve_intermittently():
            for ports, duration_s in [(lying_ports, REFUSING_S), (honest_ports, SERVING_S)] * 100:
                for faulty_proxy, port in zip(faulty_proxies, ports):
                    faulty_proxy.target_port = port
                    faulty_proxy.drop_connections(is_silent=False)
                time.sleep(duration_s)

        threading.Thread(target=serve_intermittently, daemon=True).start()
        proxy.delay_s = 0 if is_control else FEED_DELAY_S

        def run_lookup():
            started_s = time.monotonic()
            try:
                client.get("key-1")
                return "found", time.monotonic() - started_s
            except tpir.RefusalError as refusal:
                return refusal.code, time.monotonic() - started_s

        with run_edits(cluster), ThreadPoolExecutor(800) as executor:
            time.sleep(2 * FEED_DELAY_S)
            futures = [time.sleep(LOOKUP_INTERVAL_S) or executor.submit(run_lookup) for _ in range(LOOKUP_COUNT)]
            results = [future.result() for future in futures]
        counts = Counter(code for code, _ in results)
        return bool(
            counts.keys() - {"found", "decoding_timed_out"}
        ), f"{dict(counts)}, maximum latency {max(latency for _, latency in results):.1f} s"


run_scenario(check_lookups)
