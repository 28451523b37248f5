"""F404: one surviving, outdated replica makes the group lose an edit that survives the loss of every publisher disk.

Promises: R3 (two liars, two lost mirror disks and every publisher disk lost), R7, B9.

Cause: the outdated replica's mark yields `PublisherLog::Complete`. Although most marks are incomplete, `has_quorum` then
needs only three intact mirrors among five. Two that were down and one liar are enough.

Operator 3 lies with the unchanged program: it keeps an earlier node directory, and later runs its mirror from that.
With --control, the third replica loses its disk too.
"""

import shutil
import time

from storage_cluster import Cluster, require_condition, run_scenario


def run_recovery(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        nodes = cluster.publishers + cluster.mirrors
        cluster.start_nodes(*nodes)
        cluster.wait_until_ready(*nodes)
        require_condition(cluster.put_record("dose", "500 mg"), "the first put failed")
        time.sleep(3)
        liar, holders, outdated_nodes = "mirror-3", cluster.mirrors[3:5], ["publisher-2", *cluster.mirrors[5:]]
        liar_directory, kept_directory = cluster.directory / liar, cluster.root_directory / liar
        cluster.stop_nodes(liar)
        liar_directory.rename(kept_directory)
        shutil.copytree(kept_directory, liar_directory)
        cluster.start_nodes(liar)
        cluster.wait_until_ready(liar)

        cluster.stop_nodes(*outdated_nodes)
        version = require_condition(cluster.put_record("dose", "5 mg"), "the correction failed")
        cluster.stop_nodes(*nodes)
        for name in cluster.publishers[: 3 if is_control else 2] + cluster.mirrors[:2]:
            cluster.replace_disk(name)
        shutil.rmtree(liar_directory)
        kept_directory.rename(liar_directory)
        cluster.start_nodes(*(name for name in nodes if name not in holders))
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


run_scenario(run_recovery)
