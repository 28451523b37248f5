"""F862, B9: the changelog's step "Repeat each revert that 0.3.0 ran" removes a corrected import that has the same id.

Under release 0.3.0, release-17 imports "5000 mg" and is reverted. The corrected file is imported as release-17 too, with
"250 mg" and a new record. After the upgrade, admin follows the corrected step.

--undo reverts release-17, undoes that and reverts it again instead.
--control gives the corrected file another id, or leaves out the undo.
"""

import os
import sys

import local_cluster
from local_cluster import IS_CONTROL, Cluster, run_scenario
from upgrade_step import repeat_standing_reverts

CURRENT_PROGRAM = local_cluster.TPIR
HAS_UNDO = "--undo" in sys.argv


def import_rows(cluster: Cluster, import_id: str, values: dict[str, str]) -> None:
    path = cluster.write_feed({"key": key, "value": value} for key, value in values.items())
    cluster.run_as_editor("admin", "import", path, "--import-id", import_id)


def repeat_reverts() -> tuple[bool, str]:
    local_cluster.TPIR = os.environ["TPIR_0_3_0"]
    with Cluster([{"key": "dose", "value": "500 mg"}]) as cluster:
        import_rows(cluster, "release-17", {"dose": "5000 mg"})
        cluster.run_as_editor("admin", "revert", "release-17")
        if not HAS_UNDO:
            import_rows(cluster, "release-18" if IS_CONTROL else "release-17", {"dose": "250 mg", "recall": "Lot 7"})
        elif not IS_CONTROL:
            cluster.run_as_editor("admin", "revert", "revert:release-17")
            cluster.run_as_editor("admin", "revert", "release-17")
        expected = [cluster.look_up_value(key) for key in ("dose", "recall")]

        cluster.run_command("cluster", "down", "--dir", cluster.directory)
        local_cluster.TPIR = CURRENT_PROGRAM
        cluster.start_processes()
        repeat_standing_reverts(cluster)
        actual = [cluster.look_up_value(key) for key in ("dose", "recall")]
    return actual != expected, f"a reader gets {actual}; expected {expected}, as before the upgrade"


run_scenario(repeat_reverts)
