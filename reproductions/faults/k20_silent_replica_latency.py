"""B5, B14, C24 (K20): with one of three replicas silent at each operator, new readers have a p99 latency of over 1 s.

A new reader draws a random endpoint of each operator, and `choose_head_action` (client/src/sans_io/heads.rs) tries another one only
after the default head latency, and not at all before a first head has arrived. With `--control`, those replicas are killed instead.
"""

import signal
import time

from tpir_cluster import Cluster, create_records, run_scenario

LOOKUP_COUNT = 600
MAX_LATENCY_S = 0.6


def check_lookups(is_control):
    with Cluster(create_records(), replica_count=3) as cluster:
        cluster.start_nodes()
        for node in cluster.scan_servers:
            if node.replica_index == 0:
                node.stop_process() if is_control else node.send_signal(signal.SIGSTOP)
        time.sleep(1)
        replies = cluster.run_lookups("key-1", LOOKUP_COUNT, concurrency=8)
        latencies_s = sorted(reply["elapsed_s"] for reply in replies)
        refusal_count = sum(reply["status"] == "refused" and reply["code"] != "decoding_timed_out" for reply in replies)
        p99_s = latencies_s[LOOKUP_COUNT * 99 // 100]
        return (
            p99_s > MAX_LATENCY_S or refusal_count > 0,
            f"p99 {p99_s} s, maximum {latencies_s[-1]} s, {refusal_count} of {LOOKUP_COUNT} refused",
        )


run_scenario(check_lookups)
