"""F151: at the production rate of edits, a relayout fails if an operator needs two minutes to load the new layout.

Promises: E22 ("Steady edits ... do not block it"), B8. 8.3 edits a second each replace one guide's text and keep its
title. Operator 7 is paused for the first LOAD_SECONDS of the distribution, well within the documented 120 s plus 1 s for
each 2 MB. --control makes no edits. Needs about 6 GB in TMPDIR.
"""

import os
import random
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from scale_cluster import IS_CONTROL, TPIR, Cluster, SetupError, generate_text_records, run_scenario

RECORD_COUNT = int(os.environ.get("RECORD_COUNT", "1000000"))
LOAD_SECONDS = 110
EDITS_PER_SECOND = 30000 / 3600


def submit_edits(cluster: Cluster, values: list[str], stop_event: threading.Event, exit_codes: list[int]) -> None:
    def put_record() -> None:
        key = f"guide/{random.randrange(RECORD_COUNT):07}"
        exit_codes.append(cluster.run_as_editor("put", key, "--value", random.choice(values), check=False).returncode)

    with ThreadPoolExecutor(32) as executor:
        while not stop_event.wait(1 / EDITS_PER_SECOND) and not IS_CONTROL:
            executor.submit(put_record)


def follow_first_attempt(cluster: Cluster, exit_codes: list[int]) -> tuple[bool, str]:
    scan_pid = cluster.get_pid("scan-7-r0-s0")
    os.kill(scan_pid, signal.SIGSTOP)
    resumption = threading.Timer(LOAD_SECONDS, os.kill, (scan_pid, signal.SIGCONT))
    resumption.daemon, distribution_start = True, None
    command = [TPIR, "table", "relayout", "--config", cluster.editor_config]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        for line in process.stdout or ():
            print(time.strftime("%X"), line.strip(), flush=True)
            if line.startswith("waiting until") and distribution_start is None:
                distribution_start = (time.monotonic(), len(exit_codes))
                resumption.start()
            if line.startswith("too many records") and distribution_start:
                process.kill()
                return True, (
                    f"the attempt failed {time.monotonic() - distribution_start[0]:.0f} s and "
                    f"{exit_codes[distribution_start[1] :].count(0)} edits into the distribution"
                )
    if process.returncode:
        raise SetupError(f"the relayout exited with {process.returncode}")
    return False, f"the relayout succeeded beside {exit_codes.count(0)} edits"


def run_relayout() -> tuple[bool, str]:
    values = [
        record["value"] for record in generate_text_records(2000, 300, seed=2) if len(record["value"].encode()) <= 4096
    ]
    with Cluster() as cluster:
        cluster.create_nodes("--import", cluster.write_records("table.jsonl", generate_text_records(RECORD_COUNT, 300)))
        cluster.start_nodes()
        stop_event = threading.Event()
        exit_codes: list[int] = []
        editor = threading.Thread(target=submit_edits, args=(cluster, values, stop_event, exit_codes))
        editor.start()
        try:
            return follow_first_attempt(cluster, exit_codes)
        finally:
            stop_event.set()
            editor.join()


run_scenario(run_relayout)
