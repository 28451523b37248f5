"""F144: with one operator down, records that a revert or a resumed import has written never appear in searches.

Promises: C9, S2, S9, E11, E20. Both commands exit with 0, and neither has an option for deferred indexing.
By default it tests the revert; --resume tests the import. --control stops no operator.
"""

import signal
import subprocess
import sys
import time

from local_cluster import IS_CONTROL, TPIR, Cluster, SetupError, run_scenario

ROW_COUNT = 2500
FRESHNESS_SECONDS = 65
KEPT_ROWS = [
    {"key": f"clinic-{index}", "title": f"Clinic {index}", "value": "9-17"} for index in range(ROW_COUNT + 100)
]
GUIDE_ROWS = [{"key": f"guide-{index}", "title": f"Guide {index}", "value": "Text"} for index in range(ROW_COUNT - 1)]
GUIDE_ROWS.append({"key": "anaphylaxis", "title": "Anaphylaxis", "value": "Call an ambulance."})


def stop_node(cluster: Cluster, node_name: str) -> None:
    if not IS_CONTROL:
        cluster.kill_node(node_name)


def start_command(cluster: Cluster, *arguments: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen([TPIR, *arguments, "--config", cluster.get_config_path("admin")])


def wait_for_rows(cluster: Cluster) -> None:
    deadline = time.monotonic() + 100
    while len(cluster.export_records()[1]) < len(KEPT_ROWS) + len(GUIDE_ROWS):
        if time.monotonic() > deadline:
            raise SetupError("the rows were not written within 100 s")
        time.sleep(0.2)


def run_revert(cluster: Cluster) -> None:
    cluster.run_as_editor(
        "admin", "import", cluster.write_feed(KEPT_ROWS), "--delete-missing", "--import-id", "truncated"
    )
    stop_node(cluster, "scan-7-r0-s0")
    cluster.run_as_editor("admin", "revert", "truncated", timeout=300)
    stop_node(cluster, "mirror-7")
    cluster.run_as_editor("admin", "revert", "truncated")


def run_resumed_import(cluster: Cluster) -> None:
    arguments = ("import", cluster.write_feed(GUIDE_ROWS), "--import-id", "guides")
    stop_node(cluster, "scan-7-r0-s0")
    process = start_command(cluster, *arguments)
    wait_for_rows(cluster)
    process.send_signal(signal.SIGINT)
    process.wait()
    stop_node(cluster, "mirror-7")
    time.sleep(6)
    print(cluster.run_as_editor("admin", *arguments).stderr)


def search_written_record() -> tuple[bool, str]:
    is_resumed_import = "--resume" in sys.argv
    with Cluster(KEPT_ROWS if is_resumed_import else KEPT_ROWS + GUIDE_ROWS) as cluster:
        (run_resumed_import if is_resumed_import else run_revert)(cluster)
        if cluster.look_up_value("anaphylaxis") is None:
            raise SetupError("the record is absent")
        deadline = time.monotonic() + FRESHNESS_SECONDS
        while True:
            is_last_attempt = time.monotonic() > deadline
            result = cluster.run_command(
                "search", "anaphylaxis", "--config", f"{cluster.directory}/client.toml", check=False
            )
            if result.returncode > 1:
                raise SetupError(f"the search exited with {result.returncode}: {result.stderr}")
            if "anaphylaxis\t" in result.stdout:
                return False, "the search finds the record"
            if is_last_attempt:
                return True, f"{FRESHNESS_SECONDS} s after exit code 0, a lookup finds the record and a search does not"
            time.sleep(5)


run_scenario(search_written_record)
