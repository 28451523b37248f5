"""F864, O11: after the runbook's restore, a record lacks its title and no search finds it, although no put removed the title.

A bad import deletes the record. A pharmacist puts its value again, without --title, which keeps an existing title.
Admin then restores the export.

--control lets the bad import clear the title instead of deleting the record.
"""

from local_cluster import IS_CONTROL, Cluster, run_scenario

OTHER_ROWS = [{"key": f"guide-{index}", "value": "text"} for index in range(3)]
RECORD = {"key": "dose", "title": "Paracetamol", "value": "500 mg", "keywords": ["fever"], "search_rank": 5}


def restore_export() -> tuple[bool, str]:
    with Cluster([RECORD, *OTHER_ROWS]) as cluster:
        cluster.add_editor("pharmacy")
        backup_path = cluster.create_file_path("jsonl")
        version = cluster.run_for_version("admin", "export", backup_path)
        options = ["--delete-missing", "--delete-missing-titles"]
        bad_rows = OTHER_ROWS + ([{"key": "dose", "value": ""}] if IS_CONTROL else [])
        cluster.run_as_editor("admin", "import", cluster.write_feed(bad_rows), *options)
        cluster.run_as_editor("pharmacy", "put", "dose", "--value", "650 mg")
        cluster.run_as_editor("admin", "import", backup_path, "--keep-edits-after", version, *options)
        cluster.look_up_value("dose")
        hits = cluster.run_command("search", "paracetamol", "--config", f"{cluster.directory}/client.toml", check=False)
        actual, expected = cluster.export_records()[1]["dose"], RECORD | {"value": "650 mg"}
    return actual != expected, f"the record is {actual}; expected {expected}. A search prints {hits.stdout!r}"


run_scenario(restore_export)
