"""F202: one replica with the `raft.redb` of another table replaces the healthy replicas' logs, and edits stop for good.

Promises: R13 ("Another table: it exits and keeps the data"), R4, R6.

Cause: the fix of F20. Neither `raft.redb` nor `LogSummary` names its table, and the log with the higher version always wins.
The healthy replicas durably install the foreign checkpoint, and every leader then waits in `catch_up_with_commit` for a
version that this table has never had.

A follower is restored from the previous deployment's backup. It exits twice, and the operator removes the file that each error
is about. With --control, the operator removes `raft.redb` too.
"""

import shutil
import signal
import time

from storage_cluster import Cluster, require_condition, run_scenario, run_tpir, wait_until


def restart_leader(cluster: Cluster) -> None:
    leader = require_condition(wait_until(cluster.find_leader, 30), "no leader")
    cluster.stop_nodes(leader, signal_number=signal.SIGTERM)
    cluster.start_nodes(leader)


def run_restore(is_control: bool) -> tuple[bool, str]:
    with Cluster() as previous, Cluster() as cluster:
        previous.start_nodes(*previous.publishers, *previous.mirrors)
        for index in range(4):
            previous.wait_until_ready(*previous.publishers)
            restart_leader(previous)
            previous.put_records(f"previous-{index}", 3)
        previous.stop_nodes(*previous.processes)

        cluster.start_nodes()
        cluster.wait_until_ready()
        cluster.put_records("current", 3)
        leader = require_condition(wait_until(cluster.find_leader, 30), "no leader")
        name = next(name for name in cluster.publishers if name != leader)
        data_directory = cluster.get_data_directory(name)
        cluster.stop_nodes(name)
        shutil.rmtree(data_directory)
        shutil.copytree(previous.get_data_directory(name), data_directory)
        for pattern in ("table-*", "history.redb"):
            cluster.start_nodes(name)
            require_condition(wait_until(lambda: not cluster.is_running(name), 20), f"{pattern} was accepted")
            print(cluster.read_log(name).splitlines()[-1])
            for path in list(data_directory.glob(pattern)):
                path.rename(cluster.root_directory / path.name)
        if is_control:
            (data_directory / "raft.redb").unlink()
        cluster.start_nodes(name)
        time.sleep(10)
        if not cluster.is_running(name) and "raft.redb belongs to another table" in cluster.read_log(name):
            (data_directory / "raft.redb").rename(cluster.root_directory / "raft.redb")
            cluster.start_nodes(name)
            cluster.wait_until_ready(name)
        results = {"after its start": cluster.put_record("dose", "1")}
        cluster.stop_nodes(leader, signal_number=signal.SIGTERM)
        cluster.start_nodes(leader)
        results["after a restart of the leader"] = cluster.put_record("dose", "2")
        cluster.stop_nodes(*cluster.publishers)
        cluster.replace_disk(name)
        cluster.start_nodes(*cluster.publishers)
        results["after its disk is emptied and all restart"] = cluster.put_record("dose", "3")
        print(run_tpir("table", "recover", "--config", cluster.get_config_path(name)).stdout.strip())
        return not all(results.values()), f"acknowledged versions: {results}"


run_scenario(run_restore)
