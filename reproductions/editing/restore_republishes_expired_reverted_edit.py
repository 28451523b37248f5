"""F346, E14 and E20 (F282 is incomplete): a restore republishes a reverted dose, unlisted, once its import has expired.

Day 0: an import writes a wrong dose. Day 60: admin exports, another import changes the dose, and admin reverts the
first import. Day 100: admin restores the export as the runbook says. Readers get the reverted dose.

--control restores on day 80, before the first import expires.
"""

from history_expiry import restart_with_clock_offset, wait_until_expired
from local_cluster import IS_CONTROL, Cluster, run_scenario


def import_dose(cluster: Cluster, dose: str, import_id: str) -> None:
    path = cluster.write_feed([{"key": "dose", "value": dose}, {"key": "news", "value": "week 1"}])
    cluster.run_as_editor("cms", "import", path, "--import-id", import_id)


def restore_export() -> tuple[bool, str]:
    with Cluster([{"key": "dose", "value": "500 mg"}, {"key": "news", "value": "week 1"}]) as cluster:
        cluster.add_editor("cms")
        import_dose(cluster, "5000 mg", "first")
        restart_with_clock_offset(cluster, 60)
        path = cluster.create_file_path("jsonl")
        version = cluster.run_for_version("admin", "export", path)
        import_dose(cluster, "650 mg", "second")
        cluster.run_as_editor("admin", "revert", "first")
        restart_with_clock_offset(cluster, 80 if IS_CONTROL else 100)
        if not IS_CONTROL:
            wait_until_expired(cluster, "first")
        options = ["--keep-edits-after", version, "--delete-missing", "--delete-missing-titles"]
        result = cluster.run_as_editor("admin", "import", path, *options, check=False)
        value = cluster.look_up_value("dose")
    return value == "5000 mg", f"the restore exits with {result.returncode}, and a reader gets {value!r}"


run_scenario(restore_export)
