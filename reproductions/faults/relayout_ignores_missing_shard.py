"""F405: a relayout without --allow-missing-operators switches although three operators' shards lack the draft.

Promise: E21 (a relayout waits for all seven operators, and refuses no query).

Cause: `have_loaded_draft` checks that every shard is covered only if some server that polls is pending. A shard that has
not polled for 5 s is ignored, although its lease lets it answer for 30 s.

One shard of each of three operators loses its link to the mirror for about 15 s. With --control, both shards do.
"""

import subprocess
import time

from tpir_cluster import (
    TPIR,
    Cluster,
    block_connections,
    create_records,
    enter_network_namespace,
    require_condition,
    run_scenario,
)


def run_relayout(is_control: bool) -> tuple[bool, str]:
    with Cluster(create_records(), shard_count=2) as cluster:
        for index, node in enumerate(cluster.nodes):
            node.group_id = 5000 + index
        cluster.start_nodes()
        require_condition(cluster.put_record("dose", "5 mg"), "the put failed")
        shards = [node for node in cluster.list_nodes(5, 6, 7, role="scan") if is_control or node.shard_index == 1]
        block_connections(shards, cluster.mirrors)
        time.sleep(6)
        command = [TPIR, "table", "relayout", "--config", cluster.editor_config]
        relayout = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        cluster.helper_processes.append(relayout)
        time.sleep(9)
        early_exit_code = relayout.poll()
        subprocess.run(["nft", "delete", "table", "inet", "faults"], check=True)
        require_condition(relayout.wait(60) == 0, "the relayout failed")
        time.sleep(8)
        reloaded = [node.name for node in shards if node.fetch_metric("tpir_scan_matrix_loads_total") > 1]
        return early_exit_code == 0, (
            f"before the links returned, the relayout's exit code was {early_exit_code}; "
            f"these servers then dropped their matrix and loaded it again: {reloaded}"
        )


enter_network_namespace()
run_scenario(run_relayout)
