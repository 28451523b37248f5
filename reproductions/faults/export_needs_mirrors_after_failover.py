"""After a failover or a restart of the leader, `tpir export` is refused for as long as three mirrors are unreachable.

Promise: E4 (edit-api.md: /v1/export "works while they are unreachable").

Every route needs a session, which a new leader begins only after five mirrors have replied.
With --control, the leader is not restarted.
"""

import signal
import subprocess

from tpir_cluster import TPIR, Cluster, create_records, require_condition, run_scenario


def run_export_without_mirrors(is_control: bool) -> tuple[bool, str]:
    with Cluster(create_records()) as cluster:
        cluster.start_nodes(cluster.publishers + cluster.mirrors)
        require_condition(cluster.put_record("first", "value"), "the first edit failed")
        for node in cluster.mirrors[:3]:
            node.stop_process()
        if not is_control:
            leader = next(node for node in cluster.publishers if node.fetch_metric("tpir_publisher_is_leader"))
            leader.stop_process(signal.SIGTERM)
            cluster.start_nodes([leader])
        command = [TPIR, "export", cluster.root_directory / "export.jsonl", "--config", cluster.editor_config]
        result = subprocess.run(command, capture_output=True, text=True, timeout=300)
        ready_count = sum(node.is_ready() for node in cluster.publishers)
        return (
            result.returncode != 0,
            f"with {ready_count} of 3 replicas ready, tpir export exited with {result.returncode}: {(result.stdout + result.stderr).strip()}",
        )


run_scenario(run_export_without_mirrors)
