"""A replica that was stopped while the others were restored from backups never rejoins correctly.

Promises: R1 (a majority of the publishers has fsynced an acknowledged edit), R6; replication.md allows a start from a
backup "while each other one is reachable or stopped".

Cause: the restored majority reuses terms and log ids of the lost timeline, and raft.redb has no identifier of the group's
incarnation. The returning replica either takes new entries for ones that it has, and acknowledges them without storing
them while it stays ready at its old version, or it is asked to append below its commit index and a replica exits.

With --control, the four replicas keep their disks.
"""

import shutil
import signal

from storage_cluster import Cluster, run_scenario, wait_until

RETURNING_NAME = "publisher-4"


def run_return(is_control):
    with Cluster(replica_count=5) as cluster:
        cluster.start_nodes(*cluster.publishers, *cluster.mirrors)
        cluster.wait_until_ready(*cluster.publishers, *cluster.mirrors)
        cluster.put_records("first", 3)
        for name in cluster.publishers[:4]:
            cluster.stop_nodes(name, signal_number=signal.SIGTERM)
            shutil.copytree(cluster.get_data_directory(name), cluster.root_directory / name)
            cluster.start_nodes(name)
            cluster.wait_until_ready(name)
        cluster.put_records("second", 100)
        cluster.stop_nodes(*cluster.publishers)
        for name in [] if is_control else cluster.publishers[:4]:
            shutil.rmtree(cluster.get_data_directory(name))
            shutil.copytree(cluster.root_directory / name, cluster.get_data_directory(name))
        # Restored replicas wait for every other one, so an empty replacement stands in until the intact host returns.
        node_directory, intact_directory = cluster.directory / RETURNING_NAME, cluster.root_directory / "intact"
        node_directory.rename(intact_directory)
        shutil.copytree(intact_directory, node_directory)
        cluster.replace_disk(RETURNING_NAME)
        cluster.start_nodes(*cluster.publishers)
        cluster.wait_until_ready(*cluster.publishers)
        cluster.stop_nodes(RETURNING_NAME)
        shutil.rmtree(node_directory)
        intact_directory.rename(node_directory)
        version = cluster.put_records("third", 5)

        exited_names = []

        def has_group_converged():
            for name in cluster.publishers:
                if not cluster.is_running(name):
                    exited_names.append(name)
                    cluster.start_nodes(name)
            cluster.put_record("fourth", "value", timeout_seconds=3)
            return all(
                (cluster.read_metric(name, "tpir_publisher_version") or 0) > version for name in cluster.publishers
            )

        cluster.start_nodes(RETURNING_NAME)
        has_converged = wait_until(has_group_converged, 30, 1)
        versions = [cluster.read_metric(name, "tpir_publisher_version") for name in cluster.publishers]
        return bool(exited_names) or not has_converged, (
            f"the replicas have the versions {versions}; {RETURNING_NAME} is ready: {cluster.is_ready(RETURNING_NAME)}; "
            f"{len(exited_names)} exits of {sorted(set(exited_names))}"
        )


run_scenario(run_return)
