"""E11, E14, B8: once its records have a few weeks of history, an import always fails with "the publisher is unavailable".

The credential `status` updates 10,000 clinic records through the edit API. At the target's 30,000 edits an hour, one
round of updates stands for 20 minutes, and the 90 days of history hold 6,480 rounds. After about 1,500 rounds (three
weeks), an import of those records with --keep-corrections exits 3 after 30 s, with "timed out ... the leader has not
replied", although the publisher is idle and accepts edits. Running it again does the same. Only --overwrite-corrections
skips the step.

Cause: crates/owner/publisher/src/history/provenance.rs, read_provenance. One request decompresses every stored edit of
all its 10,000 keys twice, on one thread, although only the newest eight of each are returned, and only for the first
1,500 keys. Each later page repeats that for the remaining keys. The client gives the request 30 s
(crates/owner/editor/src/api_client.rs, DEFAULT_TIMEOUT).

The script measures the request after 100 rounds, and goes on only if 90 days would exceed that timeout. It then takes
10 to 15 minutes and about 3 GB of disk. --control sends the updates to other keys.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import IS_CONTROL, Cluster, SetupError, run_scenario

KEY_COUNT = 10_000
MAX_ROUND_COUNT = 90 * 24 * 30_000 // KEY_COUNT
TARGET_SECONDS = 38
MAX_RUN_SECONDS = 1500


def create_rows(prefix, label):
    return [{"key": f"{prefix}-{index}", "value": f"wait {label} min"} for index in range(KEY_COUNT)]


def write_rounds(cluster, round_indices):
    def write_round(round_index):
        operations = [{"op": "put", **row} for row in create_rows("other" if IS_CONTROL else "clinic", round_index)]
        for _ in range(5):
            status, reply = cluster.send_request(
                cluster.find_leader(),
                "status",
                "/v1/edits",
                {"operations": operations},
                {"Idempotency-Key": str(round_index)},
                timeout=60,
            )
            if status == 200:
                return
        raise SetupError(f"round {round_index} got status {status}: {reply}")

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(write_round, round_indices))


def measure_provenance_seconds(cluster):
    request, leader_index = {"keys": [row["key"] for row in create_rows("clinic", 0)]}, cluster.find_leader()
    started_at = time.monotonic()
    cluster.send_request(leader_index, "admin", "/v1/provenance", request, timeout=300)
    return time.monotonic() - started_at


def run_import():
    deadline, round_count = time.monotonic() + MAX_RUN_SECONDS, 0
    with Cluster(create_rows("clinic", "no")) as cluster:
        cluster.add_editor("status")
        target_count = 100
        while round_count < target_count <= MAX_ROUND_COUNT and time.monotonic() < deadline:
            write_rounds(cluster, range(round_count, target_count))
            round_count, seconds = target_count, min(measure_provenance_seconds(cluster) for _ in range(2))
            print(
                f"after {round_count} rounds ({round_count / 72:.1f} days), one request takes {seconds:.1f} s",
                flush=True,
            )
            needed_count = int(round_count * TARGET_SECONDS / seconds)
            if seconds < 0.9 * TARGET_SECONDS:
                target_count = needed_count if needed_count > MAX_ROUND_COUNT else min(needed_count, round_count + 600)
        path = cluster.write_feed(create_rows("clinic", "new"))
        results = [
            cluster.run_as_editor("admin", "import", path, "--keep-corrections", "--dry-run", check=False, timeout=900)
            for _ in range(2)
        ]
        cluster.run_as_editor("admin", "put", "probe", "--value", "The publisher accepts edits")
    exit_codes = [result.returncode for result in results]
    return all(exit_codes), f"after {round_count * KEY_COUNT} edits, two runs of the import exited with {exit_codes}"


run_scenario(run_import)
