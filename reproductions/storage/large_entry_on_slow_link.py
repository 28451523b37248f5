"""One large version over a slow link between the replicas stops all edits for good.

Promises: R4 (edits work with a connected majority of replicas and five mirrors), R18 (a bulk release delays a single edit
by about one version), B3.

Cause: `Network::call` (publisher/src/raft/network.rs) cancels every RPC after a fixed 30 s, however much of it has been
sent, and starts again from the first byte. A request near the 16 MiB limit, or one version of an import, is one Raft entry of over
20 MB, which goes to
all followers at once. Heartbeats have their own connections, so the leader stays, and it plans nothing until that entry
is committed.

Needs root and tc, and runs in its own network namespace. What the replicas send to each other's listeners shares
8 Mbit/s, so the entry would reach all four followers in about 100 s. With --control, it shares 64 Mbit/s.
"""

import base64
import os
import random
import time

from storage_cluster import (
    Cluster,
    EditClient,
    count_limited_bytes,
    enter_network_namespace,
    limit_bandwidth,
    run_scenario,
)

RECORD_COUNT, VALUE_BYTES = 3000, 4000
EDIT_TIMEOUT_SECONDS = int(os.environ.get("EDIT_TIMEOUT_SECONDS", "125"))


def run_large_edit(is_control):
    enter_network_namespace()
    with Cluster(("--synthetic", f"{RECORD_COUNT}x{VALUE_BYTES}"), replica_count=5) as cluster:
        cluster.group_ids = dict.fromkeys(cluster.publishers, 40000)
        cluster.start_nodes(*cluster.publishers, *cluster.mirrors)
        cluster.wait_until_ready(*cluster.publishers, *cluster.mirrors)
        ports = ",".join(cluster.read_setting(name, "listen").split(":")[1] for name in cluster.publishers)
        limit_bandwidth(f"meta skgid 40000 tcp dport {{ {ports} }}", 64 if is_control else 8)
        first_version = cluster.put_records("first", 3)
        operations = [
            {
                "op": "put",
                "key": f"key-{index}",
                "value_base64": base64.b64encode(random.randbytes(VALUE_BYTES)).decode(),
            }
            for index in range(RECORD_COUNT)
        ]
        client = EditClient(cluster)
        client.replica_index = cluster.publishers.index(cluster.find_leader())
        status, text = client.send_request("/v1/edits", {"operations": operations})
        if status not in (200, 504):
            return False, f"the large request was refused: {status} {text}"

        started_at = time.monotonic()
        version = EditClient(cluster).apply_operations(
            [{"op": "put", "key": "dose", "value": "1 mg"}], "dose", EDIT_TIMEOUT_SECONDS
        )
        versions = [cluster.read_metric(name, "tpir_publisher_version") for name in cluster.publishers]
        return not version, (
            f"a single edit after the large request was {'' if version else 'not '}acknowledged within "
            f"{time.monotonic() - started_at:.0f} s; the replicas went from version {first_version} to {versions} "
            f"and sent {count_limited_bytes() >> 20} MiB; {sum(map(cluster.is_ready, cluster.publishers))} of 5 are ready"
        )


run_scenario(run_large_edit)
