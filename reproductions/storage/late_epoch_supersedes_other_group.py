"""F683: an epoch that the new group has logged before a crash later supersedes edits that the former group has acknowledged.

Promises B3 and O10. As in F645, the owner goes from five replicas to one, and the four that leave start again. Their site
is cut off for 8 s, so replica 0 gets receipts and logs its epoch. It crashes before it stores that version; a blocked
write fixes the moment. The partition ends, the four acknowledge edits, and the owner stops them.
Replica 0 restarts and signs its epoch, which the mirrors install.

Needs root, nft and cc. With --control, there is no partition.
"""

import json
import re
import signal
import time

from file_faults import HANG, clear_fault, preload_fault_library, set_fault
from storage_cluster import (
    Cluster,
    block_connections,
    enter_network_namespace,
    require_condition,
    run_scenario,
    wait_until,
)

EDIT_COUNT = 5


def run_group_change(is_control: bool) -> tuple[bool, str]:
    enter_network_namespace()
    with Cluster(replica_count=5) as cluster:
        remaining_name, *removed_names = cluster.publishers
        cluster.group_ids = {name: 5000 + index for index, name in enumerate(cluster.mirrors + removed_names)}
        preload_fault_library(cluster, [remaining_name])
        cluster.start_nodes()
        cluster.wait_until_ready()
        cluster.put_records("first", 3)
        cluster.stop_nodes(*cluster.publishers, signal_number=signal.SIGTERM)
        cluster.start_nodes(*removed_names)
        head_version = cluster.put_records("second", 1)
        path = cluster.directory / remaining_name / "deployment.toml"
        setting = f"publishers = {json.dumps([cluster.read_setting(remaining_name, 'listen')])}"
        path.write_text(re.sub(r"publishers = \[[^\]]*\]", setting, path.read_text()))
        (cluster.get_data_directory(remaining_name) / "raft.redb").unlink()
        cluster.start_nodes(remaining_name)
        wait_until(lambda: f'"accepting edits","version":{head_version},' in cluster.read_log(remaining_name), 10)
        set_fault(cluster, remaining_name, "write", "table-", HANG)
        if not is_control:
            links = [(mirror, name) for mirror in cluster.mirrors for name in removed_names]
            block_connections(cluster, links + [(name, remaining_name) for name in removed_names])
        time.sleep(8)
        cluster.stop_nodes(remaining_name)
        clear_fault(cluster, remaining_name)
        block_connections(cluster, [])
        acknowledged_version = cluster.put_records("dose", EDIT_COUNT)
        cluster.stop_nodes(*removed_names)
        cluster.restart_mirrors_with_deployment(path)
        cluster.start_nodes(remaining_name)
        version = require_condition(cluster.put_record("probe", "value"), "replica 0 accepts no edit")
        results = [cluster.look_up_record(f"dose-{index}", "--min-version", version) for index in range(EDIT_COUNT)]
        absent_count = sum(result.returncode == 1 for result in results)
        return absent_count > 0, (
            f"{absent_count} of {EDIT_COUNT} edits, acknowledged up to version {acknowledged_version}, are absent at {version}"
        )


run_scenario(run_group_change)
