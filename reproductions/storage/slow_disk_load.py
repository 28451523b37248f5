"""Edits at the production rate beside nodes with a slow fsync."""

import contextlib
import itertools
import os
import threading
import time
from collections.abc import Iterator

from file_faults import set_fault
from storage_cluster import Cluster, EditClient

EDITS_PER_SECOND = float(os.environ.get("EDITS_PER_SECOND", "8.33"))
FSYNC_DELAY_MS = int(os.environ.get("FSYNC_DELAY_MS", "60"))
EDITOR_COUNT = 2


def delay_fsyncs(cluster: Cluster, name: str) -> None:
    set_fault(cluster, name, "fsync", "/", FSYNC_DELAY_MS)


def read_version(cluster: Cluster, name: str) -> int:
    return int(cluster.read_metric(name, f"tpir_{name.partition('-')[0]}_version") or 0)


@contextlib.contextmanager
def run_edits(cluster: Cluster) -> Iterator[list[float]]:
    """Puts small values at EDITS_PER_SECOND. Yields the times of the acknowledgments."""
    stop_event, acknowledgment_times, interval_seconds = threading.Event(), [], EDITOR_COUNT / EDITS_PER_SECOND

    def put_values(editor_index: int) -> None:
        client, due_time = EditClient(cluster), time.monotonic() + editor_index / EDITS_PER_SECOND
        for index in itertools.count():
            operations = [{"op": "put", "key": f"key-{editor_index}", "value": f"value {index}"}]
            while not stop_event.wait(max(0, due_time - time.monotonic())):
                if client.apply_operations(operations, f"{editor_index}-{index}", 1):
                    acknowledgment_times.append(time.monotonic())
                    break
            else:
                return
            due_time = max(due_time + interval_seconds, time.monotonic() - 1)

    for editor_index in range(EDITOR_COUNT):
        threading.Thread(target=put_values, args=(editor_index,), daemon=True).start()
    try:
        yield acknowledgment_times
    finally:
        stop_event.set()
