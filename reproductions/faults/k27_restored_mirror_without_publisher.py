"""B5 (K27): with no publisher, five honest and reachable operators refuse lookups after one restores its mirror from a current copy.

The copy of the high-water mark makes the mirror count as having lost its disk, so `HeadClaims::get_status`
(replication/src/head_claims.rs) needs five other intact mirrors, and only four run. With `--control`, the mirror restarts on
its original files.
"""

import shutil
import signal
import time

from tpir_cluster import Cluster, create_records, require_condition, run_scenario


def check_lookups(is_control):
    with Cluster(create_records()) as cluster:
        cluster.start_nodes()
        require_condition(cluster.put_record("key-1", "edited"), "the edit was not acknowledged")
        time.sleep(2)
        for node in cluster.publishers + cluster.list_nodes(6, 7):
            node.stop_process()
        require_condition(cluster.run_lookup("key-1")["status"] == "found", "five operators do not serve")
        mirror = cluster.list_nodes(3, role="mirror")[0]
        mirror.stop_process(signal.SIGTERM)
        if not is_control:
            backup_directory = mirror.directory.rename(cluster.root_directory / "backup")
            shutil.copytree(backup_directory, mirror.directory)
        mirror.start_process()
        time.sleep(50)
        replies = cluster.run_lookups("key-1", 10)
        refusals = [
            reply for reply in replies if reply["status"] == "refused" and reply["code"] != "decoding_timed_out"
        ]
        return bool(
            refusals
        ), f"{len(refusals)} of 10 lookups refused 50 s after the restart {[reply['reason'] for reply in refusals[:1]]}"


run_scenario(check_lookups)
