"""F282, E20: a revert republishes a reverted import's row if that import has expired, and reports nothing.

Day 0: release-1 writes "5000 mg". Day 30: release-2 writes "5 g", and admin reverts release-1, which keeps the record.
Day 95: admin reverts release-2. The revert of release-1 is still in the history, but readers get "5000 mg".

Needs `faketime`. --control reverts release-2 on day 85.
"""

import subprocess

from history_expiry import restart_with_clock_offset, wait_until_expired
from local_cluster import IS_CONTROL, Cluster, run_scenario


def import_dose(cluster: Cluster, dose: str, *options: str) -> subprocess.CompletedProcess[str]:
    path = cluster.write_feed([{"key": "dose", "value": dose}, {"key": "news", "value": "week 1"}])
    return cluster.run_as_editor("cms", "import", path, *options, check=False)


def revert_both_releases() -> tuple[bool, str]:
    with Cluster([{"key": "dose", "value": "500 mg"}, {"key": "news", "value": "week 1"}]) as cluster:
        cluster.add_editor("cms")
        import_dose(cluster, "5000 mg", "--import-id", "release-1").check_returncode()
        restart_with_clock_offset(cluster, 30)
        import_dose(cluster, "5 g", "--import-id", "release-2").check_returncode()
        cluster.run_as_editor("admin", "revert", "release-1")
        restart_with_clock_offset(cluster, 85 if IS_CONTROL else 95)
        if not IS_CONTROL:
            wait_until_expired(cluster, "release-1")
        result = cluster.run_as_editor("admin", "revert", "release-2", check=False)
        value = cluster.look_up_value("dose")
    has_bug = value == "5000 mg" and '"dose"' not in result.stdout
    return has_bug, f"the revert exits with {result.returncode}, and a reader gets {value!r}"


run_scenario(revert_both_releases)
