"""F842: if a process forks and exits while it stores its floor, its child keeps the floor locked for every client (L2, L13, B5).

The application has a background thread with lookups, and then becomes a daemon: it forks, and the parent exits. The child creates a new
client, as docs/apps.md says. The script starts the application until the lock outlasts the parent, at most MAX_START_COUNT times.

Cause: `FileLock` (crates/client/client/src/native/floor_file.rs) uses flock, which belongs to the open file description. The fix of F81
unlocks it explicitly, but a parent that has exited cannot, and the child's copy of the descriptor keeps the lock.

In the control, the parent ends its lookups before it forks.
"""

import fcntl
import json
import os
import subprocess
import sys
import time
from pathlib import Path
from subprocess import PIPE

from fixture.cluster import Cluster, run_scenario
from fixture.edit_api import generate_edits
from fixture.scenario import IS_CONTROL, TPIR, Verdict, extract_bindings

MAX_START_COUNT = 300

APPLICATION_SOURCE = """
import os, random, sys, threading, time, tpir
config_path, is_control = sys.argv[1], sys.argv[2] == "True"
client, stop_event = tpir.Client.from_config_file(config_path), threading.Event()
def run_lookups():
    while not stop_event.is_set():
        try:
            client.get("key-1")
        except tpir.RefusalError:
            pass
thread = threading.Thread(target=run_lookups)
thread.start()
time.sleep(random.uniform(0.1, 0.3))
if is_control:
    stop_event.set()
    thread.join()
if os.fork():
    os._exit(0)
for line in sys.stdin:
    try:
        tpir.Client.from_config_file(config_path, tpir.ClientOptions(timeout_ms=5000)).get("key-1")
        print("found", flush=True)
    except tpir.RefusalError as refusal:
        print(refusal.code, flush=True)
os._exit(0)
"""


def is_locked(path: Path) -> bool:
    with path.open("a") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def run_get(config_path: Path) -> str:
    command = [TPIR, "get", "key-1", "--json", "--timeout", "5", "--config", str(config_path)]
    report = json.loads(subprocess.run(command, capture_output=True, timeout=90).stdout)
    return report.get("code", report["status"])


def check_behavior(cluster: Cluster) -> Verdict:
    cluster.create_local("--synthetic", "100x100")
    cluster.start_and_wait()
    with generate_edits(cluster, 8.3):
        config_path = cluster.write_client_config("reader")
        environment = {**os.environ, "PYTHONPATH": str(extract_bindings(cluster.root_directory / "wheel"))}
        command = [sys.executable, "-c", APPLICATION_SOURCE, str(config_path), str(IS_CONTROL)]
        for start_count in range(1, MAX_START_COUNT + 1):
            with subprocess.Popen(command, env=environment, text=True, stdin=PIPE, stdout=PIPE) as parent:
                assert parent.stdin and parent.stdout
                if parent.wait(60) != 0:
                    raise RuntimeError(f"the application exited with {parent.returncode}")
                if start_count < MAX_START_COUNT and not is_locked(cluster.directory / "reader.floor.lock"):
                    continue
                time.sleep(2)
                print(file=parent.stdin, flush=True)
                codes = {"child": parent.stdout.readline().strip(), "tpir get": run_get(config_path)}
                parent.stdin.close()
                parent.stdout.read()
            summary = f"after start {start_count}: {codes}; tpir get after the child's exit: {run_get(config_path)}"
            return "floor_storage" in codes.values(), summary
    raise AssertionError("the last start returns a verdict")


run_scenario(check_behavior, Cluster())
