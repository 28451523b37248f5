"""F862, B9: the changelog's step "Repeat each revert that 0.3.0 ran" removes a corrected import that has the same id.

Under release 0.3.0, release-17 imports "5000 mg" and is reverted. The corrected file is imported as release-17 too, with
"250 mg" and a new record. After the upgrade, admin follows the corrected step.

--undo reverts release-17, undoes that and reverts it again instead.
--control gives the corrected file another id, or leaves out the undo.
"""

import sys

from upgrade_step import import_values, repeat_standing_reverts, start_old_cluster, upgrade_cluster

from fixture.cluster import Cluster, run_scenario
from fixture.scenario import IS_CONTROL, Verdict

HAS_UNDO = "--undo" in sys.argv


def repeat_reverts(cluster: Cluster) -> Verdict:
    start_old_cluster(cluster)
    import_values(cluster, "release-17", {"dose": "5000 mg"})
    cluster.run_as_editor("revert", "release-17")
    if not HAS_UNDO:
        import_values(cluster, "release-18" if IS_CONTROL else "release-17", {"dose": "250 mg", "recall": "Lot 7"})
    elif not IS_CONTROL:
        cluster.run_as_editor("revert", "revert:release-17")
        cluster.run_as_editor("revert", "release-17")
    expected = [cluster.get_newest_value(key) for key in ("dose", "recall")]

    upgrade_cluster(cluster)
    repeat_standing_reverts(cluster)
    actual = [cluster.get_newest_value(key) for key in ("dose", "recall")]
    return actual != expected, f"a reader gets {actual}; expected {expected}, as before the upgrade"


run_scenario(repeat_reverts, Cluster())
