"""F601: two of five replicas behind one path MTU black hole transfer leadership to each other, and edits stop.

Promises: R4 (edits work with a connected majority), R5, and docs/replication.md (a leader whose entries do not reach a majority
transfers leadership).

Cause: `find_successor` takes the ready replica with the highest (version, index). It neither knows whether that replica's entries
reach a majority, nor that it has just given up leadership for the same reason.

Needs root and nft. Replicas 3 and 4 share a site with an MTU of 9,000. Their packets of over 4,000 bytes to replicas 0 to 2 are
dropped. Those three reach each other and all mirrors. With --control, only the leader's packets are dropped, as in F109.
"""

import random
import signal
import subprocess
import time

from storage_cluster import Cluster, enter_network_namespace, require_condition, run_scenario, run_tpir, wait_until

TIMEOUT_SECONDS = 150
TRANSFER_MESSAGE = "entries reach too few replicas; transferring leadership"


def move_leadership(cluster: Cluster, names: list[str]) -> str:
    """Restarts the leader until one of `names` leads, and returns that name."""
    for _ in range(10):
        require_condition(cluster.put_record("first", "value"), "a put without a fault failed")
        leader: str = require_condition(wait_until(cluster.find_leader, 10), "there is no leader")
        if leader in names:
            return leader
        cluster.stop_nodes(leader, signal_number=signal.SIGTERM)
        cluster.start_nodes(leader)
        cluster.wait_until_ready(leader)
    raise RuntimeError(f"none of {names} became the leader")


def run_edit_behind_black_hole(is_control: bool) -> tuple[bool, str]:
    enter_network_namespace()
    subprocess.run(["ip", "link", "set", "lo", "mtu", "9000"], check=True)
    # A closed socket has no group, so its retransmissions are matched by the connection's mark.
    marks = "".join(f"meta skgid {group_id} tcp flags == syn ct mark set {group_id};" for group_id in (5003, 5004))
    chain = f"type filter hook output priority 0; {marks}"
    subprocess.run(["nft", f"table inet faults {{ chain output {{ {chain} }}; }}"], check=True)
    with Cluster(("--synthetic", "2000x500", "--max-value-bytes", "32768"), replica_count=5) as cluster:
        cluster.group_ids = {name: 5000 + index for index, name in enumerate(cluster.publishers)}
        cluster.start_nodes()
        cluster.wait_until_ready()
        majority, site = cluster.publishers[:3], cluster.publishers[3:]
        leader = move_leadership(cluster, site)
        group_ids = ",".join(str(cluster.group_ids[name]) for name in ([leader] if is_control else site))
        ports = ",".join(cluster.read_setting(name, "listen").split(":")[1] for name in majority)
        drop_rule = f"tcp dport {{ {ports} }} meta length > 4000 drop"
        subprocess.run(["nft", f"add rule inet faults output ct mark {{ {group_ids} }} {drop_rule}"], check=True)

        started_at, value = time.monotonic(), random.Random(1).randbytes(10_000).hex()
        version = wait_until(lambda: cluster.put_record("dose", value), TIMEOUT_SECONDS)
        elapsed_seconds = time.monotonic() - started_at
        small_version = cluster.put_record("small", "5 mg", timeout_seconds=15)
        status = run_tpir("status", "--config", cluster.client_config, "--editor-config", cluster.editor_config)
        transfer_counts = [cluster.read_log(name).count(TRANSFER_MESSAGE) for name in cluster.publishers]
        description = (
            f"a put returns version {version} after {elapsed_seconds:.0f} s, and one of 4 bytes {small_version}; "
            f"transfers by replica: {transfer_counts}; tpir status exits with {status.returncode}"
        )
        if version is None:
            cluster.stop_nodes(*site)
            description += f"; with {site} killed, a put returns version {cluster.put_record('dose', value)}"
        return version is None, description


run_scenario(run_edit_behind_black_hole)
