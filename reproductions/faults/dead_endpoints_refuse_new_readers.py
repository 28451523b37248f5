"""B5, C13, C15: new readers are refused as `unavailable` although all seven operators are honest, reachable and idle.

`client.toml` lists four replicas of each operator, and three of them have been stopped with SIGTERM, as after a scale-down.
`RetryPolicy::record_failed_round` (client/src/sans_io/retry.rs) takes refused connections at five operators for shedding
(`is_shut_out`) and ends the lookup after two head rounds, although `lacks_endpoints` is false: each operator still has
endpoints that the client has never tried. With `--control`, no replica is stopped.
"""

import signal
from collections import Counter

from tpir_cluster import Cluster, create_records, require_condition, run_scenario, wait_until

LOOKUP_COUNT = 600


def check_lookups(is_control):
    with Cluster(create_records(), replica_count=4) as cluster:
        cluster.start_nodes()
        drained_nodes = [node for node in cluster.scan_servers if node.replica_index > 0 and not is_control]
        for node in drained_nodes:
            node.send_signal(signal.SIGTERM)
        require_condition(
            wait_until(lambda: not any(node.is_running() for node in drained_nodes), 30), "a replica did not drain"
        )
        survivors = [node for node in cluster.scan_servers if node.is_running()]
        require_condition(all(node.is_ready() for node in survivors), "a surviving replica is not ready")
        replies = cluster.run_lookups("key-1", LOOKUP_COUNT, concurrency=6)
        refusals = [
            reply for reply in replies if reply["status"] == "refused" and reply["code"] != "decoding_timed_out"
        ]
        require_condition(all(node.is_ready() for node in survivors), "a surviving replica stopped serving")
        if refusals:
            print(refusals[0])
        codes = dict(Counter(reply["code"] for reply in refusals))
        return bool(
            refusals
        ), f"{len(refusals)} of {LOOKUP_COUNT} lookups refused {codes} with seven honest operators serving"


run_scenario(check_lookups)
