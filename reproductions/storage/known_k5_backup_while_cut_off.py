"""K5: Raft loses a committed entry if a replica starts from a backup while it cannot reach the leader.

Promises: R1, R6; editing.md: a majority of the replicas fsyncs an edit's history before the acknowledgment.
Cause: `collect_vote_bound` (publisher/src/raft/vote_bound.rs) asks 3 of 4 replicas, and omits the leader, which still
counts the lost disk's reply.

Needs root and nft, and runs in its own network namespace. With --control, the replica restarts with its own disk.
"""

import concurrent.futures
import json
import shutil
import signal
import time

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


def run_restore(is_control):
    enter_network_namespace()
    with Cluster(replica_count=5) as cluster, concurrent.futures.ThreadPoolExecutor(1) as executor:
        cluster.group_ids = {name: 40000 + index for index, name in enumerate(cluster.publishers)}
        for name in cluster.publishers:
            cluster.replace_setting(name, "leader_lease_ms", 6000)
        cluster.start_nodes(*cluster.publishers, *cluster.mirrors)
        cluster.wait_until_ready(*cluster.publishers, *cluster.mirrors)
        cluster.put_records("first", 3)
        leader = require_condition(cluster.find_leader(), "no leader")
        restored_name, second_name, *other_names = [name for name in cluster.publishers if name != leader]
        cluster.stop_nodes(restored_name, signal_number=signal.SIGTERM)
        shutil.copytree(cluster.get_data_directory(restored_name), cluster.root_directory / "backup")
        cluster.start_nodes(restored_name)
        cluster.wait_until_ready(restored_name)
        cluster.put_records("second", 1)
        time.sleep(2)

        def cut_off_leader(*names):
            block_connections(cluster, [link for name in names for link in ((leader, name), (name, leader))])

        cut_off_leader(second_name, *other_names)
        client = EditClient(cluster)
        client.replica_index = cluster.publishers.index(leader)
        edit = executor.submit(
            client.send_request, "/v1/edits", {"operations": [{"op": "put", "key": "dose", "value": "1 mg"}]}
        )
        time.sleep(0.5)
        cut_off_leader(restored_name, second_name, *other_names)
        cluster.stop_nodes(restored_name)
        if not is_control:
            shutil.rmtree(cluster.get_data_directory(restored_name))
            shutil.copytree(cluster.root_directory / "backup", cluster.get_data_directory(restored_name))
        cluster.start_nodes(restored_name)
        time.sleep(1.5)
        cut_off_leader(restored_name, *other_names)
        status, text = edit.result()
        if status != 200:
            return False, f"the edit was not acknowledged: {status} {text}"
        cluster.stop_nodes(leader, second_name)
        if not wait_until(lambda: cluster.put_record("after", "value"), 30):
            # The restored replica may wait for every other one.
            cut_off_leader()
            cluster.start_nodes(leader, second_name)
            require_condition(wait_until(lambda: cluster.put_record("after", "value"), 90), "edits did not resume")
        history = json.loads(run_tpir("history", "dose", "--json", "--config", cluster.editor_config).stdout)
        return not history["edits"], (
            f"the edit was acknowledged with {text}; after two of five replicas stopped, its history has "
            f"{len(history['edits'])} edits and the gaps {history['gaps']}"
        )


run_scenario(run_restore)
