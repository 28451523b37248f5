"""O11, E20: a restore writes a revoked credential's edit again, although `revert --editor` had left nothing of it.

A leaked credential overwrites "dose". admin repairs it at once with the runbook's exact restore, revokes the credential
and runs `tpir revert --editor`, which reports "1 already as before" and keeps nothing. After a later bad import, admin
restores the export with --keep-edits-after. That publishes the leaked credential's value. This is F2 with one more step.

--control leaves out the exact restore, so that the revert writes the record.
"""

from local_cluster import IS_CONTROL, Cluster, SetupError, run_scenario


def restore_export() -> tuple[bool, str]:
    with Cluster([{"key": "dose", "value": "500 mg"}, {"key": "news", "value": "week 1"}]) as cluster:
        cluster.add_editor("leaked")
        backup_path = cluster.create_file_path("jsonl")
        version = cluster.run_for_version("admin", "export", backup_path)
        cluster.run_as_editor("leaked", "put", "dose", "--value", "5000 mg")
        if not IS_CONTROL:
            cluster.run_as_editor("admin", "import", backup_path, "--overwrite-corrections")
        cluster.run_as_owner("editor", "revoke", "leaked")
        cluster.run_as_editor("admin", "revert", "--editor", "leaked", "--after-version", version)
        if cluster.look_up_value("dose") != "500 mg":
            raise SetupError("the repair did not restore 500 mg")
        cluster.run_as_editor("admin", "import", cluster.write_feed([{"key": "news", "value": "bad"}]))
        cluster.run_as_editor(
            "admin",
            "import",
            backup_path,
            "--keep-edits-after",
            version,
            "--delete-missing",
            "--delete-missing-titles",
            check=False,
        )
        value = cluster.look_up_value("dose")
    return value != "500 mg", f"after the restore a reader gets {value!r}; expected '500 mg'"


run_scenario(restore_export)
