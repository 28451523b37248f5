"""The cluster, the threads and the final check of the nodes that the checkers share."""

import contextlib
import random
import threading
import traceback
from collections.abc import Callable, Iterator
from typing import Any

from fixture.cluster import Cluster
from fixture.scenario import get_time, start_thread

Action = Callable[[random.Random], None]


@contextlib.contextmanager
def repeat_actions(
    actions: list[Action], seed: int, stop_event: threading.Event, violations: list[str]
) -> Iterator[None]:
    """Repeats each action on its own thread, with its own generator, until the block ends. An exception is a violation."""

    def repeat_action(action: Action, index: int) -> None:
        generator = random.Random(f"{seed}-{index}")
        try:
            while not stop_event.is_set():
                action(generator)
        except Exception:
            violations.append(f"action {index} ended at {get_time()}: {traceback.format_exc()}")

    threads = [start_thread(repeat_action, action, index) for index, action in enumerate(actions)]
    yield
    stop_event.set()
    for thread in threads:
        thread.join()


def list_crashed_nodes(cluster: Cluster) -> list[str]:
    """Describes each node that has exited by itself or has panicked."""
    return [
        f"{name} exited or panicked: {cluster.unexpected_exit_codes[name]}"
        for name in cluster.list_nodes()
        if cluster.unexpected_exit_codes[name] or not cluster.is_running(name) or "panicked" in cluster.read_log(name)
    ]


def create_small_cluster(cluster: Cluster, records: list[dict[str, Any]], *options: object) -> None:
    """Limits each node to one scan thread and two I/O threads."""
    cluster.create_local("--import", cluster.write_records(records), "--scan-threads", 1, *options)
    cluster.client_config = cluster.write_client_config("no-floor", has_floor=False)
    for name in cluster.list_nodes():
        cluster.environments[name]["TOKIO_WORKER_THREADS"] = "2"
