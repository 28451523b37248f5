"""R4, R5, P5: edits stop for as long as a replica that cannot open connections to three mirrors is the Raft leader.

All three replicas are connected and all seven mirrors reach each of them. Replica 0 cannot connect to mirrors 1 to 3, as after
a failure of its resolver, NAT or egress rules. When it is elected, `compare_with_mirrors` (leader/mirror_comparison.rs) waits
for ever, and `transfer_leadership_if_impaired` (leader/connectivity.rs) checks only the disk and the inbound receipts, so
it never hands over to a healthy replica. With `--control`, those mirrors cannot connect to it either, which is the worse fault.
Needs root, for a network namespace with nftables rules.
"""

import signal
import time

from tpir_cluster import (
    Cluster,
    block_connections,
    create_records,
    enter_network_namespace,
    require_condition,
    run_scenario,
    wait_until,
)

EDIT_TIMEOUT_S = 60


def count_elections(node):
    return (node.directory / "node.log").read_text().count("leading the Raft group")


def check_edits(is_control):
    enter_network_namespace()
    with Cluster(create_records()) as cluster:
        for index, node in enumerate(cluster.nodes):
            node.group_id = 5000 + index
        cluster.start_nodes()
        require_condition(cluster.put_record("key-1", "before"), "the first edit was not acknowledged")
        impaired_replica, mirrors = cluster.publishers[0], cluster.mirrors[:3]
        block_connections([impaired_replica], mirrors)
        if is_control:
            block_connections(mirrors, [impaired_replica])
        time.sleep(8)
        election_count = count_elections(impaired_replica)
        for _ in range(20):
            leaders = [
                node
                for node in cluster.publishers
                if cluster.send_api_request(node, "/v1/table", timeout_s=2)[0] == 200
            ]
            for leader in leaders:
                leader.stop_process(signal.SIGKILL)
                time.sleep(3)
                cluster.start_nodes([leader])
            if wait_until(lambda: count_elections(impaired_replica) > election_count, 1):
                break
        require_condition(count_elections(impaired_replica) > election_count, "replica 0 was never elected")
        started_s = time.monotonic()
        version = cluster.put_record("key-1", "after", timeout_s=EDIT_TIMEOUT_S)
        elapsed_s = time.monotonic() - started_s
        for node in cluster.publishers:
            print(node.name, cluster.send_api_request(node, "/v1/status")[1])
        require_condition(all(node.is_ready() for node in cluster.mirrors), "a mirror is not ready")
        outcome = f"acknowledged in version {version}" if version else "not acknowledged"
        return (
            version is None,
            f"the edit was {outcome} after {elapsed_s:.0f} s, with three connected replicas that seven mirrors {'or four ' * is_control}reach",
        )


run_scenario(check_edits)
