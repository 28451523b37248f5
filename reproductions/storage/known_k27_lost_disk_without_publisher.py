"""K27: with no publisher, five running operators refuse lookups if one mirror's files were restored from a copy.

Promise: B5. Cause: `HeadClaims::get_status` (replication/src/head_claims.rs) needs five intact mirrors, and a mirror with
a copied high-water mark is not intact, although it holds the newest acknowledged version.

With --control, the mirror keeps its original files.
"""

import shutil

from fixture.cluster import Cluster, run_scenario
from fixture.scenario import IS_CONTROL, Verdict, wait_until


def run_restart(cluster: Cluster) -> Verdict:
    cluster.create_local("--synthetic", "2000x500")
    cluster.start_and_wait()
    version = cluster.put_records("first", 3)
    cluster.wait_for_mirrors(version)
    cluster.stop_nodes(*cluster.publishers, *cluster.mirrors[5:], *cluster.scan_servers[5:])
    cluster.terminate_nodes("mirror-1")
    if not IS_CONTROL:
        original_directory = (cluster.directory / "mirror-1").rename(cluster.root_directory / "original")
        shutil.copytree(original_directory, cluster.directory / "mirror-1")
    cluster.start_nodes("mirror-1")

    def get_status() -> str:
        return str(cluster.run_lookup("first-0", "--timeout", 5)["status"])

    is_refused = wait_until(lambda: get_status() == "refused", 45, 2)
    if is_refused and not wait_until(lambda: get_status() == "found", 30, 2):
        return True, "five honest operators with the newest version run, and lookups were refused for 30 s and more"
    return False, "lookups succeed"


run_scenario(run_restart, Cluster())
