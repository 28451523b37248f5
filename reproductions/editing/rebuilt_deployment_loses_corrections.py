"""F143: in a deployment that was created from an export, the next import undoes every correction without a report.

Promises: E14 ("with lost history, doubtful rows conflict"), B9. The runbook prescribes this procedure for the loss of
every disk. --control loses only the publishers' disks, and with them the same history.
"""

import shutil

from local_cluster import IS_CONTROL, Cluster, run_scenario

FEED_ROWS = [
    {"key": "dose", "value": "5000 mg"},
    {"key": "recalled", "value": "Safe"},
    {"key": "hours", "value": "9-17"},
]


def import_feed(cluster: Cluster) -> tuple[bool, str]:
    exit_code = cluster.run_as_editor("admin", "import", cluster.write_feed(FEED_ROWS), check=False).returncode
    values = [cluster.look_up_value(key) for key in ("dose", "recalled")]
    return values != [
        "500 mg",
        None,
    ], f"the import exits with {exit_code}; readers get {values}; expected ['500 mg', None]"


def import_after_disk_loss() -> tuple[bool, str]:
    with Cluster(FEED_ROWS) as cluster:
        cluster.add_editor("pharmacy")
        cluster.run_as_editor("pharmacy", "put", "dose", "--value", "500 mg")
        cluster.run_as_editor("pharmacy", "delete", "recalled")
        exported_rows = list(cluster.export_records()[1].values())
        if IS_CONTROL:
            for index in range(3):
                cluster.kill_node(f"publisher-{index}")
                shutil.rmtree(f"{cluster.directory}/publisher-{index}/data")
            cluster.start_processes()
            return import_feed(cluster)
    with Cluster(exported_rows, extra_arguments=["--from-export"]) as cluster:
        return import_feed(cluster)


run_scenario(import_after_disk_loss)
