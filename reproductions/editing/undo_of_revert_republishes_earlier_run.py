"""F141: `tpir revert revert:ID` also undoes an earlier revert of that id, and republishes the bad rows.

Promise: E20. A release is imported, reverted, corrected and imported again under its id. That import is reverted, and
the revert is undone. --control gives the corrected import another id.
"""

import re

from local_cluster import IS_CONTROL, Cluster, run_scenario


def create_rows(dose: str, hours: str) -> list[dict[str, str]]:
    return [{"key": "dose", "value": dose}, {"key": "hours", "value": hours}]


def undo_second_revert() -> tuple[bool, str]:
    second_id = "release-17b" if IS_CONTROL else "release-17"
    with Cluster(create_rows("500 mg", "9-17")) as cluster:
        for rows, import_id in (
            (create_rows("50000 mg", "8-18"), "release-17"),
            (create_rows("500 mg", "8-18"), second_id),
        ):
            cluster.run_as_editor("admin", "import", cluster.write_feed(rows), "--import-id", import_id)
            _, expected_records = cluster.export_records()
            result = cluster.run_as_editor("admin", "revert", import_id)
        # A name that matches both reverts may be refused. The printed one must then work.
        if cluster.run_as_editor("admin", "revert", f"revert:{second_id}", check=False).returncode != 0:
            cluster.run_as_editor("admin", "revert", *re.findall(r"revert id (\S+)", result.stderr))
        actual_dose, expected_dose = cluster.look_up_value("dose"), expected_records["dose"]["value"]
        return actual_dose != expected_dose, f"a reader gets {actual_dose!r}; expected {expected_dose!r}"


run_scenario(undo_second_revert)
