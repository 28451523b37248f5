"""A replica that cannot open connections to three mirrors keeps the leadership for ever and accepts no edit.

Promises: R4 (edits work with a connected majority of replicas and five mirrors), R5.

Cause: a new leader's `compare_with_mirrors` (publisher/src/leader/mirror_comparison.rs) needs outbound connections to
five mirrors. `transfer_leadership_if_impaired` (leader/connectivity.rs) looks only at receipts, which arrive on inbound
connections. So one replica with a broken resolver, route or egress rule stops the edits of a healthy group.

Needs root and nft, and runs in its own network namespace. With --control, the mirrors cannot reach that replica either.
"""

import signal

from storage_cluster import (
    Cluster,
    EditClient,
    block_connections,
    enter_network_namespace,
    require_condition,
    run_scenario,
    run_tpir,
    wait_until,
)

IMPAIRED_NAME = "publisher-4"
EDIT_TIMEOUT_SECONDS = 60


def run_failovers(is_control):
    enter_network_namespace()
    with Cluster(replica_count=5) as cluster:
        cluster.group_ids = {name: 40000 + index for index, name in enumerate(cluster.publishers + cluster.mirrors)}
        cluster.start_nodes()
        cluster.wait_until_ready()
        cluster.put_records("first", 2)
        links = [(IMPAIRED_NAME, mirror) for mirror in cluster.mirrors[:3]]
        block_connections(cluster, links + [(target, source) for source, target in links if is_control])
        client = EditClient(cluster)
        for round_index in range(4):
            leader = require_condition(wait_until(cluster.find_leader, 20), "no leader")
            cluster.stop_nodes(leader, signal_number=signal.SIGTERM)
            cluster.start_nodes(leader)
            cluster.wait_until_ready(leader)
            operation = {"op": "put", "key": f"after-{round_index}", "value": "value"}
            if not client.apply_operations([operation], operation["key"], EDIT_TIMEOUT_SECONDS):
                ready_count = sum(map(cluster.is_ready, cluster.publishers + cluster.mirrors))
                advice = run_tpir(
                    "table", "recover", "--config", cluster.get_config_path("publisher-0")
                ).stdout.replace("\n", " / ")
                return True, (
                    f"no edit for {EDIT_TIMEOUT_SECONDS} s after restart {round_index + 1} of the leader, with {ready_count} of "
                    f"12 replicas and mirrors ready; `tpir table recover` says: {advice}"
                )
        term_count = cluster.read_log(IMPAIRED_NAME).count("leading the Raft group")
        require_condition(term_count, f"{IMPAIRED_NAME} never became the leader")
        return False, f"edits resumed after each of 4 restarts; {IMPAIRED_NAME} was elected {term_count} times"


run_scenario(run_failovers)
