"""F402: a replica that was cut off, and not restarted, continues an old table after the others were restored from backups.

Promises: R2 (restored backups lose nothing while one copy survives), R3, R7, B9.

Cause: `poll_sources` asks no other replica if the leader has seen a leader and its own mark is complete, so
`are_most_marks_incomplete` is false and any five mirrors suffice.

With --lost-disks, the nodes get empty disks instead of backups. With --control, the replica restarts when the partition ends.
"""

import shutil
import sys
import time

from storage_cluster import (
    Cluster,
    block_connections,
    enter_network_namespace,
    require_condition,
    run_scenario,
    wait_until,
)


def run_partition(is_control: bool) -> tuple[bool, str]:
    enter_network_namespace()
    with Cluster() as cluster:
        nodes = cluster.publishers + cluster.mirrors
        cluster.group_ids = {name: 5000 + index for index, name in enumerate(nodes)}
        cluster.start_nodes(*nodes)
        cluster.wait_until_ready(*nodes)
        require_condition(cluster.put_record("dose", "500 mg"), "the first put failed")
        leader = require_condition(wait_until(cluster.find_leader, 10), "there is no leader")
        follower = next(name for name in cluster.publishers if name != leader)
        minority, holders = [follower, *cluster.mirrors[5:]], cluster.mirrors[3:5]
        majority = [name for name in nodes if name not in minority]
        restored_nodes = [name for name in majority if name not in holders]
        time.sleep(3)
        for name in restored_nodes:
            shutil.copytree(cluster.directory / name, cluster.root_directory / name)

        links = [(source, target) for source in minority for target in majority]
        block_connections(cluster, links + [(target, source) for source, target in links])
        version = require_condition(cluster.put_record("dose", "5 mg"), "the correction failed")
        cluster.stop_nodes(*majority)
        for name in restored_nodes:
            if "--lost-disks" in sys.argv:
                cluster.replace_disk(name)
            else:
                shutil.rmtree(cluster.directory / name)
                shutil.copytree(cluster.root_directory / name, cluster.directory / name)
        time.sleep(5)
        block_connections(cluster, [])
        if is_control:
            cluster.stop_nodes(follower)
            cluster.start_nodes(follower)
        cluster.start_nodes(*restored_nodes)
        early_version = cluster.put_record("other", "first", timeout_seconds=25)

        cluster.start_nodes(*holders)
        require_condition(cluster.put_record("other", "second"), "no put succeeds with all seven mirrors")
        time.sleep(5)
        cluster.start_nodes(*cluster.scan_servers)
        cluster.wait_until_ready()
        result = cluster.look_up_record("dose")
        require_condition(result.returncode == 0, result.stderr)
        return result.stdout.strip() != "5 mg", (
            f"version {version} (5 mg) was acknowledged, and {holders} kept it; while they were down, a put returned "
            f"version {early_version}; with all nodes running, a lookup returns {result.stdout.strip()!r}"
        )


run_scenario(run_partition)
