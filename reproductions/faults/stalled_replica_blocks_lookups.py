"""B5, C13, C23: a reader waits up to 30 s at a replica whose feed has stalled, although its operator has a current replica.

Operators 6 and 7 are down. Operator 3 has two replicas, and the link from one of them to the mirror goes silent. That replica
reports `is_feed_stalled`, but `Session::handle_reply` (client/src/sans_io/replies.rs) records it as `Health::Serving`, the other
replica keeps advertising it, and it forwards no query for a version that it lacks. A reader that draws it keeps it, and
finds no common version at or above its floor until the replica's lease expires. With `--control`, the replica is killed
instead, which is the worse fault.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from tpir_cluster import BASE_PORT, Cluster, TcpProxy, create_records, require_condition, run_scenario, wait_until

READER_COUNT = 16
LOOKUP_TIMEOUT_S = 15


def check_lookups(is_control):
    with Cluster(create_records(), replica_count=2) as cluster:
        stalled_replica, current_replica = cluster.list_nodes(3, role="scan")
        proxy = TcpProxy(BASE_PORT + 200, cluster.list_nodes(3, role="mirror")[0].port)
        stalled_replica.add_setting("scan", f'mirror_address = "{proxy.address}"')
        cluster.start_nodes()
        if is_control:
            stalled_replica.stop_process()
        proxy.is_silent = True
        version = cluster.put_record("key-1", "edited")
        require_condition(version, "the edit was not acknowledged")
        time.sleep(3)
        # A reader's floor rises to the new version while all seven operators serve.
        first_reply = cluster.run_lookup("key-1", cluster.write_client_config("first", has_floor=True))
        require_condition(first_reply.get("version") == version, f"expected version {version}, got {first_reply}")
        for node in cluster.list_nodes(6, 7):
            node.stop_process()
        require_condition(
            wait_until(lambda: current_replica.fetch_metric("tpir_scan_version") == version, 5), "no current replica"
        )

        def run_reader(index):
            shutil.copy(cluster.directory / "first.floor", cluster.directory / f"reader-{index}.floor")
            config_file = cluster.write_client_config(f"reader-{index}", has_floor=True)
            return cluster.run_lookup("key-1", config_file, ("--timeout", LOOKUP_TIMEOUT_S if index % 2 else 30))

        with ThreadPoolExecutor(READER_COUNT) as executor:
            replies = list(executor.map(run_reader, range(READER_COUNT)))
        blocked = [reply for reply in replies if reply["elapsed_s"] > 10]
        print([(reply.get("code", reply["status"]), reply["elapsed_s"]) for reply in replies])
        return bool(blocked), (
            f"{len(blocked)} of {READER_COUNT} lookups took over 10 s (maximum {max(reply['elapsed_s'] for reply in replies)} s, "
            f"{sum(reply['status'] == 'refused' for reply in blocked)} refused) while five operators served version {version}"
        )


run_scenario(check_lookups)
