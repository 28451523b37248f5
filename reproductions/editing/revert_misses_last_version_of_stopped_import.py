"""E20: a revert that starts right after its import has stopped exits 0 and leaves thousands of the import's records.

docs/editing.md says "Stop a running import before you revert it". This script does so as a release script would
(`timeout N tpir import --import-id ID FILE || tpir revert ID`): it interrupts the import with SIGINT, waits until the
process has exited, and runs `tpir revert`. The revert prints "N reverted, 0 already as before, 0 edited later and kept"
and exits 0, and the table then still has records of the import. No fault is injected.

Cause: crates/owner/publisher/src/api/revert.rs, revert_page. It plans on the newest committed version. The sequencer
may already have taken further requests of the import from the queue, and commits them after that. The page has
`next_cursor: null`, and neither the publisher nor crates/cli/src/commands/revert.rs looks at the import again, although
the revert's own version follows that commit.

--control waits 4 s between the exit of the import and the revert.
"""

import random
import signal
import subprocess
import time

from local_cluster import IS_CONTROL, TPIR, Cluster, SetupError, run_scenario

RECORD_COUNT = 8000
ATTEMPT_COUNT = 12


def create_rows(label):
    generator = random.Random(label)
    return [
        {"key": f"key-{index}", "value": f"{label} {generator.randbytes(400).hex()}"} for index in range(RECORD_COUNT)
    ]


def interrupt_import(cluster, path, import_id):
    """Sends SIGINT once the history lists the import, and returns when the process has exited."""
    leader_index = cluster.find_leader()
    process = subprocess.Popen(
        [TPIR, "import", path, "--import-id", import_id, "--config", cluster.get_config_path("admin")],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        deadline = time.monotonic() + 60
        while import_id not in [
            item["import_id"]
            for item in cluster.send_request(leader_index, "admin", "/v1/imports")[1].get("imports", [])
        ]:
            if time.monotonic() > deadline:
                raise SetupError(f"the history does not list {import_id} within 60 s")
            time.sleep(0.02)
    finally:
        process.send_signal(signal.SIGINT)
        process.wait()


def run_attempts():
    with Cluster(create_rows("good")) as cluster:
        path = cluster.write_feed(create_rows("bad"))
        for attempt in range(ATTEMPT_COUNT):
            import_id = f"release-{attempt}"
            interrupt_import(cluster, path, import_id)
            time.sleep(4 if IS_CONTROL else 0)
            result = cluster.run_as_editor("admin", "revert", import_id, check=False)
            time.sleep(2)
            bad_keys = [key for key, record in cluster.export_records()[1].items() if record["value"].startswith("bad")]
            if bad_keys and result.returncode == 0:
                value = cluster.look_up_value(bad_keys[0])
                return True, (
                    f"attempt {attempt + 1}: the revert exited with 0 and {result.stdout.strip()!r}, but "
                    f"{len(bad_keys)} records of the import remain; a reader gets {value[:12]!r}..."
                )
            if bad_keys:
                cluster.run_as_editor("admin", "revert", import_id)
    return False, f"each of {ATTEMPT_COUNT} reverts that exited with 0 left no record of its import"


run_scenario(run_attempts)
