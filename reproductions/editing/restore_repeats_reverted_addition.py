"""F863, O11 (the fix of F643 is incomplete): a restore replaces a correct dose with the reverted one that a put carried over.

After the export, a bad import adds a record with "5000 mg", and a put changes only its title. The import is reverted,
which lists the record, and the feed corrects it to "500 mg". Admin then runs the runbook's restore.

--delete lets the feed delete the record instead.
--control has the record in the export, so that the bad import changes it.
"""

import sys

from local_cluster import IS_CONTROL, Cluster, run_scenario

OTHER_ROWS = [{"key": f"guide-{index}", "value": "text"} for index in range(3)]


def create_rows(value: str, title: str) -> list[dict[str, str]]:
    return [*OTHER_ROWS, {"key": "dose", "value": value, "title": title}]


def restore_export() -> tuple[bool, str]:
    with Cluster(create_rows("500 mg", "Dosgae") if IS_CONTROL else OTHER_ROWS) as cluster:
        cluster.add_editor("cms")
        backup_path = cluster.create_file_path("jsonl")
        version = cluster.run_for_version("admin", "export", backup_path)
        bad_path = cluster.write_feed(create_rows("5000 mg", "Dosgae"))
        cluster.run_as_editor("cms", "import", bad_path, "--import-id", "bad")
        cluster.run_as_editor("admin", "put", "dose", "--value", "5000 mg", "--title", "Dosage")
        cluster.run_as_editor("admin", "revert", "bad")
        if "--delete" in sys.argv:
            cluster.run_as_editor(
                "cms", "import", cluster.write_feed(OTHER_ROWS), "--delete-missing", "--overwrite-corrections"
            )
        else:
            cluster.run_as_editor("cms", "import", cluster.write_feed(create_rows("500 mg", "Dosage")))
        previous_value = cluster.look_up_value("dose")
        options = ["--keep-edits-after", version, "--delete-missing", "--delete-missing-titles"]
        cluster.run_as_editor("admin", "import", backup_path, *options, check=False)
        value = cluster.look_up_value("dose")
    return value == "5000 mg", f"a reader got {previous_value!r} before the restore, and gets {value!r} after it"


run_scenario(restore_export)
