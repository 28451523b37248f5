"""B5, B13, C13, C23: one shard that lags by a few seconds makes lookups time out although five honest operators serve.

Each operator has four shards. Operators 6 and 7 are down, edits flow, and the replies of operator 3's mirror reach its shard 1
after 2 s. `get_status` (scan/src/routes.rs) reports the version range of the answering process only, not the range that all
of the operator's shards serve. The other shards therefore claim versions that shard 1 refuses. No status names a version that
operator 3 can answer at, so every candidate of the client fails, and the next list of candidates is newer again.
With `--control`, all four shards lag by the same 2 s, which is the worse fault.
"""

import time
from collections import Counter

from tpir_cluster import BASE_PORT, Cluster, TcpProxy, create_records, require_condition, run_edits, run_scenario

READER_COUNT = 20
FEED_DELAY_S = 2


def check_lookups(is_control):
    with Cluster(create_records(), shard_count=4) as cluster:
        proxy = TcpProxy(BASE_PORT + 200, cluster.list_nodes(3, role="mirror")[0].port)
        for node in cluster.list_nodes(3, role="scan"):
            if node.shard_index == 1 or is_control:
                node.add_setting("scan", f'mirror_address = "{proxy.address}"')
        cluster.start_nodes()
        for node in cluster.list_nodes(6, 7):
            node.stop_process()
        proxy.delay_s = FEED_DELAY_S
        with run_edits(cluster) as versions:
            time.sleep(3 * FEED_DELAY_S)
            replies = cluster.run_lookups("key-1", READER_COUNT, concurrency=READER_COUNT)
            require_condition(len(versions) > 20, "edits were not acknowledged")
            live_nodes = [node for node in cluster.scan_servers if node.operator <= 5]
            require_condition(
                all(node.is_ready() for node in live_nodes), "a scan server of operators 1 to 5 is not ready"
            )
        print([(reply.get("code", reply["status"]), reply["elapsed_s"]) for reply in replies])
        refusals = [
            reply for reply in replies if reply["status"] == "refused" and reply["code"] != "decoding_timed_out"
        ]
        codes = dict(Counter(reply["code"] for reply in refusals))
        return (
            bool(refusals),
            f"{len(refusals)} of {READER_COUNT} lookups refused {codes} with five ready operators at most {2 * FEED_DELAY_S} s apart",
        )


run_scenario(check_lookups)
