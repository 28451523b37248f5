"""E20, O11: once a credential with a prefix is revoked, its complete revert disables other reverts and restores.

admin imports the good week-1, exports, and imports the bad week-2. The credential `spanish` reverts week-1 within
`es/`, and is revoked. admin then reverts week-2, which has changed only a key outside `es/`.

--restore runs the runbook's restore instead of the last revert.
--control leaves out the revocation.
"""

import sys

from local_cluster import IS_CONTROL, Cluster, run_scenario


def create_rows(english_dose: str, spanish_dose: str) -> list[dict[str, str]]:
    return [{"key": "en/dose", "value": english_dose}, {"key": "es/dose", "value": spanish_dose}]


def undo_bad_import() -> tuple[bool, str]:
    with Cluster(create_rows("400 mg", "400 mg")) as cluster:
        cluster.add_editor("spanish", "--prefix", "es/")
        good_path, bad_path = (cluster.write_feed(create_rows(dose, "500 mg")) for dose in ("500 mg", "5000 mg"))
        cluster.run_as_editor("admin", "import", good_path, "--import-id", "week-1")
        backup_path = cluster.create_file_path("jsonl")
        version = cluster.run_for_version("admin", "export", backup_path)
        cluster.run_as_editor("admin", "import", bad_path, "--import-id", "week-2")
        cluster.run_as_editor("spanish", "revert", "week-1")
        if not IS_CONTROL:
            cluster.run_as_owner("editor", "revoke", "spanish")
        arguments = ["revert", "week-2"]
        if "--restore" in sys.argv:
            arguments = ["import", backup_path, "--keep-edits-after", str(version), "--delete-missing"]
        exit_code = cluster.run_as_editor("admin", *arguments, check=False).returncode
        value = cluster.look_up_value("en/dose")
    return value != "500 mg", f"{arguments[0]} exits with {exit_code}, and a reader gets {value!r}; expected '500 mg'"


run_scenario(undo_bad_import)
