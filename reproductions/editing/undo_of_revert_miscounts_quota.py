"""F286, E27 (F152 is incomplete): the undo of a revert does not change the importer's quota usage back.

A credential with prefixes and a quota of 100 records imports 100. Admin reverts the import and undoes that revert. The
records are back, the usage is 0, and 100 more are accepted.

With --deletion, the reverted import deleted the credential's 100 records. After the undo it has none, and can add none.

--control omits the revert and its undo.
"""

import sys

from local_cluster import IS_CONTROL, Cluster, run_scenario

IS_DELETION = "--deletion" in sys.argv[1:]


def import_after_undo() -> tuple[bool, str]:
    with Cluster([{"key": "es/index", "value": "guide"}]) as cluster:

        def write_rows(indices: range) -> str:
            return cluster.write_feed([{"key": f"es/{name}", "value": "guide"} for name in ["index", *indices]])

        cluster.add_editor("es", "--prefix", "es/")
        cluster.run_as_owner("editor", "quota", "es", "--max-records", 100)
        cluster.run_as_editor("es", "import", write_rows(range(100)), "--import-id", "addition")
        if IS_DELETION:
            options = ["--delete-missing", "--max-delete-percent", 100, "--import-id", "deletion"]
            cluster.run_as_editor("es", "import", write_rows(range(0)), *options)
        import_id = "deletion" if IS_DELETION else "addition"
        if not IS_CONTROL:
            cluster.run_as_editor("admin", "revert", import_id)
            cluster.run_as_editor("admin", "revert", f"revert:{import_id}")
        cluster.run_as_editor("es", "import", write_rows(range(100, 200)), check=False)
        added_count = len(cluster.export_records()[1]) - 1
    return added_count != 100, f"the credential has added {added_count} records; expected its quota of 100"


run_scenario(import_after_undo)
