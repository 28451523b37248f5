"""A replica with a new disk is ready without the edit history as soon as one round of requests for it fails.

Promises: O19 (ready when "it has the table and the edit history"), O10, E18. Needs root, tc and nftables.

A follower's disk is replaced. While it copies the history, its connections to the other replicas are reset for 3 s.
With --control, they are not.
"""

import base64
import random
import shutil
import subprocess
import time

from tpir_cluster import (
    TPIR,
    Cluster,
    create_records,
    enter_network_namespace,
    require_condition,
    run_scenario,
    wait_until,
)

ROUND_COUNT, RECORD_COUNT = 60, 250
MISSING_METRIC = "tpir_publisher_history_missing_requests"


def run_shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def run_disk_replacement(is_control: bool) -> tuple[bool, str]:
    generator = random.Random(1)
    with Cluster(create_records()) as cluster:
        cluster.start_nodes(cluster.publishers + cluster.mirrors)
        for _ in range(ROUND_COUNT):
            operations = [
                {
                    "op": "put",
                    "key": f"key-{index}",
                    "value_base64": base64.b64encode(generator.randbytes(4000)).decode(),
                }
                for index in range(RECORD_COUNT)
            ]
            require_condition(cluster.call_leader("/v1/edits", {"operations": operations})[0] == 200, "an edit failed")
        follower = next(node for node in cluster.publishers if not node.fetch_metric("tpir_publisher_is_leader"))
        follower.stop_process()
        shutil.rmtree(follower.directory / "data")
        for path in follower.directory.glob("data.high-water-mark*"):
            path.unlink()
        subprocess.run(
            [TPIR, "node", "init", "publisher", "--config", follower.config_file], check=True, capture_output=True
        )

        # At 30 Mbit/s, the 60 MB of history take 16 s. A production history has up to 100 GB.
        follower.group_id = 5000
        rules = (
            'meta skgid 5000 ct direction original ct mark set 1; ct mark 1 ct direction reply meta priority set "1:2";'
        )
        run_shell(
            "ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb default 0 && "
            "tc class add dev lo parent 1: classid 1:2 htb rate 30mbit quantum 1500 && tc qdisc add dev lo parent 1:2 bfifo limit 300000"
        )
        run_shell(f"nft 'table inet shaping {{ chain output {{ type filter hook output priority 0; {rules} }}; }}'")
        follower.start_process()
        require_condition(
            wait_until(lambda: 0 < (follower.fetch_metric(MISSING_METRIC) or 0) < 50, 120),
            "the copy of the history did not start",
        )
        require_condition(not follower.is_ready(), "the replica was ready before the fault")
        if not is_control:
            ports = ",".join(str(node.port) for node in cluster.publishers)
            rule = f"meta skgid 5000 tcp dport {{ {ports} }} reject with tcp reset;"
            run_shell(f"nft 'table inet faults {{ chain output {{ type filter hook output priority 0; {rule} }}; }}'")
            time.sleep(3)
            run_shell("nft delete table inet faults")
        require_condition(wait_until(follower.is_ready, 120), "the replica never became ready")
        missing_count = follower.fetch_metric(MISSING_METRIC)
        return bool(
            missing_count
        ), f"/readyz returned 200 while the replica lacked the history of {missing_count:.0f} of {ROUND_COUNT} requests"


enter_network_namespace()
run_scenario(run_disk_replacement)
