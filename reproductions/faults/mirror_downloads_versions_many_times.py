"""A mirror on a link of 30 Mbit/s downloads every large version from all nine sources at once.

Promises: R4, R18, O7. Needs root, tc and nftables.

Two operators are down. A third mirror's replication traffic has 30 Mbit/s, which carries one request of 12 MB in 3.3 s.
With --control, that mirror reaches only the leader, so it downloads the version once.
"""

import base64
import random
import subprocess
import time

from tpir_cluster import Cluster, block_connections, enter_network_namespace, require_condition, run_scenario

MEGABITS_PER_SECOND = 30
RECORD_COUNT, VALUE_BYTES = 2900, 4000


def limit_downloads(group_id: int) -> None:
    """Limits the replies on the connections that the processes with `group_id` open."""
    rules = f'meta skgid {group_id} ct direction original ct mark set 1; ct mark 1 ct direction reply meta priority set "1:2";'
    for command in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb default 0",
        f"tc class add dev lo parent 1: classid 1:2 htb rate {MEGABITS_PER_SECOND}mbit quantum 1500",
        "tc qdisc add dev lo parent 1:2 bfifo limit 300000",
        f"nft 'table inet shaping {{ chain output {{ type filter hook output priority 0; {rules} }}; }}'",
    ):
        subprocess.run(command, shell=True, check=True)


def count_limited_bytes() -> int:
    text = subprocess.run(["tc", "-s", "class", "show", "dev", "lo"], capture_output=True, text=True, check=True).stdout
    return int(text.split("Sent ")[1].split()[0])


def run_large_edit_on_slow_link(is_control: bool) -> tuple[bool, str]:
    generator = random.Random(1)
    with Cluster([{"key": "key-0", "value": "value"}]) as cluster:
        slow_mirror = cluster.mirrors[0]
        slow_mirror.group_id = 5000
        limit_downloads(slow_mirror.group_id)
        cluster.start_nodes(cluster.publishers + cluster.mirrors)
        require_condition(cluster.put_record("first", "value"), "the first edit failed")
        leader = next(node for node in cluster.publishers if node.fetch_metric("tpir_publisher_is_leader"))
        for node in cluster.mirrors[5:]:
            node.stop_process()
        if is_control:
            block_connections(
                [slow_mirror], [node for node in cluster.publishers + cluster.mirrors if node is not leader]
            )
        operations = [
            {
                "op": "put",
                "key": f"key-{index}",
                "value_base64": base64.b64encode(generator.randbytes(VALUE_BYTES)).decode(),
            }
            for index in range(RECORD_COUNT)
        ]
        initial_bytes, started_s = count_limited_bytes(), time.monotonic()
        status, reply = cluster.send_api_request(leader, "/v1/edits", {"operations": operations})
        require_condition(
            cluster.put_record("correction", "value", timeout_s=200), "no edit was acknowledged within 200 s"
        )
        elapsed_s, ratio = (
            time.monotonic() - started_s,
            (count_limited_bytes() - initial_bytes) / (RECORD_COUNT * VALUE_BYTES),
        )
        return ratio > 3, (
            f"the request got {status} {reply}; the next edit was acknowledged {elapsed_s:.0f} s after its start; "
            f"the mirror downloaded {ratio:.1f} times the request's size"
        )


enter_network_namespace()
run_scenario(run_large_edit_on_slow_link)
