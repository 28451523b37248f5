"""K27: with no publisher, five running operators refuse lookups if one mirror's files were restored from a copy.

Promise: B5. Cause: `HeadClaims::get_status` (replication/src/head_claims.rs) needs five intact mirrors, and a mirror with
a copied high-water mark is not intact, although it holds the newest acknowledged version.

With --control, the mirror keeps its original files.
"""

import shutil
import signal

from storage_cluster import Cluster, run_scenario, wait_until


def run_restart(is_control):
    with Cluster() as cluster:
        cluster.start_nodes()
        cluster.wait_until_ready()
        version = cluster.put_records("first", 3)
        wait_until(
            lambda: all(cluster.read_metric(name, "tpir_mirror_version") == version for name in cluster.mirrors), 10
        )
        cluster.stop_nodes(*cluster.publishers, *cluster.mirrors[5:], *cluster.scan_servers[5:])
        cluster.stop_nodes("mirror-1", signal_number=signal.SIGTERM)
        if not is_control:
            original_directory = (cluster.directory / "mirror-1").rename(cluster.root_directory / "original")
            shutil.copytree(original_directory, cluster.directory / "mirror-1")
        cluster.start_nodes("mirror-1")
        is_refused = wait_until(lambda: cluster.look_up_record("first-0", "--timeout", "5").returncode == 3, 45, 2)
        if is_refused and not wait_until(
            lambda: cluster.look_up_record("first-0", "--timeout", "5").returncode == 0, 30, 2
        ):
            return True, "five honest operators with the newest version run, and lookups were refused for 30 s and more"
        return False, "lookups succeed"


run_scenario(run_restart)
