"""A node whose table is superseded twice under one generation number exits at every start.

Promises: R13 (an old directory catches up), R15.

Cause: `DataDirectory::remove_replaced_tables` (store/src/data_directory.rs) renames table-N to superseded-N/table-N, which
fails with ENOTEMPTY if an earlier one is still there. The next start repeats the rename. Generation numbers repeat when
table-* is restored from a backup or removed while superseded-* is kept.

The scenario supersedes an unacknowledged edit with `tpir table recover`, and then restores the mirror's table from a backup
that holds that edit. With --control, superseded-* is deleted before the restore.
"""

import shutil
import signal

from storage_cluster import Cluster, require_condition, run_scenario, run_tpir, wait_until

MIRROR_NAME = "mirror-7"


def run_restore(is_control):
    with Cluster() as cluster:
        data_directory, backup_directory = cluster.get_data_directory(MIRROR_NAME), cluster.root_directory / "backup"
        cluster.start_nodes(*cluster.publishers, *cluster.mirrors)
        cluster.wait_until_ready(*cluster.publishers, *cluster.mirrors)
        version = cluster.put_records("first", 3)
        wait_until(
            lambda: all(cluster.read_metric(name, "tpir_mirror_version") == version for name in cluster.mirrors), 10
        )
        cluster.stop_nodes(*cluster.mirrors[:6])
        cluster.put_record("unacknowledged", "value", timeout_seconds=2)
        cluster.stop_nodes(*cluster.publishers, MIRROR_NAME)
        shutil.copytree(data_directory, backup_directory)
        for name in cluster.publishers:
            cluster.replace_disk(name)
        cluster.start_nodes(*cluster.publishers, *cluster.mirrors[:6])
        recover_arguments = ["table", "recover", "--config", cluster.get_config_path("publisher-0")]
        require_condition(
            wait_until(lambda: f"version {version};" in run_tpir(*recover_arguments).stdout, 30, 0.5),
            "no stalled leader",
        )
        run_tpir(*recover_arguments, "--accept-loss-after", version)
        version = cluster.put_records("second", 1)
        cluster.start_nodes(MIRROR_NAME)
        require_condition(
            wait_until(lambda: list(data_directory.glob("superseded-*/table-*")), 30), "no superseded table"
        )

        cluster.stop_nodes(MIRROR_NAME, signal_number=signal.SIGTERM)
        for path in data_directory.glob("*" if is_control else "table-*"):
            shutil.rmtree(path)
        shutil.copytree(backup_directory, data_directory, dirs_exist_ok=True)
        for start_count in range(1, 4):
            cluster.start_nodes(MIRROR_NAME)
            if not wait_until(lambda: not cluster.is_running(MIRROR_NAME), 8):
                return start_count > 1 or not cluster.is_ready(
                    MIRROR_NAME
                ), f"start {start_count} runs; ready: {cluster.is_ready(MIRROR_NAME)}"
        return True, f"3 of 3 starts failed: {cluster.read_log(MIRROR_NAME).splitlines()[-1].split(': ', 2)[-1]}"


run_scenario(run_restore)
