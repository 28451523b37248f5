"""F763: a healthy publisher group gets no receipts from mirrors that list more than twice its size.

Promises R4 and O10. The owner runs one replica, and distributes `publishers` with two more addresses before it adds them. Once
three mirrors have restarted with that file, no edit is acknowledged.

--shrink instead follows the runbook from five replicas to three and then to two. Neither step removes most replicas, so no
mirror restarts. With --control, the mirrors restart with the group's own `publishers`.
"""

import json
import re
import signal
import sys
import time

from storage_cluster import Cluster, run_scenario


def write_publishers(cluster: Cluster, names: list[str], replica_count: int) -> None:
    addresses = [cluster.read_setting(f"publisher-{index}", "listen") for index in range(replica_count)]
    for path in (cluster.directory / name / "deployment.toml" for name in names):
        path.write_text(re.sub(r"publishers = \[[^\]]*\]", f"publishers = {json.dumps(addresses)}", path.read_text()))


def restart_mirrors(cluster: Cluster, replica_count: int) -> None:
    write_publishers(cluster, cluster.mirrors, replica_count)
    for name in cluster.mirrors:
        cluster.stop_nodes(name, signal_number=signal.SIGTERM)
        cluster.start_nodes(name)
        cluster.wait_until_ready(name)


def run_group_change(is_control: bool) -> tuple[bool, str]:
    is_shrink = "--shrink" in sys.argv
    with Cluster(replica_count=5 if is_shrink else 1) as cluster:
        cluster.start_nodes()
        cluster.wait_until_ready()
        cluster.put_records("first", 1)
        for replica_count in (3, 2) if is_shrink else ():
            cluster.put_records(f"before-{replica_count}", 1)
            cluster.wait_until_ready()
            cluster.stop_nodes(*cluster.publishers, signal_number=signal.SIGTERM)
            del cluster.publishers[replica_count:]
            write_publishers(cluster, cluster.publishers, replica_count)
            for name in cluster.publishers:
                (cluster.get_data_directory(name) / "raft.redb").unlink()
            cluster.start_nodes(*cluster.publishers)
        if is_control or not is_shrink:
            restart_mirrors(cluster, len(cluster.publishers) if is_control else 3)
        time.sleep(2)
        version = cluster.put_record("dose", "5 mg", timeout_seconds=30)
        return version is None, f"with every node running, the put returned version {version}: {cluster.last_error}"


run_scenario(run_group_change)
