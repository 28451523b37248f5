"""F542, O11 (F447 is incomplete): a reverted import makes a file pass as the export of a version that is too high.

The restore then undoes a standing put and a standing delete, lists neither, and exits with 0.
Row::matches_any_record also accepts a record that only a reverted import wrote.

--control omits the reverted import.
"""

from local_cluster import IS_CONTROL, Cluster, run_scenario


def restore_export() -> tuple[bool, str]:
    values_by_key = {"dose": "5000 mg", "recalled": "Take daily.", "news": "week 1"}
    with Cluster([{"key": key, "value": value} for key, value in values_by_key.items()]) as cluster:
        cluster.add_editor("pharmacy")
        path = cluster.create_file_path("jsonl")
        cluster.run_as_editor("admin", "export", path)
        cluster.run_as_editor("pharmacy", "put", "dose", "--value", "500 mg")
        cluster.run_as_editor("pharmacy", "delete", "recalled")
        later_version = cluster.run_for_version("admin", "export", cluster.create_file_path("jsonl"))
        if not IS_CONTROL:
            cluster.run_as_editor("admin", "import", path, "--overwrite-corrections", "--import-id", "outdated")
            cluster.run_as_editor("admin", "revert", "outdated")
        options = ["--keep-edits-after", later_version, "--delete-missing", "--delete-missing-titles"]
        result = cluster.run_as_editor("admin", "import", path, *options, check=False)
        values = [cluster.look_up_value(key) for key in ("dose", "recalled")]
    return values != ["500 mg", None], f"the restore exits with {result.returncode}, and a reader gets {values}"


run_scenario(restore_export)
