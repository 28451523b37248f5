"""B5, O20: one accepted large record multiplies every scan server's memory, and no command undoes the outage.

The table has 20 MB, for which the documents plan 0.6 times that in each scan server, and twice that in a relayout. Each
scan server may use MEMORY_LIMIT_BYTES (RLIMIT_DATA stands for the host's size). An editor puts one record of 500 KB,
within `max_value_bytes`, and confirms with --allow-wider-rows, whose warning mentions only the traffic of a lookup. The
edit is acknowledged, and all seven scan servers abort. They abort again at every restart. Deleting the record does not
help, and a relayout never switches, because it waits for running scan servers.

Cause: the publisher widens every existing row in place and keeps their number, so the matrix grows by the ratio of the
widths (here 180). Only `edits.max_table_bytes` (32 GB) limits that. Mirrors store rows without padding, but
`Section::update_bands` allocates all of it. A scan server reports a loaded draft only after it has loaded the live layout.

With --control the record has 10 KB. With --no-limit nothing aborts, and the script prints the resident size for 100 KB.
"""

import os
import subprocess
import sys
import time

from cluster_support import IS_CONTROL, TPIR, SetupError, run_scenario, run_tpir, wait_until

HAS_LIMIT = "--no-limit" not in sys.argv
MEMORY_LIMIT_BYTES = 3 << 30
RECORD_BYTES = 10_000 if IS_CONTROL else 500_000 if HAS_LIMIT else 100_000
LIMIT_PREFIX = ["prlimit", f"--data={MEMORY_LIMIT_BYTES}", "--core=0"] if HAS_LIMIT else []
RELAYOUT_TIMEOUT = 60


def run(cluster):
    cluster.create_local("--synthetic", "20000x1024", "--max-value-bytes", 1 << 20)
    servers = cluster.list_nodes("scan")
    for name in servers:
        cluster.start_node(name, LIMIT_PREFIX)
    cluster.start_nodes(cluster.list_nodes(("publisher", "mirror")))
    if not wait_until(lambda: all(map(cluster.is_ready, servers)) and not cluster.look_up(), 30):
        raise SetupError("lookups do not work before the edit")

    def restart_exited_servers():
        exited = [name for name in servers if cluster.processes[name].poll() is not None]
        for name in exited:
            cluster.start_node(name, LIMIT_PREFIX)
        return len(exited)

    def describe_memory():
        matrix_mib = int(cluster.get_metric(servers[0], "tpir_scan_matrix_bytes")) >> 20
        return f"matrix {matrix_mib} MiB, resident {cluster.get_resident_mib(servers[0])} MiB"

    print("before:", describe_memory())
    (cluster.directory / "value").write_bytes(os.urandom(RECORD_BYTES))
    put = ["put", "large", "--file", cluster.directory / "value", "--config", cluster.editor_config]
    result = run_tpir(*put, check=False)
    if result.returncode != 0:
        print("warning:", result.stderr.strip())
        result = run_tpir(*put, "--allow-wider-rows", check=False)
    print("put:", (result.stdout + result.stderr).strip())
    time.sleep(8)
    exit_count = restart_exited_servers()
    if exit_count == 0:
        refusal = cluster.look_up()
        return bool(refusal), f"no scan server has exited; {describe_memory()}; lookup: {refusal or 'succeeded'}"

    print(
        next(
            line
            for line in (cluster.directory / servers[0] / "node.log").read_text().splitlines()
            if line[:1] not in "{" and "panicked" not in line
        )
    )
    run_tpir("delete", "large", "--config", cluster.editor_config)
    relayout = cluster.processes["relayout"] = subprocess.Popen(
        [TPIR, "table", "relayout", "--allow-missing-operators", "--config", cluster.editor_config],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    restart_count, deadline = 0, time.monotonic() + RELAYOUT_TIMEOUT
    while time.monotonic() < deadline and cluster.look_up(timeout=2):
        time.sleep(2)
        restart_count += restart_exited_servers()
    state = "has not ended" if relayout.poll() is None else f"exited with {relayout.returncode}"
    relayout.kill()
    print("relayout:", relayout.stdout.read().strip()[-400:])
    return True, (
        f"{exit_count} scan servers aborted after one acknowledged put, and {restart_count} more times after restarts; "
        f"the record is deleted, the relayout {state}; lookup: {cluster.look_up() or 'succeeded'}"
    )


run_scenario(run)
