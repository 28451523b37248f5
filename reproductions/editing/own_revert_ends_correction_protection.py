"""E14, B9: after the feed's credential has reverted single edits, its next import silently undoes an older correction.

pharmacy corrects "dose" from 500 mg to 650 mg and withdraws "recalled". A leaked credential overwrites both records.
admin follows "Revert a leaked credential" (docs/editing.md), which restores the corrections. admin's next feed still
has the outdated rows. E14: the corrections stay and are listed. Instead, the import writes both rows, lists nothing
and exits 0. The second scenario repairs the damage with the runbook's exact restore of an export.

Cause: crates/owner/editor/src/import/verdict.rs, FieldChanges::new. A revert or restore is recorded as an import of the
credential that ran it. The search for imports that "together changed nothing" covers only consecutive imports, so a
revert of single edits takes the arm `(None, true)`, which discards every older correction of the field.

--control leaves out the leaked credential's edits and their repair.
"""

from local_cluster import IS_CONTROL, Cluster, run_scenario


def create_rows(prefix, week):
    return [
        {"key": f"{prefix}dose", "title": "Paracetamol dose", "value": "500 mg"},
        {"key": f"{prefix}recalled", "title": "Recalled drug", "value": "Take twice a day"},
        {"key": f"{prefix}news", "title": "News", "value": f"week {week}"},
        {"key": f"{prefix}asthma", "title": "Asthma", "value": "A guide"},
    ]


def list_undone_corrections(cluster, prefix, repair):
    cluster.add_editor("leaked")
    cluster.run_as_editor("admin", "import", cluster.write_feed(create_rows(prefix, 1)))
    cluster.run_as_editor("pharmacy", "put", f"{prefix}dose", "--value", "650 mg")
    cluster.run_as_editor("pharmacy", "delete", f"{prefix}recalled")
    backup_path = cluster.create_file_path("jsonl")
    good_version = cluster.run_for_version("admin", "export", backup_path)
    if not IS_CONTROL:
        cluster.run_as_editor("leaked", "put", f"{prefix}dose", "--value", "spam")
        cluster.run_as_editor("leaked", "put", f"{prefix}recalled", "--value", "spam")
        cluster.run_as_owner("editor", "revoke", "leaked")
        if repair == "revert":
            cluster.run_as_editor("admin", "revert", "--editor", "leaked", "--after-version", good_version)
        else:
            cluster.run_as_editor(
                "admin", "import", backup_path, "--overwrite-corrections", "--delete-missing", "--delete-missing-titles"
            )
    expected_values = {f"{prefix}dose": "650 mg", f"{prefix}recalled": None}
    assert {key: cluster.look_up_value(key) for key in expected_values} == expected_values, "the repair has failed"
    cluster.run_as_editor("admin", "import", cluster.write_feed(create_rows(prefix, 2)), check=False)
    actual_values = {key: cluster.look_up_value(key) for key in expected_values}
    return [
        f"{key} is {value!r}, expected {expected_values[key]!r}"
        for key, value in actual_values.items()
        if value != expected_values[key]
    ]


def run_feeds():
    with Cluster([{"key": "seed", "value": "seed"}]) as cluster:
        cluster.add_editor("pharmacy")
        undone = list_undone_corrections(cluster, "a/", "revert") + list_undone_corrections(cluster, "b/", "restore")
    if undone:
        return True, "an import without options undid corrections: " + "; ".join(undone)
    return False, "the outdated feed left every correction in place"


run_scenario(run_feeds)
