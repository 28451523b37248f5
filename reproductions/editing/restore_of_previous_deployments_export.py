"""F447, O11: in a deployment created from an export, the runbook's restore of that export undoes corrections, unlisted.

--keep-edits-after has the version that the export printed. The new table's numbers start at 1 again, so the restore takes its
first edits for a part of the export. Nothing checks that the file has the content of that version.

--control passes --keep-edits-after 1, which no document mentions.
"""

import signal

from local_cluster import IS_CONTROL, Cluster, run_scenario


def restore_export() -> tuple[bool, str]:
    with Cluster([{"key": "dose", "value": "5000 mg"}, {"key": "recalled", "value": "Take daily."}]) as cluster:
        for week in range(10):
            cluster.run_command("put", "news", "--value", f"week {week}", "--config", cluster.get_config_path("admin"))
        version, records = cluster.export_records()
    with Cluster(records.values(), extra_arguments=["--from-export"]) as cluster:
        cluster.add_editor("pharmacy")
        cluster.run_as_editor("pharmacy", "put", "dose", "--value", "500 mg")
        cluster.run_as_editor("pharmacy", "delete", "recalled")
        # Each new leader adds 100 to the version. Further edits would have the same effect.
        cluster.kill_node(f"publisher-{cluster.find_leader()}", signal.SIGTERM)
        path = cluster.write_feed([{"key": "news", "value": "wrong"}])
        cluster.run_as_editor("admin", "import", path, "--accept-gaps-before", 2)
        options = ["--keep-edits-after", 1 if IS_CONTROL else version, "--delete-missing", "--delete-missing-titles"]
        result = cluster.run_as_editor("admin", "import", cluster.write_feed(records.values()), *options, check=False)
        values = [cluster.look_up_value(key) for key in ("dose", "recalled")]
    return values != ["500 mg", None], f"the restore exits with {result.returncode}, and a reader gets {values}"


run_scenario(restore_export)
