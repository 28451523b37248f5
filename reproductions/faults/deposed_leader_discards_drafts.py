"""A leader that is cut off from the other replicas keeps ordering the mirrors to discard the new leader's draft.

Promises: R5, E21, E22, E23, S9. Needs root and nftables.

The leader is cut off from the other replicas while one edit is in progress; the mirrors still reach it. The majority
elects a leader and accepts edits. Every mirror then alternates between the two leaders' draft orders.
With --control, the old leader is killed after the same partition.
"""

import random
import subprocess
import threading
import time

from tpir_cluster import TPIR, Cluster, block_connections, enter_network_namespace, require_condition, run_scenario

RECORD_COUNT = 20_000


def run_relayout_beside_deposed_leader(is_control: bool) -> tuple[bool, str]:
    generator = random.Random(1)
    with Cluster(
        [{"key": f"key-{index}", "value": generator.randbytes(500).hex()} for index in range(RECORD_COUNT)]
    ) as cluster:
        for index, node in enumerate(cluster.nodes):
            node.group_id = 5000 + index
        cluster.start_nodes()
        require_condition(cluster.put_record("first", "value"), "the first edit failed")
        old_leader = next(node for node in cluster.publishers if node.fetch_metric("tpir_publisher_is_leader"))
        cluster.publishers.remove(old_leader)
        partition_thread = threading.Thread(
            target=lambda: (
                block_connections([old_leader], cluster.publishers),
                block_connections(cluster.publishers, [old_leader]),
            )
        )
        partition_thread.start()
        while (
            cluster.send_api_request(
                old_leader, "/v1/edits", {"operations": [{"op": "delete", "key": "absent"}]}, timeout_s=3
            )[0]
            == 200
        ):
            pass
        partition_thread.join()
        require_condition(cluster.put_record("second", "value"), "the majority accepts no edit")
        if is_control:
            old_leader.stop_process()

        started_s = time.monotonic()
        result = subprocess.run(
            [TPIR, "table", "relayout", "--config", cluster.editor_config], capture_output=True, text=True, timeout=300
        )
        elapsed_s = time.monotonic() - started_s
        time.sleep(3)
        download_counts = [
            (node.directory / "node.log").read_text().count("downloaded the draft") for node in cluster.mirrors
        ]
        reload_counts = [int(node.fetch_metric("tpir_scan_matrix_loads_total")) - 1 for node in cluster.scan_servers]
        summary = (
            f"the relayout exited with {result.returncode} after {elapsed_s:.0f} s ({result.stderr.splitlines()[-1]}); "
            f"draft downloads by mirror: {download_counts}; reloads by scan server: {reload_counts}"
        )
        return result.returncode != 0 or max(download_counts) > 2 or any(reload_counts), summary


enter_network_namespace()
run_scenario(run_relayout_beside_deposed_leader)
