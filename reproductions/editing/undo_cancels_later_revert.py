"""F861, E20: reverting a credential publishes a bad import that another credential's later, standing revert selects.

`cms` imports "5000 mg" for two languages. The credential `es` reverts that import within its prefix, and admin then reverts
all of it. The credential `es` turns out to have leaked, so the owner revokes it and reverts its edits of that period.

--undo replaces the last step with `tpir revert revert:release --editor es`.
--control leaves out the revert by `es`.
"""

import sys

from local_cluster import IS_CONTROL, Cluster, run_scenario

KEYS = ("en/dose", "es/dose")


def revert_credential() -> tuple[bool, str]:
    with Cluster([{"key": key, "value": "500 mg"} for key in KEYS]) as cluster:
        cluster.add_editor("cms")
        cluster.add_editor("es", "--prefix", "es/")
        path = cluster.write_feed([{"key": key, "value": "5000 mg"} for key in KEYS])
        version = cluster.run_for_version("cms", "import", path, "--import-id", "release")
        cluster.run_as_editor("es", "put", "es/advertisement", "--value", "text")
        if not IS_CONTROL:
            cluster.run_as_editor("es", "revert", "release", "--editor", "cms")
        cluster.run_as_editor("admin", "revert", "release")
        if "--undo" in sys.argv and not IS_CONTROL:
            cluster.run_as_editor("admin", "revert", "revert:release", "--editor", "es")
        else:
            cluster.run_as_owner("editor", "revoke", "es")
            cluster.run_as_editor("admin", "revert", "--editor", "es", "--after-version", version)
        value = cluster.look_up_value("es/dose")
    return value != "500 mg", f"a reader gets {value!r}; expected '500 mg', since admin's revert stands"


run_scenario(revert_credential)
