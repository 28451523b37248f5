"""E20: after an export has been edited and imported again, no revert can undo a leaked credential's earlier puts.

A leaked credential overwrites "dose". Before anyone notices, admin exports the table, changes another row and imports
the file. The import "confirms" the unchanged row by writing it again. `tpir revert --editor leaked` now keeps the
record, and still does after that import has been reverted, because a revert never cancels a write that changed nothing.
Release 0.3.0 reverts the record.

--control imports only the changed row.
"""

from local_cluster import IS_CONTROL, Cluster, run_scenario


def revert_leaked_credential() -> tuple[bool, str]:
    with Cluster([{"key": "dose", "value": "500 mg"}, {"key": "news", "value": "week 1"}]) as cluster:
        cluster.add_editor("leaked")
        good_version, _ = cluster.export_records()
        cluster.run_as_editor("leaked", "put", "dose", "--value", "5000 mg")
        _, records = cluster.export_records()
        records["news"]["value"] = "week 2"
        rows = [records["news"]] if IS_CONTROL else list(records.values())
        cluster.run_as_editor("admin", "import", cluster.write_feed(rows), "--import-id", "spreadsheet")
        cluster.run_as_owner("editor", "revoke", "leaked")
        cluster.run_as_editor("admin", "revert", "--editor", "leaked", "--after-version", good_version)
        cluster.run_as_editor("admin", "revert", "spreadsheet")
        cluster.run_as_editor("admin", "revert", "--editor", "leaked", "--after-version", good_version)
        value = cluster.look_up_value("dose")
    return value != "500 mg", f"after both reverts a reader gets {value!r}; expected '500 mg'"


run_scenario(revert_leaked_credential)
