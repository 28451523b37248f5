"""F281, E14: once two reverts of a key have expired, an import undoes an older correction and lists nothing.

The pharmacy corrects "500 mg" to "650 mg". Two bad releases overwrite that, and admin reverts both, the older first.
After 95 days the feed has "500 mg" again. The archive has dropped the first revert's unchanged write, so the first bad
release counts as the feed's standing import, which ends the correction's protection.

Needs `faketime`. --control reverts the newer release first.
"""

import subprocess

from history_expiry import restart_with_clock_offset, wait_until_expired
from local_cluster import IS_CONTROL, Cluster, SetupError, run_scenario


def import_dose(cluster: Cluster, dose: str, *options: str) -> subprocess.CompletedProcess[str]:
    path = cluster.write_feed([{"key": "dose", "value": dose}, {"key": "news", "value": "week 1"}])
    return cluster.run_as_editor("cms", "import", path, *options, check=False)


def import_outdated_row() -> tuple[bool, str]:
    with Cluster([{"key": "dose", "value": "500 mg"}, {"key": "news", "value": "week 1"}]) as cluster:
        cluster.add_editor("cms")
        cluster.add_editor("pharmacy")
        cluster.run_as_editor("pharmacy", "put", "dose", "--value", "650 mg")
        import_dose(cluster, "5000 mg", "--import-id", "release-1", "--overwrite-corrections").check_returncode()
        import_dose(cluster, "5 g", "--import-id", "release-2").check_returncode()
        # The last revert of release-1 writes nothing, except in release 0.3.0.
        for import_id in ["release-1", "release-2", "release-1"][IS_CONTROL:]:
            cluster.run_as_editor("admin", "revert", import_id)
        if cluster.look_up_value("dose") != "650 mg":
            raise SetupError("the reverts have not restored '650 mg'")
        import_dose(cluster, "500 mg", "--dry-run")
        restart_with_clock_offset(cluster, 95)
        wait_until_expired(cluster, "revert:release-2")
        result = import_dose(cluster, "500 mg")
        value = cluster.look_up_value("dose")
    return value != "650 mg", f"the import exits with {result.returncode}; a reader gets {value!r}; expected '650 mg'"


run_scenario(import_outdated_row)
