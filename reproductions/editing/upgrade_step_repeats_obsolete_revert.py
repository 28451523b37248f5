"""F932, B9 (the fix of F862 is incomplete): `0 reverted` in the changelog's dry run does not show that a revert still applies.

Under release 0.3.0, release-17 imports "5000 mg" and is reverted. The corrected file is imported as release-17 too, with
"250 mg", and release-18 then writes "2500 mg". After the upgrade, admin follows the changelog's step, and reverts release-18.

--undo imports "250 mg" as release-17, reverts it by mistake and undoes that instead.
--control leaves out the changelog's step.
"""

import os
import sys

import local_cluster
from local_cluster import IS_CONTROL, Cluster, run_scenario
from upgrade_step import repeat_standing_reverts

CURRENT_PROGRAM = local_cluster.TPIR


def import_dose(cluster: Cluster, import_id: str, value: str) -> None:
    path = cluster.write_feed([{"key": "dose", "value": value}])
    cluster.run_as_editor("admin", "import", path, "--import-id", import_id)


def revert_later_import() -> tuple[bool, str]:
    local_cluster.TPIR = os.environ["TPIR_0_3_0"]
    with Cluster([{"key": "dose", "value": "500 mg"}]) as cluster:
        if "--undo" in sys.argv:
            import_dose(cluster, "release-17", "250 mg")
            cluster.run_as_editor("admin", "revert", "release-17")
            cluster.run_as_editor("admin", "revert", "revert:release-17")
        else:
            import_dose(cluster, "release-17", "5000 mg")
            cluster.run_as_editor("admin", "revert", "release-17")
            import_dose(cluster, "release-17", "250 mg")
        import_dose(cluster, "release-18", "2500 mg")

        cluster.run_command("cluster", "down", "--dir", cluster.directory)
        local_cluster.TPIR = CURRENT_PROGRAM
        cluster.start_processes()
        if not IS_CONTROL:
            repeat_standing_reverts(cluster)
        cluster.run_as_editor("admin", "revert", "release-18")
        value = cluster.look_up_value("dose")
    return value != "250 mg", f"a reader gets {value!r}; expected '250 mg', which release-18 replaced"


run_scenario(revert_later_import)
