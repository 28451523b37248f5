"""F448, O11 (caused by the fix of F346): a restore keeps the bad import's dose instead of a correction made since the export.

Day 0: an import writes a wrong dose. Day 60: an export, a put of the right dose, and the revert of that import. Day 100: a bad
import overwrites the put, and admin restores the export as the runbook says. The put is still in the history.

--control does the last part on day 80, before the first import expires.
"""

from history_expiry import restart_with_clock_offset, wait_until_expired
from local_cluster import IS_CONTROL, Cluster, run_scenario


def import_dose(cluster: Cluster, dose: str, import_id: str) -> None:
    path = cluster.write_feed([{"key": "dose", "value": dose}, {"key": "news", "value": "week 1"}])
    cluster.run_as_editor("admin", "import", path, "--import-id", import_id)


def restore_export() -> tuple[bool, str]:
    with Cluster([{"key": "dose", "value": "500 mg"}, {"key": "news", "value": "week 1"}]) as cluster:
        import_dose(cluster, "5000 mg", "first")
        restart_with_clock_offset(cluster, 60)
        path = cluster.create_file_path("jsonl")
        version = cluster.run_for_version("admin", "export", path)
        cluster.run_as_editor("admin", "put", "dose", "--value", "650 mg")
        cluster.run_as_editor("admin", "revert", "first")
        restart_with_clock_offset(cluster, 80 if IS_CONTROL else 100)
        if not IS_CONTROL:
            wait_until_expired(cluster, "first")
        import_dose(cluster, "6500 mg", "second")
        options = ["--keep-edits-after", version, "--delete-missing", "--delete-missing-titles"]
        result = cluster.run_as_editor("admin", "import", path, *options, check=False)
        value = cluster.look_up_value("dose")
    return value != "650 mg", f"the restore exits with {result.returncode}, and a reader gets {value!r}"


run_scenario(restore_export)
