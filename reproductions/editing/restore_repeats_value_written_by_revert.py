"""F933, O11 (the fix of F863 is incomplete): a restore brings back a reverted value if another revert had written it again.

After the export, a bad import adds a record with "5000 mg". A second import changes it and is reverted. A put changes only
the title. The first import is reverted, and the feed corrects the value to "500 mg". Admin then runs the runbook's restore.

--control leaves out the second import and its revert.
"""

from local_cluster import IS_CONTROL, Cluster, run_scenario

OTHER_ROWS = [{"key": f"guide-{index}", "value": "text"} for index in range(3)]


def import_dose(cluster: Cluster, import_id: str, value: str, title: str) -> None:
    path = cluster.write_feed([*OTHER_ROWS, {"key": "dose", "value": value, "title": title}])
    cluster.run_as_editor("cms", "import", path, "--import-id", import_id)


def restore_export() -> tuple[bool, str]:
    with Cluster(OTHER_ROWS) as cluster:
        cluster.add_editor("cms")
        backup_path = cluster.create_file_path("jsonl")
        version = cluster.run_for_version("admin", "export", backup_path)
        import_dose(cluster, "week-1", "5000 mg", "Dosgae")
        if not IS_CONTROL:
            import_dose(cluster, "week-2", "6000 mg", "Dosgae")
            cluster.run_as_editor("admin", "revert", "week-2")
        cluster.run_as_editor("admin", "put", "dose", "--value", "5000 mg", "--title", "Dosage")
        cluster.run_as_editor("admin", "revert", "week-1")
        import_dose(cluster, "week-3", "500 mg", "Dosage")
        previous_value = cluster.look_up_value("dose")
        options = ["--keep-edits-after", version, "--delete-missing", "--delete-missing-titles"]
        cluster.run_as_editor("admin", "import", backup_path, *options)
        value = cluster.look_up_value("dose")
    return value == "5000 mg", f"a reader got {previous_value!r} before the restore, and gets {value!r} after it"


run_scenario(restore_export)
