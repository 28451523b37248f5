"""F843: one refusal in a worker process hangs a `multiprocessing.Pool` for good (L13, C15).

Each worker creates its own client, as docs/apps.md says. Three operators are down, so the lookup is refused within a second. The pool
pickles the `RefusalError`, and its result thread dies when it unpickles that. A `ProcessPoolExecutor` ends as `BrokenProcessPool`.

Cause: the generated exceptions take one parameter for each field, but pass a single string to `Exception.__init__`, and pickling
repeats that string.

In the control, the worker catches the refusal and returns its code.
"""

import os
import signal
import subprocess
import sys

from client_test_support import IS_CONTROL, extract_python_package, run_main, start_cluster

APPLICATION_SOURCE = """
import multiprocessing, os, sys, tpir
def get_value(key):
    try:
        return tpir.Client.from_config_file(sys.argv[1], tpir.ClientOptions(timeout_ms=5000)).get(key).value
    except tpir.RefusalError as refusal:
        if sys.argv[2] == "True":
            return refusal.code
        raise
with multiprocessing.get_context("fork").Pool(1) as pool:
    worker_pid = pool.apply(os.getpid)
    try:
        print(pool.apply_async(get_value, ("key-1",)).get(20), flush=True)
    except tpir.RefusalError as refusal:
        print(refusal.code, flush=True)
    except multiprocessing.TimeoutError:
        print("no outcome in 20 s", flush=True)
        # Leaving the block would wait for the result thread.
        os.kill(worker_pid, 9)
        os._exit(0)
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--synthetic", "100x100") as cluster:
        for operator_id in (5, 6, 7):
            cluster.send_signal(f"scan-{operator_id}-r0-s0", signal.SIGKILL)
        environment = {**os.environ, "PYTHONPATH": extract_python_package(cluster.directory / "python")}
        command = [sys.executable, "-c", APPLICATION_SOURCE, str(cluster.client_config), str(IS_CONTROL)]
        output = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=True, timeout=90)
    outcome = output.stdout.strip()
    return outcome not in ("unavailable", "timed_out"), f"the pool's caller got: {outcome}"


run_main(check_behavior)
