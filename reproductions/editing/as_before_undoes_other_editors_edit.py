"""F145: `put --as-before V` also undoes another credential's acknowledged edit of the key in version V.

Promises: E7, B9; runbook "One bad edit". Two puts share a version if they are queued together, here while three
mirrors are paused. --control resumes the mirrors before the second put.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import IS_CONTROL, Cluster, SetupError, run_scenario

QUEUE_DELAY_SECONDS = 0.2


def signal_mirrors(cluster: Cluster, signal_number: int) -> None:
    for operator_id in (5, 6, 7):
        os.kill(cluster.get_pid(f"mirror-{operator_id}"), signal_number)


def undo_bad_edit() -> tuple[bool, str]:
    with Cluster([{"key": "dose", "value": "5000 mg"}]) as cluster, ThreadPoolExecutor(16) as executor:
        for editor in ("pharmacy", "intern"):
            cluster.add_editor(editor)
        signal_mirrors(cluster, signal.SIGSTOP)
        for index in range(10):
            executor.submit(cluster.run_as_editor, "admin", "put", f"other-{index}", "--value", "text")
            time.sleep(QUEUE_DELAY_SECONDS)
        correction = executor.submit(cluster.run_for_version, "pharmacy", "put", "dose", "--value", "500 mg")
        time.sleep(QUEUE_DELAY_SECONDS)
        if IS_CONTROL:
            signal_mirrors(cluster, signal.SIGCONT)
            correction.result()
        bad_edit = executor.submit(cluster.run_for_version, "intern", "put", "dose", "--value", "draft")
        time.sleep(QUEUE_DELAY_SECONDS)
        signal_mirrors(cluster, signal.SIGCONT)
        if (correction.result() == bad_edit.result()) == IS_CONTROL or cluster.look_up_value("dose") != "draft":
            raise SetupError(f"the puts have versions {correction.result()} and {bad_edit.result()}")
        cluster.run_as_editor("admin", "history", "dose")
        command = ("put", "dose", "--as-before", bad_edit.result())
        if cluster.run_as_editor("admin", *command, check=False).returncode != 0:
            cluster.run_as_editor("admin", *command, "--edit-number", 2)
        value = cluster.look_up_value("dose")
        return value != "500 mg", f"a reader gets {value!r}; expected '500 mg'"


run_scenario(undo_bad_edit)
