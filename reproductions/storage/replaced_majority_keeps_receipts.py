"""F761: if most replicas leave while others join, both groups get receipts, and acknowledged edits are lost.

Promises B3 and O10. The owner goes from five replicas to three: replica 0 stays, four leave, and two start at new addresses.
As in F645, the four that leave start again, and the mirrors have not restarted yet. The new group is not under half of the
listed publishers, so the mirrors send receipts to both groups. Its epoch supersedes what the former group has acknowledged.

It is a race. $EDITS_PER_SECOND is 4 by default, and the new group's fsyncs take $FSYNC_DELAY_MS, 50 by default.
With --same-size, four new replicas join. --control leaves the removed replicas stopped.
"""

import json
import os
import random
import re
import shutil
import signal
import sys
import threading
import time
import uuid

from storage_cluster import (
    BASE_PORT,
    Cluster,
    EditClient,
    build_disk_fault_library,
    require_condition,
    run_scenario,
    run_tpir,
    wait_until,
)

EDITS_PER_SECOND = float(os.environ.get("EDITS_PER_SECOND", "4"))
FORMER_COUNT, NEW_COUNT = 5, 5 if "--same-size" in sys.argv else 3


def generate_edits(cluster: Cluster, versions: dict[str, int], stop_event: threading.Event) -> None:
    """Puts new keys, and records the version of each acknowledged one in `versions`."""

    def put_record() -> None:
        key = uuid.uuid4().hex
        if version := EditClient(cluster, 5).apply_operations([{"op": "put", "key": key, "value": "5 mg"}], key, 0.4):
            versions[key] = version

    while not stop_event.wait(random.expovariate(EDITS_PER_SECOND)):
        threading.Thread(target=put_record, daemon=True).start()


def configure_new_group(cluster: Cluster) -> list[str]:
    """Returns the names of the new group's replicas. All but replica 0 have new addresses and empty disks."""
    names = ["publisher-0", *(f"publisher-new{index}" for index in range(1, NEW_COUNT))]
    for index, name in enumerate(names[1:], 1):
        shutil.copytree(cluster.directory / "publisher-0", cluster.directory / name)
        cluster.replace_setting(name, "replica_index", index)
        cluster.replace_setting(name, "listen", f'"127.0.0.1:{BASE_PORT + 50 + 2 * index}"')
        cluster.replace_setting(name, "metrics_listen", f'"127.0.0.1:{BASE_PORT + 51 + 2 * index}"')
        cluster.replace_disk(name)
    setting = f"publishers = {json.dumps([cluster.read_setting(name, 'listen') for name in names])}"
    for path in [cluster.editor_config, *(cluster.directory / name / "deployment.toml" for name in names)]:
        path.write_text(re.sub(r"publishers = \[[^\]]*\]", setting, path.read_text()))
    (cluster.get_data_directory("publisher-0") / "raft.redb").unlink()
    return names


def run_group_change(is_control: bool) -> tuple[bool, str]:
    with Cluster(replica_count=FORMER_COUNT) as cluster:
        cluster.start_nodes()
        cluster.wait_until_ready()
        versions, stop_event = {"first-0": cluster.put_records("first", 1)}, threading.Event()
        removed_names = cluster.publishers[1:]
        cluster.stop_nodes(*cluster.publishers, signal_number=signal.SIGTERM)
        if not is_control:
            cluster.start_nodes(*removed_names)
            versions["second-0"] = cluster.put_records("second", 1)
        new_names = configure_new_group(cluster)
        threading.Thread(target=generate_edits, args=(cluster, versions, stop_event), daemon=True).start()
        time.sleep(3)
        delay_path = cluster.root_directory / "fsync-delay"
        delay_path.write_text(os.environ.get("FSYNC_DELAY_MS", "50"))
        environment = {
            "LD_PRELOAD": build_disk_fault_library(cluster.root_directory),
            "FSYNC_DELAY_FILE": str(delay_path),
        }
        cluster.environments = dict.fromkeys(new_names, environment)
        cluster.start_nodes(*new_names)
        early_version = cluster.put_record("early", "value", timeout_seconds=20)
        stop_event.set()
        cluster.stop_nodes(*removed_names)
        cluster.restart_mirrors_with_deployment(cluster.directory / "publisher-0/deployment.toml")
        version = wait_until(lambda: cluster.put_record("probe", "value"), 40)
        require_condition(version, f"the new group accepts no edit: {cluster.read_log('publisher-0')[-800:]}")
        export = run_tpir("export", "--config", cluster.editor_config)
        require_condition(export.returncode == 0, f"the export failed: {export.stderr}")
        lost_versions = [
            acknowledged_version
            for key, acknowledged_version in list(versions.items())
            if key not in export.stdout and cluster.look_up_record(key, "--min-version", version).returncode == 1
        ]
        return bool(lost_versions), (
            f"{len(lost_versions)} of {len(versions)} acknowledged edits, of versions {lost_versions}, are verified absent at "
            f"{version}; before any mirror restarted, the new group acknowledged version {early_version}"
        )


run_scenario(run_group_change)
