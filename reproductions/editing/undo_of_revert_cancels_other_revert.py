"""F481, E20: the undo of `revert:ID@EDITOR` also cancels that editor's `revert:ID`, and a reverted import returns.

Two credentials use one import id. The second reverts both imports, undoes the revert of its own, and reverts that again.

--control gives the second import another id.
"""

import re

from local_cluster import IS_CONTROL, Cluster, run_scenario


def repeat_revert() -> tuple[bool, str]:
    second_id = "monthly" if IS_CONTROL else "weekly"
    with Cluster([{"key": "dose", "value": "500 mg"}]) as cluster:
        cluster.add_editor("cms")
        for editor, import_id, dose in (("cms", "weekly", "5000 mg"), ("admin", second_id, "650 mg")):
            path = cluster.write_feed([{"key": "dose", "value": dose}])
            cluster.run_as_editor(editor, "import", path, "--import-id", import_id)
            result = cluster.run_as_editor("admin", "revert", import_id, "--editor", editor)
        cluster.run_as_editor("admin", "revert", *re.findall(r"revert id (\S+)", result.stderr))
        cluster.run_as_editor("admin", "revert", second_id, "--editor", "admin")
        dose = cluster.look_up_value("dose")
        return dose != "500 mg", f"a reader gets {dose!r}; expected '500 mg'"


run_scenario(repeat_revert)
