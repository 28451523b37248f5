"""F402: a replica that was cut off, and not restarted, continues an old table after the others were restored from backups.

Promises: R2 (restored backups lose nothing while one copy survives), R3, R7, B9.

Cause: `poll_sources` asks no other replica if the leader has seen a leader and its own mark is complete, so
`are_most_marks_incomplete` is false and any five mirrors suffice.

With --lost-disks, the nodes get empty disks instead of backups. With --control, the replica restarts when the partition ends.
"""

import shutil
import sys
import time

from surviving_edit import check_edit_survives

from fixture.cluster import Cluster, run_scenario
from fixture.network_faults import assign_group_ids, block_connections, enter_network_namespace
from fixture.scenario import IS_CONTROL, Verdict


def run_partition(cluster: Cluster) -> Verdict:
    enter_network_namespace()
    cluster.create_local("--synthetic", "2000x500")
    nodes = cluster.publishers + cluster.mirrors
    assign_group_ids(cluster)
    cluster.start_and_wait(*nodes)
    cluster.put_record("dose", "500 mg")
    leader = cluster.wait_for_leader()
    follower = next(name for name in cluster.publishers if name != leader)
    minority, holders = [follower, *cluster.mirrors[5:]], cluster.mirrors[3:5]
    majority = [name for name in nodes if name not in minority]
    restored_nodes = [name for name in majority if name not in holders]
    time.sleep(3)
    for name in restored_nodes:
        shutil.copytree(cluster.directory / name, cluster.root_directory / name)

    links = [(source, target) for source in minority for target in majority]
    block_connections(cluster, links + [(target, source) for source, target in links])
    version = cluster.put_record("dose", "5 mg")
    cluster.stop_nodes(*majority)
    for name in restored_nodes:
        if "--lost-disks" in sys.argv:
            cluster.replace_disk(name)
        else:
            shutil.rmtree(cluster.directory / name)
            shutil.copytree(cluster.root_directory / name, cluster.directory / name)
    time.sleep(5)
    block_connections(cluster, [])
    if IS_CONTROL:
        cluster.stop_nodes(follower)
        cluster.start_nodes(follower)
    cluster.start_nodes(*restored_nodes)
    return check_edit_survives(cluster, version, holders)


run_scenario(run_partition, Cluster())
