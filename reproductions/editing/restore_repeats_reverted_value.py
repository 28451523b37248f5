"""F643, O11 and E14 (caused by the fix of F448): a restore publishes a reverted import's dose if a bad import deleted the record.

Day 0: an import writes a wrong dose. Day 60: an export, a put that changes only the title, the revert of that import, and an
import of the right dose. Day 100: a bad import deletes the record, and admin restores the export as the runbook says.

--control does the last part on day 80, before the first import expires.
"""

from history_expiry import restart_with_clock_offset, wait_until_expired
from local_cluster import IS_CONTROL, Cluster, run_scenario

OTHER_ROWS = [{"key": f"news-{index}", "value": "week 1"} for index in range(5)]


def import_dose(cluster: Cluster, dose: str, import_id: str) -> None:
    path = cluster.write_feed([{"key": "dose", "value": dose}, *OTHER_ROWS])
    cluster.run_as_editor("admin", "import", path, "--import-id", import_id)


def restore_export() -> tuple[bool, str]:
    with Cluster([{"key": "dose", "value": "500 mg"}, *OTHER_ROWS]) as cluster:
        import_dose(cluster, "5000 mg", "first")
        restart_with_clock_offset(cluster, 60)
        path = cluster.create_file_path("jsonl")
        version = cluster.run_for_version("admin", "export", path)
        cluster.run_as_editor("admin", "put", "dose", "--value", "5000 mg", "--title", "Paracetamol")
        cluster.run_as_editor("admin", "revert", "first")
        import_dose(cluster, "500 mg", "second")
        restart_with_clock_offset(cluster, 80 if IS_CONTROL else 100)
        if not IS_CONTROL:
            wait_until_expired(cluster, "first")
        feed_path = cluster.write_feed(OTHER_ROWS)
        cluster.run_as_editor("admin", "import", feed_path, "--delete-missing", "--overwrite-corrections")
        options = ["--keep-edits-after", version, "--delete-missing", "--delete-missing-titles"]
        result = cluster.run_as_editor("admin", "import", path, *options, check=False)
        value = cluster.look_up_value("dose")
    return value == "5000 mg", f"the restore exits with {result.returncode}, and a reader gets {value!r}"


run_scenario(restore_export)
