"""F404: one surviving, outdated replica makes the group lose an edit that survives the loss of every publisher disk.

Promises: R3 (two liars, two lost mirror disks and every publisher disk lost), R7, B9.

Cause: the outdated replica's mark yields `PublisherLog::Complete`. Although most marks are incomplete, `has_quorum` then
needs only three intact mirrors among five. Two that were down and one liar are enough.

Operator 3 lies with the unchanged program: it keeps an earlier node directory, and later runs its mirror from that.
With --control, the third replica loses its disk too.
"""

import shutil
import time

from surviving_edit import check_edit_survives

from fixture.cluster import Cluster, run_scenario
from fixture.scenario import IS_CONTROL, Verdict


def run_recovery(cluster: Cluster) -> Verdict:
    cluster.create_local("--synthetic", "2000x500")
    nodes = cluster.publishers + cluster.mirrors
    cluster.start_and_wait(*nodes)
    cluster.put_record("dose", "500 mg")
    time.sleep(3)
    liar, holders, outdated_nodes = "mirror-3", cluster.mirrors[3:5], ["publisher-2", *cluster.mirrors[5:]]
    liar_directory, kept_directory = cluster.directory / liar, cluster.root_directory / liar
    cluster.stop_nodes(liar)
    liar_directory.rename(kept_directory)
    shutil.copytree(kept_directory, liar_directory)
    cluster.start_and_wait(liar)

    cluster.stop_nodes(*outdated_nodes)
    version = cluster.put_record("dose", "5 mg")
    cluster.stop_nodes(*nodes)
    for name in cluster.publishers[: 3 if IS_CONTROL else 2] + cluster.mirrors[:2]:
        cluster.replace_disk(name)
    shutil.rmtree(liar_directory)
    kept_directory.rename(liar_directory)
    cluster.start_nodes(*(name for name in nodes if name not in holders))
    return check_edit_survives(cluster, version, holders)


run_scenario(run_recovery, Cluster())
