"""F867, E20 and O11 (the fix of F662 is incomplete): a complete revert within narrowed prefixes disables other reverts.

`translator` has the prefixes es/ and fr/, and imports the good week-1. `cms` imports "5000 mg" as week-2. `translator` gets
a new token for es/ alone, and reverts week-1, which skips fr/ on purpose. admin then reverts week-2.

--restore replaces the last step with the runbook's restore of an export from between the two imports.
--control lets another credential for es/ revert week-1.
"""

import sys

from local_cluster import IS_CONTROL, Cluster, run_scenario

KEYS = ("es/dose", "fr/dose")


def revert_import() -> tuple[bool, str]:
    with Cluster([{"key": key, "value": "500 mg"} for key in KEYS]) as cluster:
        cluster.add_editor("cms")
        cluster.add_editor("translator", "--prefix", "es/", "--prefix", "fr/")
        path = cluster.write_feed({"key": key, "value": "510 mg"} for key in KEYS)
        cluster.run_as_editor("translator", "import", path, "--import-id", "week-1")
        backup_path = cluster.create_file_path("jsonl")
        version = cluster.run_for_version("admin", "export", backup_path)
        path = cluster.write_feed([{"key": "fr/dose", "value": "5000 mg"}])
        cluster.run_as_editor("cms", "import", path, "--import-id", "week-2", "--overwrite-corrections")
        editor = "es" if IS_CONTROL else "translator"
        cluster.add_editor(editor, "--prefix", "es/")
        cluster.run_as_editor(editor, "revert", "week-1", "--editor", "translator")
        if "--restore" in sys.argv:
            options = ["--keep-edits-after", version, "--delete-missing", "--delete-missing-titles"]
            cluster.run_as_editor("admin", "import", backup_path, *options, check=False)
        else:
            cluster.run_as_editor("admin", "revert", "week-2")
        value = cluster.look_up_value("fr/dose")
    return value != "510 mg", f"a reader gets {value!r}; expected '510 mg'"


run_scenario(revert_import)
