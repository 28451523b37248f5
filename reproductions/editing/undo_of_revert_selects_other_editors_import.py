"""E20: if two credentials share an import id, `tpir revert revert:ID` republishes the other credential's bad import.

cms imports a bad file as "weekly", which is reverted. pharmacy imports a good file as "weekly", and the owner reverts it
by mistake with `--editor pharmacy`. docs/editing.md: "`tpir revert revert:release-17` undoes the revert". That command
exits 0, leaves pharmacy's record reverted, and writes the bad record of cms again. With `--editor pharmacy` it exits 2.

Cause: crates/owner/publisher/src/history/selection.rs, select_import. The revert's id is "revert:ID" or, once the id is
shared, "revert:ID@EDITOR". No document has the second form and `tpir revert` does not print its id, and "revert:ID"
silently selects an older revert of another credential's import.

--control gives the two imports different ids.
"""

from local_cluster import IS_CONTROL, Cluster, run_scenario


def run_reverts():
    with Cluster([{"key": "dose", "value": "500 mg"}, {"key": "stock", "value": "old list"}]) as cluster:
        cluster.add_editor("cms")
        cluster.add_editor("pharmacy")
        cms_import_id = "weekly-cms" if IS_CONTROL else "weekly"
        cluster.run_as_editor(
            "cms", "import", cluster.write_feed([{"key": "dose", "value": "50000 mg"}]), "--import-id", cms_import_id
        )
        cluster.run_as_editor("admin", "revert", cms_import_id)
        cluster.run_as_editor(
            "pharmacy", "import", cluster.write_feed([{"key": "stock", "value": "new list"}]), "--import-id", "weekly"
        )
        cluster.run_as_editor("admin", "revert", "weekly", "--editor", "pharmacy")
        result = cluster.run_as_editor("admin", "revert", "revert:weekly", check=False)
        dose, stock = cluster.look_up_value("dose"), cluster.look_up_value("stock")
    return dose != "500 mg", (
        f"`revert revert:weekly` exited with {result.returncode}; dose is {dose!r} (expected '500 mg'), "
        f"and stock is {stock!r}"
    )


run_scenario(run_reverts)
