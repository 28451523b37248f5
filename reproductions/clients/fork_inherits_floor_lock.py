"""A fork during another thread's lookup blocks every client that shares the floor file (L2, L13, B5, C13).

Cause: FloorFile::raise_version_blocking (crates/client/client/src/native/floor_file.rs) takes flock on
`<floor_file>.lock` in every lookup and releases it only by closing the descriptor. A child that is forked meanwhile
inherits the open file description, so the lock stays held until that child exits. Every lookup of the parent, of a new
client in the child, and of `tpir get` then waits 30 s and is refused as `floor_storage`.

The application is a multiprocessing pool whose workers never use tpir. The control starts them with "spawn".
"""

import json
import os
import subprocess
import sys

from client_test_support import IS_CONTROL, TPIR, extract_python_package, generate_edits, run_main, start_cluster

APPLICATION_SOURCE = """
import json, multiprocessing, subprocess, sys, threading, time
from tpir import Client, RefusalError

MAX_POOL_COUNT, THREAD_COUNT, STALL_SECONDS = 100, 4, 0.5

def run_lookups(client, stop_event, state):
    while not stop_event.is_set():
        try:
            client.get("key-1")
            state["returned_at"] = time.monotonic()
        except RefusalError as refusal:
            state["refusals"].append(refusal.code)

def run_application(tpir_path, config_path, start_method):
    client, stop_event = Client.from_config_file(config_path), threading.Event()
    state = {"returned_at": time.monotonic(), "refusals": []}
    threads = [threading.Thread(target=run_lookups, args=(client, stop_event, state)) for _ in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
    command_code = None
    for pool_count in range(1, MAX_POOL_COUNT + 1):
        with multiprocessing.get_context(start_method).Pool(4) as pool:
            pool.map(abs, range(4))
            time.sleep(0.1)
            started_at = time.monotonic()
            while state["returned_at"] < started_at and time.monotonic() < started_at + STALL_SECONDS:
                time.sleep(0.01)
            if state["returned_at"] < started_at:
                # The pool stays open, as that of a server would.
                command = [tpir_path, "get", "key-1", "--json", "--config", config_path]
                report = json.loads(subprocess.run(command, capture_output=True, timeout=90).stdout)
                command_code = report.get("code", report["status"])
                if command_code != "found":
                    break
    stop_event.set()
    for thread in threads:
        thread.join()
    print(json.dumps({"pool_count": pool_count, "refusals": state["refusals"], "tpir_get": command_code}))

if __name__ == "__main__":
    run_application(*sys.argv[1:])
"""


def check_behavior():
    with start_cluster("--synthetic", "2000x256") as cluster:
        application_path = cluster.directory / "application.py"
        application_path.write_text(APPLICATION_SOURCE)
        environment = {**os.environ, "PYTHONPATH": extract_python_package(cluster.directory / "python")}
        command = [sys.executable, application_path, TPIR, cluster.client_config, "spawn" if IS_CONTROL else "fork"]
        with generate_edits(cluster, 8.3):
            output = subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=True, timeout=170).stdout
    report = json.loads(output)
    return "floor_storage" in [*report["refusals"], report["tpir_get"]], str(report)


run_main(check_behavior)
