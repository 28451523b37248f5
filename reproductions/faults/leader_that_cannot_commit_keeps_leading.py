"""A leader whose full-size packets to the other replicas are dropped (a path MTU black hole) keeps leading, and edits stop.

Promises: R4, R5. Needs root and nftables.

Heartbeats are small and have their own connections, so no follower campaigns, and the leader does not notice that it
cannot commit. The other two replicas reach each other and all mirrors. With --control, all those packets are dropped.
"""

import random
import subprocess
import time

from tpir_cluster import TPIR, Cluster, create_records, enter_network_namespace, require_condition, run_scenario

TIMEOUT_S = 90


def run_edit_behind_black_hole(is_control: bool) -> tuple[bool, str]:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    with Cluster(create_records()) as cluster:
        for index, node in enumerate(cluster.nodes):
            node.group_id = 5000 + index
        cluster.start_nodes()
        require_condition(cluster.put_record("first", "value"), "the first edit failed")
        leader = next(node for node in cluster.publishers if node.fetch_metric("tpir_publisher_is_leader"))
        ports = ",".join(str(node.port) for node in cluster.publishers)
        rule = f"meta skgid {leader.group_id} tcp dport {{ {ports} }} meta length > {0 if is_control else 1400} drop;"
        subprocess.run(
            ["nft", f"table inet faults {{ chain output {{ type filter hook output priority 0; {rule} }}; }}"],
            check=True,
        )

        started_s, exit_code = time.monotonic(), None
        command = [
            TPIR,
            "put",
            "key-0",
            "--value",
            random.Random(1).randbytes(2000).hex(),
            "--config",
            cluster.editor_config,
        ]
        while exit_code != 0 and time.monotonic() < started_s + TIMEOUT_S:
            exit_code = subprocess.run(command, capture_output=True, timeout=200).returncode
        elapsed_s = time.monotonic() - started_s
        status = subprocess.run(
            [TPIR, "status", "--config", cluster.client_config, "--editor-config", cluster.editor_config],
            capture_output=True,
            timeout=60,
        )
        return exit_code != 0, (
            f"tpir put exited with {exit_code} after {elapsed_s:.0f} s; tpir status exits with {status.returncode}; "
            f"the first leader reports {cluster.send_api_request(leader, '/v1/status')[1]}"
        )


enter_network_namespace()
run_scenario(run_edit_behind_black_hole)
