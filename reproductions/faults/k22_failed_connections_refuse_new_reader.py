"""B5, C13 (K22): with two operators down, a brief failure to connect to a third refuses a new reader within 100 ms.

The first one, then the first two, connections of a reader to operator 3 are closed; the next would succeed.
`RetryPolicy::record_failed_round` (client/src/sans_io/retry.rs) allows two rounds, 25 to 75 ms apart, of the 30 s timeout, and
only one if any operator advises `min-priority`. With `--control`, no connection is closed.
"""

from tpir_cluster import BASE_PORT, Cluster, TcpProxy, create_records, replace_address, run_scenario

LOOKUP_COUNT = 20


def check_lookups(is_control):
    with Cluster(create_records()) as cluster:
        cluster.start_nodes()
        scan_server = cluster.list_nodes(3, role="scan")[0]
        proxy = TcpProxy(BASE_PORT + 200, scan_server.port)
        replace_address(cluster.client_config, scan_server.port, proxy.address)
        for node in cluster.list_nodes(6, 7):
            node.stop_process()
        refusal_counts = {}
        for rejection_count in (1, 2):
            replies = []
            for _ in range(LOOKUP_COUNT):
                proxy.rejection_count = 0 if is_control else rejection_count
                replies.append(cluster.run_lookup("key-1"))
            refusals = [reply for reply in replies if reply.get("code") == "unavailable"]
            refusal_counts[rejection_count] = len(refusals)
            print(rejection_count, refusals[:1])
        return any(
            refusal_counts.values()
        ), f"refusals of {LOOKUP_COUNT} lookups, by number of closed connections: {refusal_counts}"


run_scenario(check_lookups)
