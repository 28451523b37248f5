"""F283, E14: an import republishes a reverted row, unlisted, if three newer imports of that field were reverted too.

A broken feed writes four wrong doses in four releases. Admin runs `revert --editor cms`. The feed then sends the first
of those rows again. No history has expired. Release 0.3.0 refuses the row as a conflict.

--control has three bad releases.
"""

import subprocess

from local_cluster import IS_CONTROL, Cluster, run_scenario


def import_dose(cluster: Cluster, dose: str, *options: str) -> subprocess.CompletedProcess[str]:
    path = cluster.write_feed([{"key": "dose", "value": dose}, {"key": "news", "value": "week 1"}])
    return cluster.run_as_editor("cms", "import", path, *options, check=False)


def repeat_reverted_row() -> tuple[bool, str]:
    with Cluster([{"key": "dose", "value": "500 mg"}, {"key": "news", "value": "week 1"}]) as cluster:
        cluster.add_editor("cms")
        good_version, _ = cluster.export_records()
        for dose in ["5000 mg", "5 g", "50 mg", "0.5 mg"][: 3 if IS_CONTROL else 4]:
            import_dose(cluster, dose).check_returncode()
        cluster.run_as_editor("admin", "revert", "--editor", "cms", "--after-version", good_version)
        result = import_dose(cluster, "5000 mg")
        value = cluster.look_up_value("dose")
    return value != "500 mg", f"the import exits with {result.returncode}; a reader gets {value!r}; expected '500 mg'"


run_scenario(repeat_reverted_row)
