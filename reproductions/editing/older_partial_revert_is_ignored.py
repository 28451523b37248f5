"""E20, O11: a revert or restore publishes a leaked credential's reverted dose if that revert is partial and older.

A leaked credential puts "5000 mg", the import week-1 overwrites it, and release 0.3.0 reverts the credential, which
skips "dose". After the upgrade, admin exports, imports week-2, and reverts week-1 and then week-2.

--restore replaces the last revert with the runbook's restore of the export.
--interrupt uses only the current release: the credential's revert has several pages, and is killed after the first.
--control reverts the credential after the export and week-2, so that the check of F642 finds that revert.
"""

import os
import subprocess
import sys
import time

import local_cluster
from local_cluster import IS_CONTROL, Cluster, SetupError, run_scenario

CURRENT_PROGRAM = local_cluster.TPIR
IS_INTERRUPTED = "--interrupt" in sys.argv
IS_RESTORE = "--restore" in sys.argv
SPAM_RECORD_COUNT = 60_000 if IS_INTERRUPTED else 1


def interrupt_revert(cluster: Cluster, arguments: list[str]) -> None:
    process = subprocess.Popen([CURRENT_PROGRAM, *arguments, "--config", cluster.get_config_path("admin")])
    list_arguments = ["history", "--imports", "--config", cluster.get_config_path("admin")]
    while process.poll() is None and "revert:@leaked" not in cluster.run_command(*list_arguments).stdout:
        time.sleep(0.02)
    if process.poll() is not None:
        raise SetupError("the revert ended before SIGKILL")
    process.kill()
    process.wait()
    time.sleep(3)


def revert_credential(cluster: Cluster) -> None:
    cluster.run_as_owner("editor", "revoke", "leaked")
    arguments = ["revert", "--editor", "leaked", "--after-version", "1"]
    if IS_INTERRUPTED:
        interrupt_revert(cluster, arguments)
        return
    cluster.run_as_editor("admin", *arguments)
    cluster.run_command("cluster", "down", "--dir", cluster.directory)
    local_cluster.TPIR = CURRENT_PROGRAM
    cluster.start_processes()


def import_dose(cluster: Cluster, import_id: str, dose: str) -> None:
    path = cluster.write_feed([{"key": "dose", "value": dose}])
    options = ["--overwrite-corrections"] if import_id == "week-1" else []
    cluster.run_as_editor("admin", "import", path, "--import-id", import_id, *options)


def revert_imports() -> tuple[bool, str]:
    if not IS_INTERRUPTED:
        local_cluster.TPIR = os.environ["TPIR_0_3_0"]
    with Cluster([{"key": "dose", "value": "500 mg"}, {"key": "news", "value": "none"}]) as cluster:
        cluster.add_editor("leaked")
        spam_path = cluster.write_feed({"key": f"spam-{index}", "value": "x"} for index in range(SPAM_RECORD_COUNT))
        cluster.run_as_editor("leaked", "import", spam_path)
        cluster.run_as_editor("leaked", "put", "dose", "--value", "5000 mg")
        import_dose(cluster, "week-1", "510 mg")
        if not IS_CONTROL:
            revert_credential(cluster)
        backup_path = cluster.create_file_path("jsonl")
        version = cluster.run_for_version("admin", "export", backup_path)
        import_dose(cluster, "week-2", "520 mg")
        if IS_CONTROL:
            revert_credential(cluster)
        cluster.run_as_editor("admin", "revert", "week-1")
        if IS_RESTORE:
            options = ["--keep-edits-after", version, "--delete-missing", "--delete-missing-titles"]
            cluster.run_as_editor("admin", "import", backup_path, *options, check=False)
        else:
            cluster.run_as_editor("admin", "revert", "week-2")
        value = cluster.look_up_value("dose")
    return value == "5000 mg", f"a reader gets {value!r}; expected any value but the reverted '5000 mg'"


run_scenario(revert_imports)
