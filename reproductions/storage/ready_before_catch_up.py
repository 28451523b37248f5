"""A replica with a restored disk is ready before it has copied the table or the history, so the history is lost.

Promises: R13 (an old data directory catches up before serving), O10, O19; runbook, "Replace a disk": "Wait for a
replica's /readyz before you replace the next one's disk, or the edit history may be lost. Restoring files from a backup
is also safe."

Cause: `Replica::get_status` (publisher/src/replica.rs) needs only some table and a Raft log at the vote bound, which an
installed checkpoint gives at once. `maintain_history` (history/backfill.rs) lists the gaps up to the old table's version,
finds none, and sets `is_synchronized`. Neither compares the table with the committed version or the high-water mark.

The scenario replaces the disk of each replica in turn with a backup, and waits for /readyz before the next one.
With --control, each disk is replaced with an empty one.
"""

import json
import random
import shutil
import signal

from storage_cluster import Cluster, EditClient, require_condition, run_scenario, run_tpir, wait_until

# Catching up with this many versions takes some seconds. Copying a production table takes minutes.
REQUEST_COUNT = 2200
RECORDS_PER_REQUEST = 2


def write_records(client, request_index):
    generator = random.Random(request_index)
    operations = [
        {
            "op": "put",
            "key": f"key-{request_index * RECORDS_PER_REQUEST + index}",
            "value": generator.randbytes(1000).hex(),
        }
        for index in range(RECORDS_PER_REQUEST)
    ]
    return require_condition(client.apply_operations(operations, f"request-{request_index}", 60), "an edit failed")


def run_rolling_restore(is_control):
    with Cluster(("--synthetic", f"{REQUEST_COUNT * RECORDS_PER_REQUEST}x2000")) as cluster:
        for name in cluster.publishers:
            cluster.replace_setting(name, "automatic_relayout", "false")
            cluster.replace_setting(name, "sequential_edits_per_second", 1000)
        cluster.start_nodes(*cluster.publishers, *cluster.mirrors)
        cluster.wait_until_ready(*cluster.publishers, *cluster.mirrors)
        cluster.put_records("first", 3)
        for name in cluster.publishers:
            cluster.stop_nodes(name, signal_number=signal.SIGTERM)
            shutil.copytree(cluster.get_data_directory(name), cluster.root_directory / f"backup-{name}")
            cluster.start_nodes(name)
            cluster.wait_until_ready(name)
        client = EditClient(cluster)
        for request_index in range(REQUEST_COUNT):
            write_records(client, request_index)
        acknowledged_version = cluster.put_records("last", 1)

        ready_versions = []
        for name in cluster.publishers:
            cluster.stop_nodes(name, signal_number=signal.SIGTERM)
            if is_control:
                cluster.replace_disk(name)
            else:
                cluster.get_data_directory(name).rename(cluster.root_directory / f"replaced-{name}")
                (cluster.root_directory / f"backup-{name}").rename(cluster.get_data_directory(name))
            cluster.start_nodes(name)
            cluster.wait_until_ready(name)
            ready_versions.append(int(cluster.read_metric(name, "tpir_publisher_version")))

        require_condition(cluster.put_record("after", "value", timeout_seconds=60), f"no edit: {cluster.last_error}")

        def read_history():
            result = run_tpir("history", "last-0", "--json", "--config", cluster.editor_config)
            require_condition(result.returncode == 0, f"tpir history failed: {result.stderr}")
            return json.loads(result.stdout)

        wait_until(lambda: not read_history()["gaps"], 20, 1)
        history = read_history()
        description = (
            f"version {acknowledged_version} was acknowledged; the replicas were ready at versions {ready_versions}; "
            f"the history has {len(history['edits'])} of 1 edits of last-0 and the gaps {history['gaps']}"
        )
        return bool(history["gaps"]) or min(ready_versions) < acknowledged_version, description


run_scenario(run_rolling_restore)
