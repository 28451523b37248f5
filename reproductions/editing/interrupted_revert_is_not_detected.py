"""E20: the revert of an import publishes a dose that an interrupted revert selects, although that revert is newer.

`cms` imports "5000 mg" as the last row of week-1, and week-2 overwrites it. admin reverts week-1, undoes that, and
reverts it again. That command is killed after its first page. admin then reverts week-2.

--control leaves out the first revert and its undo.
"""

import subprocess
import time

from local_cluster import IS_CONTROL, TPIR, Cluster, SetupError, run_scenario

FILLER_RECORD_COUNT = 30_000


def interrupt_revert(cluster: Cluster, editor: str) -> None:
    leader_index = cluster.find_leader()

    def read_record_count() -> int:
        return cluster.send_request(leader_index, "admin", "/v1/table")[1]["record_count"]

    initial_count = read_record_count()
    process = subprocess.Popen([TPIR, "revert", "week-1", "--config", cluster.get_config_path(editor)])
    while process.poll() is None and read_record_count() > initial_count - 10:
        time.sleep(0.02)
    process.kill()
    process.wait()
    time.sleep(3)
    if not 100 < (record_count := read_record_count()) < initial_count:
        raise SetupError(f"{record_count} of {initial_count} records remain; expected a partial revert")


def revert_imports() -> tuple[bool, str]:
    with Cluster([{"key": "en/dose", "value": "500 mg"}]) as cluster:
        # The quota of a credential with a prefix is the table's size before its first edit.
        rows = [{"key": f"es/{index}", "value": "x"} for index in range(FILLER_RECORD_COUNT)]
        cluster.run_as_editor("admin", "import", cluster.write_feed(rows))
        cluster.add_editor("cms", "--prefix", "en/")
        filler_rows = [{"key": f"en/{index}", "value": "x"} for index in range(FILLER_RECORD_COUNT)]
        for import_id, rows in [
            ("week-1", filler_rows),
            ("week-1", [{"key": "en/dose", "value": "5000 mg"}]),
            ("week-2", [{"key": "en/dose", "value": "520 mg"}]),
        ]:
            cluster.run_as_editor("cms", "import", cluster.write_feed(rows), "--import-id", import_id)
        if not IS_CONTROL:
            cluster.run_as_editor("admin", "revert", "week-1")
            cluster.run_as_editor("admin", "revert", "revert:week-1")
        interrupt_revert(cluster, "admin")
        cluster.run_as_editor("admin", "revert", "week-2")
        value = cluster.look_up_value("en/dose")
    return value == "5000 mg", f"a reader gets {value!r}; expected any value but '5000 mg'"


run_scenario(revert_imports)
