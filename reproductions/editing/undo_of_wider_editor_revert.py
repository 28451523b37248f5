"""E20: undoing the second of two reverts of an editor also undoes the first, and republishes its bad record.

admin reverts the versions in which a credential was misused (--after-version V --before-version W). Later, admin runs
the command without --before-version, which also undoes a good edit, and undoes that with the id that it printed. Both
reverts have the id `revert:@cms:V`, so the bad record returns too. This is the second case of F141.

--control gives the second revert another --after-version.
"""

import json

from local_cluster import IS_CONTROL, Cluster, run_scenario


def undo_second_revert() -> tuple[bool, str]:
    with Cluster([{"key": "dose", "value": "500 mg"}, {"key": "news", "value": "week 1"}]) as cluster:
        cluster.add_editor("cms")
        good_version, _ = cluster.export_records()
        bad_version = cluster.run_for_version("cms", "put", "dose", "--value", "5000 mg")
        later_version = cluster.run_for_version("cms", "put", "news", "--value", "week 2")
        revert_arguments = ["revert", "--json", "--editor", "cms", "--after-version"]
        cluster.run_as_editor("admin", *revert_arguments, good_version, "--before-version", later_version)
        result = cluster.run_as_editor("admin", *revert_arguments, bad_version if IS_CONTROL else good_version)
        cluster.run_as_editor("admin", "revert", json.loads(result.stdout)["revert_id"])
        values = [cluster.look_up_value(key) for key in ("dose", "news")]
    return values != ["500 mg", "week 2"], f"readers get {values}; expected ['500 mg', 'week 2']"


run_scenario(undo_second_revert)
