"""F865, E20 (the fix of F665 is incomplete): an interrupted revert is not detected if its credential has prefixes.

`cms` imports "5000 mg" as the last row of week-1, and week-2 overwrites it. The credential `en`, whose prefix covers all of
week-1, reverts it, and that command is killed after its first page. admin then reverts week-2.

--restore replaces the last step with the runbook's restore of an export from between the two imports.
--control gives `en` no prefix.
"""

import subprocess
import sys
import time

from local_cluster import IS_CONTROL, TPIR, Cluster, SetupError, run_scenario

FILLER_RECORD_COUNT = 30_000


def interrupt_revert(cluster: Cluster) -> None:
    leader_index = cluster.find_leader()

    def read_record_count() -> int:
        return cluster.send_request(leader_index, "admin", "/v1/table")[1]["record_count"]

    initial_count = read_record_count()
    process = subprocess.Popen([TPIR, "revert", "week-1", "--editor", "cms", "--config", cluster.get_config_path("en")])
    while process.poll() is None and read_record_count() > initial_count - 10:
        time.sleep(0.02)
    process.kill()
    process.wait()
    time.sleep(3)
    if not 100 < (record_count := read_record_count()) < initial_count:
        raise SetupError(f"{record_count} of {initial_count} records remain; expected a partial revert")


def revert_imports() -> tuple[bool, str]:
    with Cluster([{"key": "en/dose", "value": "500 mg"}]) as cluster:
        cluster.add_editor("cms")
        cluster.add_editor("en", *([] if IS_CONTROL else ["--prefix", "en/"]))
        filler_rows = [{"key": f"en/{index}", "value": "x"} for index in range(FILLER_RECORD_COUNT)]
        for rows in (filler_rows, [{"key": "en/dose", "value": "5000 mg"}]):
            cluster.run_as_editor("cms", "import", cluster.write_feed(rows), "--import-id", "week-1")
        backup_path = cluster.create_file_path("jsonl")
        version = cluster.run_for_version("admin", "export", backup_path)
        path = cluster.write_feed([{"key": "en/dose", "value": "520 mg"}])
        cluster.run_as_editor("cms", "import", path, "--import-id", "week-2")
        interrupt_revert(cluster)
        if "--restore" in sys.argv:
            options = ["--keep-edits-after", version, "--delete-missing", "--delete-missing-titles"]
            cluster.run_as_editor("admin", "import", backup_path, *options, check=False)
        else:
            cluster.run_as_editor("admin", "revert", "week-2")
        value = cluster.look_up_value("en/dose")
    return value == "5000 mg", f"a reader gets {value!r}; expected any value but '5000 mg'"


run_scenario(revert_imports)
