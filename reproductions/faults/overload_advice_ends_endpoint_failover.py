"""B5, C13, C16: one lying operator makes new readers refuse lookups although six honest operators serve.

Each operator has two shards and two replicas, and has lost one replica of each shard, so every shard is served. Operator 7
advises `min-priority`. `RetryPolicy::record_failed_round` (client/src/sans_io/retry.rs) sets `is_shut_out` on the advice of
a single operator, which lowers the limit on head rounds from 6 to 2. The client then refuses as `unavailable` without
having tried the live endpoints. With `--control`, operator 7 corrupts its answers instead and gives no such advice.
"""

from collections import Counter

from tpir_cluster import BASE_PORT, Cluster, create_records, require_condition, run_scenario, wait_until

LOOKUP_COUNT = 300


def check_lookups(is_control):
    with Cluster(create_records(), shard_count=2, replica_count=2) as cluster:
        cluster.start_nodes()
        # The lying proxy forwards to replica 0 of its operator.
        for node in cluster.scan_servers:
            if node.replica_index == 1:
                node.stop_process()
        survivors = [node for node in cluster.scan_servers if node.is_running()]
        require_condition(
            wait_until(lambda: all(node.is_ready() for node in survivors), 20), "a surviving replica is not ready"
        )
        _, config_file = cluster.start_liars([7], "single-bit" if is_control else "false-min-priority", BASE_PORT + 200)
        replies = cluster.run_lookups("key-1", LOOKUP_COUNT, config_file)
        refusals = [
            reply for reply in replies if reply["status"] == "refused" and reply["code"] != "decoding_timed_out"
        ]
        require_condition(all(node.is_ready() for node in survivors), "a surviving replica stopped serving")
        if refusals:
            print(refusals[0])
        codes = dict(Counter(reply["code"] for reply in refusals))
        return bool(
            refusals
        ), f"{len(refusals)} of {LOOKUP_COUNT} lookups refused {codes} with six honest operators serving"


run_scenario(check_lookups)
