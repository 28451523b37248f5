"""F911, F914: if a replica crashes while another one is being moved, edits stop although two of three run.

Promises R4 and O10. The owner moves replica 2 without forwarding its old address: it restarts first, then the mirrors and replica 0.
Replica 1 crashes before its turn. With --control, it crashes just after its restart with the new `publishers`.

F914 has no option. Replica 2 does not join the Raft group, since replica 1 answers it only if it can call back at the old address.
F911 has --alias: the mirrors restart first, and replica 2 listens at both addresses. It elects a leader with replica 0. Every mirror
refuses that leader receipts, since `Membership::is_dissolved` counts only recorded addresses.
"""

import json
import re
import signal
import sys
import time

from storage_cluster import Cluster, EditClient, require_condition, run_scenario, wait_until

EDIT_TIMEOUT_SECONDS = 45
HAS_ALIAS = "--alias" in sys.argv


def write_publishers(cluster: Cluster) -> None:
    setting = f"publishers = {json.dumps([cluster.read_setting(name, 'listen') for name in cluster.publishers])}"
    for path in [cluster.editor_config, *cluster.directory.glob("*/deployment.toml")]:
        path.write_text(re.sub(r"publishers = \[[^\]]*\]", setting, path.read_text()))


def restart_node(cluster: Cluster, name: str) -> None:
    cluster.stop_nodes(name, signal_number=signal.SIGTERM)
    cluster.start_nodes(name)


def restart_mirrors(cluster: Cluster) -> None:
    for name in cluster.mirrors:
        restart_node(cluster, name)
        cluster.wait_until_ready(name)


def move_replica(cluster: Cluster, is_control: bool) -> None:
    port = cluster.read_setting("publisher-2", "listen").split(":")[1]
    cluster.replace_setting("publisher-2", "listen", f'"127.0.0.2:{port}"')
    write_publishers(cluster)
    if HAS_ALIAS:
        cluster.replace_setting("publisher-2", "listen", f'"0.0.0.0:{port}"')
        restart_mirrors(cluster)
    restart_node(cluster, "publisher-2")
    if not HAS_ALIAS:
        restart_mirrors(cluster)
    for name in cluster.publishers[: 2 if is_control else 1]:
        restart_node(cluster, name)
        cluster.wait_until_ready(name)
    require_condition(wait_until(lambda: cluster.put_record("moved", "value"), 40), "no edit before the crash")
    if HAS_ALIAS:
        cluster.wait_until_ready("publisher-2")
    time.sleep(3)
    cluster.stop_nodes("publisher-1")


def run_group_change(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        cluster.wait_until_ready()
        cluster.put_records("first", 1)
        time.sleep(2)
        move_replica(cluster, is_control)
        client, started_at = EditClient(cluster, 5), time.monotonic()
        version = client.apply_operations([{"op": "put", "key": "dose", "value": "5 mg"}], "dose", EDIT_TIMEOUT_SECONDS)
        description = f"the put returned version {version} after {time.monotonic() - started_at:.0f} s"
        if version:
            return False, description
        require_condition(all(map(cluster.is_running, ["publisher-0", "publisher-2"])), "a second replica has exited")
        leader = cluster.find_leader()
        refusing_count = sum("gets no receipts" in cluster.read_log(name) for name in cluster.mirrors)
        cluster.start_nodes("publisher-1")
        return True, (
            f"{description}; the leader is {leader}, and {refusing_count} mirrors log `gets no receipts`; "
            f"with replica 1 back, a put returns version {cluster.put_record('probe', 'value')}"
        )


run_scenario(run_group_change)
