"""F284, E14: 90 days after a feed reverted its own import, its next change of such a row refuses the whole file.

Only the feed has ever edited the record: one good import, one bad import and its revert.

Needs `faketime`. --control imports on day 85.
"""

import subprocess

from history_expiry import restart_with_clock_offset, wait_until_expired
from local_cluster import IS_CONTROL, Cluster, run_scenario


def import_dose(cluster: Cluster, dose: str, *options: str) -> subprocess.CompletedProcess[str]:
    path = cluster.write_feed([{"key": "dose", "value": dose}, {"key": "news", "value": "week 1"}])
    return cluster.run_as_editor("cms", "import", path, *options, check=False)


def import_new_row() -> tuple[bool, str]:
    with Cluster([{"key": "dose", "value": "500 mg"}, {"key": "news", "value": "week 1"}]) as cluster:
        cluster.add_editor("cms")
        import_dose(cluster, "600 mg").check_returncode()
        import_dose(cluster, "6000 mg", "--import-id", "release-2").check_returncode()
        cluster.run_as_editor("cms", "revert", "release-2")
        restart_with_clock_offset(cluster, 85 if IS_CONTROL else 95)
        if not IS_CONTROL:
            wait_until_expired(cluster, "revert:release-2")
        result = import_dose(cluster, "700 mg")
        value = cluster.look_up_value("dose")
    return value != "700 mg", f"the import exits with {result.returncode}; a reader gets {value!r}; expected '700 mg'"


run_scenario(import_new_row)
