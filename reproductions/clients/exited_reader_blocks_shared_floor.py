"""A `tpir get` that has exited normally leaves its reservation, and every reader of the same floor then waits for 5 s.

Promises: C25 (later results wait for the reservation of a running operation; a lost one costs only a repetition), and the
changelog's "a paused relay costs about 0.3 s".

Steps: four shells run `tpir get` in a loop with one `client.toml`, beside 8.3 edits a second, while one of two relays is
paused. The control gives each shell its own floor.

Cause: since commit a73e2ec3, `tpir get` waits for outstanding requests before its last check of the floor, so other processes
overtake it, and it exports a reservation. It then exits at once, and `shutdown_background` in crates/cli/src/runtime.rs does not
wait for the storage job that owns the `ExportFile`. The file in `<floor_file>.reservations` remains for `MAX_EXPORT_AGE`.
"""

import contextlib
import time
from pathlib import Path

from fixture.cluster import run_scenario
from fixture.edit_api import generate_edits
from fixture.relays import RelayedCluster
from fixture.scenario import IS_CONTROL, Verdict, start_thread

READER_COUNT, LOAD_SECONDS, MAX_LOOKUP_SECONDS = 4, 40, 4


def run_readers(cluster: RelayedCluster) -> Verdict:
    cluster.create_local("--synthetic", "2000x200")
    cluster.start_all()
    names = [f"reader-{index if IS_CONTROL else 0}" for index in range(READER_COUNT)]
    config_paths = [cluster.write_client_config(name) for name in names]
    durations: list[float] = []
    max_file_age, end_time = 0.0, time.monotonic() + LOAD_SECONDS

    def run_lookups(config_path: Path) -> None:
        while time.monotonic() < end_time:
            durations.append(cluster.run_lookup("key-1", config_path=config_path)["elapsed_s"])

    cluster.pause_nodes(cluster.relays[0])
    with generate_edits(cluster, 8.3):
        threads = [start_thread(run_lookups, path) for path in config_paths]
        while any(thread.is_alive() for thread in threads):
            for path in cluster.directory.glob("*.floor.reservations/*"):
                with contextlib.suppress(FileNotFoundError):
                    max_file_age = max(max_file_age, time.time() - path.stat().st_mtime)
            time.sleep(0.1)
    slow_count = sum(duration > MAX_LOOKUP_SECONDS for duration in durations)
    description = f"{slow_count} of {len(durations)} lookups took over {MAX_LOOKUP_SECONDS} s, up to {max(durations)} s"
    return slow_count > 0, f"{description}; the oldest reservation file was {max_file_age:.1f} s old"


run_scenario(run_readers, RelayedCluster())
