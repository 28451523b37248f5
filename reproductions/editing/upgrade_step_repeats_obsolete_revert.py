"""F932, B9 (the fix of F862 is incomplete): `0 reverted` in the changelog's dry run does not show that a revert still applies.

Under release 0.3.0, release-17 imports "5000 mg" and is reverted. The corrected file is imported as release-17 too, with
"250 mg", and release-18 then writes "2500 mg". After the upgrade, admin follows the changelog's step, and reverts release-18.

--undo imports "250 mg" as release-17, reverts it by mistake and undoes that instead.
--control leaves out the changelog's step.
"""

import sys

from upgrade_step import import_values, repeat_standing_reverts, start_old_cluster, upgrade_cluster

from fixture.cluster import Cluster, run_scenario
from fixture.scenario import IS_CONTROL, Verdict


def revert_later_import(cluster: Cluster) -> Verdict:
    start_old_cluster(cluster)
    if "--undo" in sys.argv:
        import_values(cluster, "release-17", {"dose": "250 mg"})
        cluster.run_as_editor("revert", "release-17")
        cluster.run_as_editor("revert", "revert:release-17")
    else:
        import_values(cluster, "release-17", {"dose": "5000 mg"})
        cluster.run_as_editor("revert", "release-17")
        import_values(cluster, "release-17", {"dose": "250 mg"})
    import_values(cluster, "release-18", {"dose": "2500 mg"})

    upgrade_cluster(cluster)
    if not IS_CONTROL:
        repeat_standing_reverts(cluster)
    cluster.run_as_editor("revert", "release-18")
    value = cluster.get_newest_value("dose")
    return value != "250 mg", f"a reader gets {value!r}; expected '250 mg', which release-18 replaced"


run_scenario(revert_later_import, Cluster())
