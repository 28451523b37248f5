"""F682: a publisher group to which the mirrors send no receipts exports a table that lacks acknowledged edits.

Promise E4: a read includes every acknowledged edit. As in F645, the owner goes from five replicas to one, and the four that leave
start again. Replica 0 adopts the mirrors' version and opens its session, whose epoch waits for receipts. It serves exports of
that version meanwhile, although the former group acknowledges later ones. With --control, the four replicas stay stopped.
"""

import json
import re
import signal

from storage_cluster import Cluster, require_condition, run_scenario, run_tpir, wait_until

EXPORT_COUNT = 10


def run_exports(is_control: bool) -> tuple[bool, str]:
    with Cluster(replica_count=5) as cluster:
        cluster.start_nodes()
        cluster.wait_until_ready()
        cluster.put_records("first", 3)
        remaining_name, *removed_names = cluster.publishers
        cluster.stop_nodes(*cluster.publishers, signal_number=signal.SIGTERM)
        if not is_control:
            cluster.start_nodes(*removed_names)
            cluster.put_records("second", 1)

        def replace_publishers(text: str, names: list[str]) -> str:
            addresses = json.dumps([cluster.read_setting(name, "listen") for name in names])
            return re.sub(r"publishers = \[[^\]]*\]", f"publishers = {addresses}", text)

        deployment_path = cluster.directory / remaining_name / "deployment.toml"
        deployment_path.write_text(replace_publishers(deployment_path.read_text(), [remaining_name]))
        owner_config, editor_text = cluster.directory / "new-editor.toml", cluster.editor_config.read_text()
        owner_config.write_text(replace_publishers(editor_text, [remaining_name]))
        cluster.editor_config.write_text(
            replace_publishers(editor_text, [remaining_name] if is_control else removed_names)
        )
        (cluster.get_data_directory(remaining_name) / "raft.redb").unlink()
        cluster.start_nodes(remaining_name)
        can_export = wait_until(lambda: run_tpir("export", "--config", owner_config).returncode == 0, 30)
        require_condition(can_export or not is_control, "replica 0 serves no export within 30 s")
        stale_exports = []
        for index in range(EXPORT_COUNT if can_export else 0):
            version = require_condition(cluster.put_record(f"dose-{index}", "5 mg"), "a put failed")
            result = run_tpir("export", "--config", owner_config)
            if result.returncode == 0 and f'"dose-{index}"' not in result.stdout:
                stale_exports.append((version, result.stderr.strip()))
        return bool(stale_exports), (
            f"{len(stale_exports)} of {EXPORT_COUNT} exports exit with 0 and lack an acknowledged edit: {stale_exports[:3]}"
        )


run_scenario(run_exports)
