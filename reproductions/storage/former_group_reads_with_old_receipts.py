"""F764: for 4 s after the mirrors have left it, the former group exports a table without the new group's acknowledged edits.

Promise E4. As in F682, the owner goes from five replicas to one, and the four that leave start again. The mirrors restart
together with the new `publishers`. The former leader still counts their receipts, so it does not ask for acknowledgments.
With --control, the first edit waits for 5 s.
"""

import json
import re
import signal
import time

from storage_cluster import Cluster, require_condition, run_scenario, run_tpir


def run_exports(is_control: bool) -> tuple[bool, str]:
    with Cluster(replica_count=5) as cluster:
        cluster.start_nodes()
        cluster.wait_until_ready()
        cluster.put_records("first", 1)
        remaining_name, *removed_names = cluster.publishers
        cluster.stop_nodes(*cluster.publishers, signal_number=signal.SIGTERM)
        cluster.start_nodes(*removed_names)
        cluster.put_records("second", 1)

        def replace_publishers(text: str, names: list[str]) -> str:
            addresses = json.dumps([cluster.read_setting(name, "listen") for name in names])
            return re.sub(r"publishers = \[[^\]]*\]", f"publishers = {addresses}", text)

        path, former_config = cluster.directory / remaining_name / "deployment.toml", cluster.directory / "former.toml"
        former_config.write_text(replace_publishers(cluster.editor_config.read_text(), removed_names))
        for config_path in (path, cluster.editor_config):
            config_path.write_text(replace_publishers(config_path.read_text(), [remaining_name]))
        (cluster.get_data_directory(remaining_name) / "raft.redb").unlink()
        cluster.start_nodes(remaining_name)
        time.sleep(4)
        cluster.restart_mirrors_with_deployment(path)
        time.sleep(5 if is_control else 0)
        version = require_condition(cluster.put_record("dose", "5 mg"), "replica 0 accepts no edit")
        result = run_tpir("export", "--config", former_config, timeout_seconds=5)
        return result.returncode == 0 and '"dose"' not in result.stdout, (
            f"after version {version} was acknowledged, the export exits with {result.returncode}: {result.stderr.strip()}"
        )


run_scenario(run_exports)
