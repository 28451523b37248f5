"""O11, E20, B9: a restore with --keep-edits-after writes a leaked credential's edits again, although they were reverted.

After an export, a leaked credential changes "dose", deletes "asthma" and adds "advert". It is revoked, and
`tpir revert --editor` undoes all three. Later, a bad import changes another record, and the runbook's restore undoes it.
The three records equal the export both before the restore and in the file, so the restore has nothing to do with them.
Instead it writes the revoked credential's value, deletion and addition again, as an import of admin, and exits 0. A
repeated `tpir revert --editor` then keeps them as "edited later".

Cause: crates/owner/editor/src/import/restore.rs, replay_single_edits. It replays every edit without an import id and
skips every edit with one. The edits of a revert have the import id "revert:@EDITOR:VERSION", so the revert is dropped
and the edits that it undid are replayed.

--control leaves out the leaked credential's edits and their revert.
"""

from local_cluster import IS_CONTROL, Cluster, run_scenario

ROWS = [
    {"key": "dose", "title": "Paracetamol dose", "value": "500 mg"},
    {"key": "asthma", "title": "Asthma", "value": "A guide"},
    {"key": "news", "title": "News", "value": "week 1"},
    {"key": "clinic", "title": "Clinic", "value": "Main Street"},
]
EXPECTED_VALUES = {"dose": "500 mg", "asthma": "A guide", "advert": None, "news": "week 1", "clinic": "High Street"}


def run_restore():
    with Cluster(ROWS) as cluster:
        for name in ["leaked", "pharmacy", "cms"]:
            cluster.add_editor(name)
        backup_path = cluster.create_file_path("jsonl")
        export_version = cluster.run_for_version("admin", "export", backup_path)
        cluster.run_as_editor("pharmacy", "put", "clinic", "--value", "High Street")
        if not IS_CONTROL:
            cluster.run_as_editor("leaked", "put", "dose", "--value", "50000 mg")
            cluster.run_as_editor("leaked", "delete", "asthma")
            cluster.run_as_editor("leaked", "put", "advert", "--value", "spam", "--title", "Cheap pills")
            cluster.run_as_owner("editor", "revoke", "leaked")
            cluster.run_as_editor("admin", "revert", "--editor", "leaked", "--after-version", export_version)
        assert {key: cluster.look_up_value(key) for key in EXPECTED_VALUES} == EXPECTED_VALUES, "the revert has failed"
        cluster.run_as_editor("cms", "import", cluster.write_feed([{"key": "news", "value": "garbled"}]))
        result = cluster.run_as_editor(
            "admin",
            "import",
            backup_path,
            "--keep-edits-after",
            export_version,
            "--delete-missing",
            "--delete-missing-titles",
            check=False,
        )
        if not IS_CONTROL:
            cluster.run_as_editor(
                "admin", "revert", "--editor", "leaked", "--after-version", export_version, "--dry-run"
            )
        actual_values = {key: cluster.look_up_value(key) for key in ["dose", "asthma", "advert", "clinic"]}
    differences = [
        f"{key} is {value!r}, expected {EXPECTED_VALUES[key]!r}"
        for key, value in actual_values.items()
        if value != EXPECTED_VALUES[key]
    ]
    if differences:
        return True, f"the restore exited with {result.returncode} and repeated reverted edits: " + "; ".join(
            differences
        )
    return False, "the restore repeated no reverted edit"


run_scenario(run_restore)
