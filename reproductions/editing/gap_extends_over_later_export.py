"""F146: an export that was taken after a recovery cannot be restored, because the gap grows past its version.

Promises: O11, E6, E18. A version without requests (a new leader's, or a relayout's) that precedes the first edit
after the recovery extends the gap. --control leaves out the restart of the leader.
"""

import shutil
import signal

from local_cluster import IS_CONTROL, Cluster, run_scenario


def create_rows(value: str) -> list[dict[str, str]]:
    return [{"key": key, "value": value} for key in ("dose", "hours")]


def restore_export() -> tuple[bool, str]:
    with Cluster(create_rows("good")) as cluster:
        cluster.add_editor("pharmacy")
        for index in range(3):
            cluster.kill_node(f"publisher-{index}")
            shutil.rmtree(f"{cluster.directory}/publisher-{index}/data")
        cluster.start_processes()
        cluster.run_as_editor("admin", "history", "--imports")
        version, records = cluster.export_records()
        if not IS_CONTROL:
            cluster.kill_node(f"publisher-{cluster.find_leader()}", signal.SIGTERM)
            cluster.start_processes()
        cluster.run_as_editor("admin", "import", cluster.write_feed(create_rows("bad")), "--overwrite-corrections")
        cluster.run_as_editor("pharmacy", "put", "hours", "--value", "corrected")
        result = cluster.run_as_editor(
            "admin",
            "import",
            cluster.write_feed(list(records.values())),
            "--keep-edits-after",
            version,
            "--delete-missing",
            "--delete-missing-titles",
            check=False,
        )
        return result.returncode != 0, f"the restore of version {version} exits with {result.returncode}"


run_scenario(restore_export)
