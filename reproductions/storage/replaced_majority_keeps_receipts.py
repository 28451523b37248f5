"""F761: if most replicas leave while others join, both groups get receipts, and acknowledged edits are lost.

Promises B3 and O10. The owner goes from five replicas to three: replica 0 stays, four leave, and two start at new addresses.
As in F645, the four that leave start again, and the mirrors have not restarted yet. The new group is not under half of the
listed publishers, so the mirrors send receipts to both groups. Its epoch supersedes what the former group has acknowledged.

It is a race. $EDITS_PER_SECOND is 4 by default, and the new group's fsyncs take $FSYNC_DELAY_MS, 50 by default.
With --same-size, four new replicas join. --control leaves the removed replicas stopped.
"""

import os
import random
import shutil
import sys
import threading
import time
import uuid

from fixture.cluster import Cluster, run_scenario
from fixture.disk_faults import preload_library, set_fault
from fixture.edit_api import EditClient
from fixture.scenario import BASE_PORT, IS_CONTROL, Verdict, require_condition, start_thread, wait_until

EDITS_PER_SECOND = float(os.environ.get("EDITS_PER_SECOND", "4"))
FORMER_COUNT, NEW_COUNT = 5, 5 if "--same-size" in sys.argv else 3


def put_new_keys(client: EditClient, versions: dict[str, int], stop_event: threading.Event) -> None:
    """Puts new keys, and records the version of each acknowledged one in `versions`."""

    def put_record() -> None:
        key = uuid.uuid4().hex
        if version := client.put_record(key, "5 mg", 0.4):
            versions[key] = version

    while not stop_event.wait(random.expovariate(EDITS_PER_SECOND)):
        threading.Thread(target=put_record, daemon=True).start()


def add_replicas(cluster: Cluster) -> None:
    """Enlarges the group to FORMER_COUNT replicas before its first start."""
    for index in range(len(cluster.publishers), FORMER_COUNT):
        name = f"publisher-{index}"
        shutil.copytree(cluster.directory / "publisher-1", cluster.directory / name)
        cluster.replace_setting(name, "replica_index", index)
        cluster.assign_port(name, BASE_PORT + 100 + 2 * index)
        cluster.publishers.append(name)
    cluster.write_publishers()


def configure_new_group(cluster: Cluster) -> list[str]:
    """Returns the names of the new group's replicas. All but replica 0 have new addresses and empty disks."""
    names = ["publisher-0", *(f"publisher-new{index}" for index in range(1, NEW_COUNT))]
    for index, name in enumerate(names[1:], 1):
        shutil.copytree(cluster.directory / "publisher-0", cluster.directory / name)
        cluster.replace_setting(name, "replica_index", index)
        cluster.assign_port(name, BASE_PORT + 120 + 2 * index)
        cluster.replace_disk(name)
    cluster.publishers = names
    cluster.write_publishers(names)
    (cluster.get_data_directory("publisher-0") / "raft.redb").unlink()
    return names


def run_group_change(cluster: Cluster) -> Verdict:
    cluster.create_local("--synthetic", "2000x500")
    add_replicas(cluster)
    cluster.start_and_wait()
    versions, stop_event = {"first-0": cluster.put_records("first", 1)}, threading.Event()
    removed_names = cluster.publishers[1:]
    cluster.terminate_nodes(*cluster.publishers)
    if not IS_CONTROL:
        cluster.start_nodes(*removed_names)
        versions["second-0"] = cluster.put_records("second", 1)
    editor_client = EditClient(cluster, 5)
    new_names = configure_new_group(cluster)
    start_thread(put_new_keys, editor_client, versions, stop_event)
    time.sleep(3)
    preload_library(cluster, new_names)
    for name in new_names:
        set_fault(cluster, name, "fsync", "/", int(os.environ.get("FSYNC_DELAY_MS", "50")))
    cluster.start_nodes(*new_names)
    early_version = cluster.try_put_record("early", "value", timeout_seconds=20)
    stop_event.set()
    cluster.stop_nodes(*removed_names)
    for name in cluster.mirrors:
        cluster.stop_nodes(name)
        cluster.copy_file("publisher-0/deployment.toml", name)
        cluster.start_nodes(name)
    version = wait_until(lambda: cluster.try_put_record("probe", "value", timeout_seconds=30), 40)
    require_condition(version, f"the new group accepts no edit: {cluster.read_log('publisher-0')[-800:]}")
    export = cluster.run_as_editor("export")
    lost_versions = [
        acknowledged_version
        for key, acknowledged_version in list(versions.items())
        if key not in export.stdout and cluster.run_lookup(key, "--min-version", version)["status"] == "not_found"
    ]
    return bool(lost_versions), (
        f"{len(lost_versions)} of {len(versions)} acknowledged edits, of versions {lost_versions}, are verified absent at "
        f"{version}; before any mirror restarted, the new group acknowledged version {early_version}"
    )


run_scenario(run_group_change, Cluster())
