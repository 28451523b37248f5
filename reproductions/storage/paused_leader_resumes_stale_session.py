"""F401: a paused leader resumes its session after the other replicas lost their disks, reads stale records and stops edits.

Promises: E4 (a read includes every acknowledged edit), R3 (no node serves or signs below an acknowledged version), R2, R4.

Cause: a leader compares its head with the mirrors only when its session begins. The other replicas have lost the newer
term, so they confirm the old session before `wait_until_isolated` has counted three failed checks.

All seven mirrors run throughout. It is a race. With --backups, the two replicas are restored instead of emptied.
With --control, the paused leader is restarted instead of resumed.
"""

import json
import shutil
import signal
import subprocess
import sys
import time

from storage_cluster import (
    Cluster,
    EditClient,
    block_connections,
    enter_network_namespace,
    require_condition,
    run_scenario,
    run_tpir,
    wait_until,
)


def run_paused_leader(is_control: bool) -> tuple[bool, str]:
    enter_network_namespace()
    with Cluster() as cluster:
        cluster.group_ids = {name: 5000 + index for index, name in enumerate(cluster.publishers)}
        cluster.start_nodes(*cluster.publishers, *cluster.mirrors)
        cluster.wait_until_ready(*cluster.publishers, *cluster.mirrors)
        owner_options = ("--config", cluster.get_config_path("publisher-0"))
        former_config = cluster.directory / "former.toml"
        result = run_tpir("editor", "add", "former", "--output", former_config, *owner_options)
        require_condition(result.returncode == 0, result.stderr)
        require_condition(cluster.put_record("dose", "500 mg"), "the first put failed")
        leader = require_condition(wait_until(cluster.find_leader, 10), "there is no leader")
        followers = [name for name in cluster.publishers if name != leader]
        for name in followers:
            cluster.stop_nodes(name, signal_number=signal.SIGTERM)
            shutil.copytree(cluster.directory / name, cluster.root_directory / name)
            cluster.start_nodes(name)
            cluster.wait_until_ready(name)
        require_condition(cluster.put_record("later", "value"), "the put after the backups failed")
        require_condition(wait_until(cluster.find_leader, 10) == leader, "the leader has changed")

        cluster.processes[leader].send_signal(signal.SIGSTOP)
        # A paused virtual machine receives no packet.
        block_connections(cluster, [(name, leader) for name in followers])
        version = require_condition(cluster.put_record("dose", "5 mg", timeout_seconds=60), "the correction failed")
        result = run_tpir("editor", "revoke", "former", *owner_options)
        require_condition(result.returncode == 0, result.stderr)
        cluster.stop_nodes(*followers)
        for name in followers:
            if "--backups" not in sys.argv:
                cluster.replace_disk(name)
            else:
                shutil.rmtree(cluster.directory / name)
                shutil.copytree(cluster.root_directory / name, cluster.directory / name)
        # The closed sockets of a lost host retransmit nothing.
        leader_port = cluster.read_setting(leader, "listen").split(":")[1]
        subprocess.run(["ss", "--kill", "--tcp", "dport", "=", leader_port], capture_output=True, check=True)
        block_connections(cluster, [])
        cluster.start_nodes(*followers)
        time.sleep(3)
        if is_control:
            cluster.stop_nodes(leader)
            cluster.start_nodes(leader)
        else:
            cluster.processes[leader].send_signal(signal.SIGCONT)

        client = EditClient(cluster)

        def read_dose() -> str | None:
            status, text = client.send_request("/v1/read", {"key": "dose"})
            return str(text) if status == 200 else None

        reply = json.loads(wait_until(read_dose, 30, 0.02) or "{}")
        is_stale = reply.get("version", version) < version
        export_result = run_tpir("export", cluster.root_directory / "export.jsonl", "--config", former_config)
        later_version = cluster.put_record("other", "value", timeout_seconds=30)
        description = (
            f"version {version} (5 mg) was acknowledged; a read returns {reply.get('record')} at version "
            f"{reply.get('version')}; the revoked credential's export exits with {export_result.returncode}; "
            f"a new put returns version {later_version}"
        )
        if not later_version:
            cluster.stop_nodes(*cluster.publishers)
            cluster.start_nodes(*cluster.publishers)
            description += f", and {cluster.put_record('other', 'value', timeout_seconds=20)} after a restart"
            description += (
                f"; table recover: {run_tpir('table', 'recover', *owner_options).stdout.partition(chr(10))[0]}"
            )
        return is_stale or export_result.returncode == 0 or not later_version, description


run_scenario(run_paused_leader)
