"""F321: after transient read errors, restoring the quarantined history fills every replica's disk, and all exit at every start.

Promises: R4, R6, R16. The disks have the documented size, which has room for one history only.

Cause: `Quarantine::restore_batches` copies a file that opens again into its replacement, until the write fails with ENOSPC.

Needs root and cc. With --control, the disks have room for two histories. With --staggered, the errors end 15 s earlier on one replica.
"""

import base64
import json
import os
import subprocess
import sys
import threading
import time

from file_faults import IO_ERROR, clear_fault, preload_fault_library, set_fault
from storage_cluster import Cluster, EditClient, require_condition, run_scenario, run_tpir

# The table has 4 MB, so the documented size is the history + 2 T + 2 R + 128 MiB + the reserve of 220 MiB = 870 MiB.
DISK_MIB, HISTORY_BYTES = 880, 450 << 20
OUTAGE_SECONDS, OBSERVATION_SECONDS = 5, 60
IS_STAGGERED = "--staggered" in sys.argv


def describe_disks(cluster: Cluster) -> str:
    descriptions = []
    for name in cluster.publishers:
        directory = cluster.get_data_directory(name)
        sizes = {path.name[:15]: path.stat().st_blocks >> 11 for path in directory.glob("*history*")}
        status = os.statvfs(directory)
        descriptions.append(f"{name}: {sizes} MiB, {status.f_bavail * status.f_frsize >> 20} MiB free")
    return "; ".join(descriptions)


def write_edits(client: EditClient, stop_event: threading.Event) -> None:
    while not stop_event.wait(0.12):
        request_id = os.urandom(8).hex()
        client.apply_operations([{"op": "put", "key": "steady", "value": request_id}], request_id, 5)


def run_outage(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        for name in cluster.publishers:
            directory = cluster.get_data_directory(name)
            original_directory = directory.rename(directory.with_name("original"))
            directory.mkdir()
            size_option = f"size={DISK_MIB * (2 if is_control else 1)}m"
            subprocess.run(["mount", "-t", "tmpfs", "-o", size_option, "tmpfs", directory], check=True)
            cluster.mount_points.append(str(directory))
            subprocess.run(["cp", "-aT", original_directory, directory], check=True)
        preload_fault_library(cluster, cluster.publishers)
        cluster.start_nodes(*cluster.publishers, *cluster.mirrors)
        cluster.wait_until_ready(*cluster.publishers, *cluster.mirrors)
        require_condition(cluster.put_record("dose", "250 mg"), "the put failed")
        release_path, options = cluster.root_directory / "release.jsonl", ("--config", cluster.editor_config)
        release_path.write_text(json.dumps({"key": "dose", "value": "2500 mg"}) + "\n")
        result = run_tpir("import", release_path, "--import-id", "bad", "--overwrite-corrections", *options)
        require_condition(result.returncode == 0, f"the import failed: {result.stderr}")
        client, history_path = EditClient(cluster), cluster.get_data_directory("publisher-0") / "history.redb"
        while history_path.stat().st_blocks * 512 < HISTORY_BYTES:
            values = (base64.b64encode(os.urandom(3000)).decode() for _ in range(1000))
            operations = [{"op": "put", "key": f"guide-{index}", "value": value} for index, value in enumerate(values)]
            require_condition(client.apply_operations(operations, os.urandom(8).hex(), 60), client.last_reply)
        cluster.put_records("later", 50)
        print("before:", describe_disks(cluster), flush=True)

        stop_event = threading.Event()
        threading.Thread(target=write_edits, args=(client, stop_event), daemon=True).start()
        for name in cluster.publishers:
            set_fault(cluster, name, "read", "history.redb", IO_ERROR)
        started_at, exit_count = time.monotonic(), 0
        while time.monotonic() < started_at + OBSERVATION_SECONDS:
            stopped_names = [name for name in cluster.publishers if not cluster.is_running(name)]
            time.sleep(1)
            for index, name in enumerate(cluster.publishers):
                if time.monotonic() > started_at + OUTAGE_SECONDS * (4 if index and IS_STAGGERED else 1):
                    clear_fault(cluster, name)
            if stopped_names:
                exit_count += len(stopped_names)
                cluster.start_nodes(*stopped_names)
        stop_event.set()
        version = cluster.put_record("after", "value", timeout_seconds=15)
        print(f"after {exit_count} exits, a put returns {version}:", describe_disks(cluster), flush=True)

        for mount_point in cluster.mount_points:
            subprocess.run(["mount", "-o", f"remount,size={2 * DISK_MIB}m", mount_point], check=True)
        cluster.stop_nodes(*cluster.publishers)
        cluster.start_nodes(*cluster.publishers)
        cluster.wait_until_ready(*cluster.publishers)
        result = run_tpir("revert", "bad", *options)
        return version is None or result.returncode != 0, (
            f"{exit_count} exits; a put returned {version}; on enlarged disks, tpir revert exits with "
            f"{result.returncode}: {(result.stdout + result.stderr).strip()}"
        )


run_scenario(run_outage)
