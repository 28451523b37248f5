"""Moves, adds and removes publisher replicas as the runbook describes, under edits.

Promises B3, R4 and O10. Arguments: the seed and the duration in seconds. The nodes restart in a random order, mirrors crash and lose
their `.publishers` file, and removed replicas may keep running. Edits must resume after each change, each version must be at least
the previous one, and the final export must hold every acknowledged edit. --control changes no group.
"""

import functools
import json
import random
import shutil
import signal
import sys
import threading
import time
from itertools import count

from fixture.cluster import Cluster, run_scenario
from fixture.edit_api import EditClient
from fixture.scenario import BASE_PORT, IS_CONTROL, Verdict, wait_until

ARGUMENTS = [int(argument) for argument in sys.argv[1:] if argument.isdigit()]
SEED, DURATION_SECONDS = ARGUMENTS or (1, 100)
PORTS = count(BASE_PORT + 100, 2)


def restart_nodes(cluster: Cluster, names: list[str]) -> None:
    for name in random.sample(names, len(names)):
        cluster.stop_nodes(name, signal_number=random.choice([signal.SIGTERM, signal.SIGKILL]))
        if name in cluster.mirrors and random.random() < 0.1:
            (cluster.directory / name / "data.high-water-mark.publishers").unlink(missing_ok=True)
        cluster.start_nodes(name)
        wait_until(functools.partial(cluster.is_ready, name), 4)


def move_replica(cluster: Cluster) -> str:
    name, has_empty_disk = random.choice(cluster.publishers), len(cluster.publishers) > 2 and random.random() < 0.5
    cluster.terminate_nodes(name)
    cluster.assign_port(name, next(PORTS))
    if has_empty_disk:
        cluster.replace_disk(name)
    cluster.write_publishers(cluster.publishers + cluster.mirrors)
    cluster.start_nodes(name)
    restart_nodes(cluster, [other for other in cluster.publishers + cluster.mirrors if other != name])
    return f"moved one of {len(cluster.publishers)}, {has_empty_disk=}"


def resize_group(cluster: Cluster) -> str:
    former_names = cluster.publishers
    replica_count = random.choice([size for size in range(1, 6) if size != len(former_names)])
    cluster.terminate_nodes(*former_names)
    cluster.publishers = random.sample(former_names, min(replica_count, len(former_names)))
    removed_names = [name for name in former_names if name not in cluster.publishers]
    for name in cluster.publishers:
        (cluster.get_data_directory(name) / "raft.redb").unlink()
    while len(cluster.publishers) < replica_count:
        name = f"publisher-new{next(PORTS)}"
        shutil.copytree(cluster.directory / cluster.publishers[0], cluster.directory / name)
        cluster.assign_port(name, next(PORTS))
        cluster.replace_disk(name)
        cluster.publishers.append(name)
    for index, name in enumerate(cluster.publishers):
        cluster.replace_setting(name, "replica_index", index)
    cluster.write_publishers(cluster.publishers + cluster.mirrors)
    running_names = removed_names if random.random() < 0.5 else []
    cluster.start_nodes(*running_names, *cluster.publishers)
    time.sleep(random.uniform(0, 4))
    restart_nodes(cluster, cluster.mirrors)
    return f"resized from {len(former_names)} to {replica_count}, {len(running_names)} removed ones run"


def run_group_changes(cluster: Cluster) -> Verdict:
    random.seed(SEED)
    cluster.create_local("--synthetic", "2000x500")
    cluster.start_and_wait()
    versions: dict[str, list[tuple[str, int]]] = {}
    addresses: list[str] = []
    stop_event = threading.Event()

    def put_new_keys(prefix: str) -> None:
        client = EditClient(cluster, 2)
        for key in (f"{prefix}-{index}" for index in count()):
            if stop_event.wait(0.2):
                return
            client.addresses = list(addresses) or client.addresses
            if version := client.put_record(key, key, 1):
                versions.setdefault(prefix, []).append((key, version))

    threads = [threading.Thread(target=put_new_keys, args=(f"editor{index}",), daemon=True) for index in range(3)]
    for thread in threads:
        thread.start()
    deadline, change_count = time.monotonic() + DURATION_SECONDS, 0
    while time.monotonic() < deadline:
        listed = [cluster.read_setting(name, "listen") for name in cluster.publishers]
        addresses += [address for address in listed if address not in addresses]
        time.sleep(2)
        description = "no change" if IS_CONTROL else random.choice([move_replica, resize_group])(cluster)
        change_count, started_at = change_count + 1, time.monotonic()
        if not wait_until(lambda: cluster.try_put_record("probe", "value", timeout_seconds=10), 40):
            return True, f"no edit for 40 s after change {change_count}: {description}"
        print(f"{description}: an edit after {time.monotonic() - started_at:.1f} s", flush=True)
        cluster.wait_until_ready(*cluster.publishers)
    stop_event.set()
    for thread in threads:
        thread.join()
    export = cluster.run_as_editor("export")
    values = {record["key"]: record.get("value") for record in map(json.loads, export.stdout.splitlines())}
    lost_keys = [key for edits in versions.values() for key, _ in edits if values.get(key) != key]
    is_monotonic = all(edits == sorted(edits, key=lambda edit: edit[1]) for edits in versions.values())
    return bool(lost_keys) or not is_monotonic, (
        f"{change_count} changes, {sum(map(len, versions.values()))} acknowledged edits, {lost_keys=}, {is_monotonic=}"
    )


run_scenario(run_group_changes, Cluster())
