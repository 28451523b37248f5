"""K37: the data directories must stay within "Disk space" of docs/configuration.md under imports and a relayout.

Each import replaces a random half of an incompressible table. --control makes no edit.
"""

import base64
import contextlib
import json
import random
import time
from pathlib import Path

from fixture.cluster import Cluster, get_role, run_scenario
from fixture.scenario import IS_CONTROL, Verdict, start_thread

RECORD_COUNT, VALUE_BYTES, IMPORT_COUNT = 20_000, 4000, 10
TABLE_MIB = RECORD_COUNT * VALUE_BYTES / 2**20
RETAINED_MIB = min(max(TABLE_MIB / 2, 32), 256)
MIRROR_MIB = 2 * TABLE_MIB + 2 * RETAINED_MIB
LIMITS_MIB = {
    ("mirror", "imports"): MIRROR_MIB,
    ("mirror", "relayout"): MIRROR_MIB + TABLE_MIB,
    ("publisher", "imports"): MIRROR_MIB + 128,
    ("publisher", "relayout"): MIRROR_MIB + 128 + 2 * TABLE_MIB,
}


def measure_allocated_mib(directory: Path) -> float:
    """Omits the history, which has a limit of its own."""
    block_count = 0
    with contextlib.suppress(FileNotFoundError):
        for path in directory.rglob("*"):
            block_count += 0 if path.name.startswith("history") else path.stat().st_blocks
    return block_count / 2048


def rewrite_table(cluster: Cluster) -> Verdict:
    cluster.create_local("--synthetic", f"{RECORD_COUNT}x{VALUE_BYTES}", "--scan-threads", 1)
    cluster.start_and_wait(timeout_seconds=90)
    peaks_mib, phase, rng = dict.fromkeys(LIMITS_MIB, 0.0), "imports", random.Random(1)

    def record_peaks() -> None:
        while True:
            for name in cluster.mirrors + cluster.publishers:
                size_mib, key = measure_allocated_mib(cluster.get_data_directory(name)), (get_role(name), phase)
                peaks_mib[key] = max(peaks_mib[key], size_mib)
            time.sleep(0.2)

    start_thread(record_peaks)
    path = cluster.directory / "records.jsonl"
    for _ in range(0 if IS_CONTROL else IMPORT_COUNT):
        with path.open("w") as file:
            for index in rng.sample(range(RECORD_COUNT), RECORD_COUNT // 2):
                value = base64.b64encode(rng.randbytes(VALUE_BYTES)).decode()
                print(json.dumps({"key": f"key-{index}", "value_base64": value}), file=file)
        cluster.run_as_editor("import", path, timeout_seconds=600)
    phase = "relayout"
    cluster.run_as_editor("table", "relayout", timeout_seconds=600)
    return any(peaks_mib[key] > limit for key, limit in LIMITS_MIB.items()), "; ".join(
        f"{' in '.join(key)}: {peaks_mib[key]:.0f} of {limit:.0f} MiB" for key, limit in LIMITS_MIB.items()
    )


run_scenario(rewrite_table, Cluster())
