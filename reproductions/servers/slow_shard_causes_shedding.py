"""F723: idle scan servers shed lookups because their queries wait for the link to another shard.

Promises: B5, C13 (five operators are honest, reachable and below capacity). Operators 6 and 7 are down. Operator 1's shard 1
replies to its shard 0 with a constant delay of DELAY_SECONDS, with no limit on bandwidth.

Cause: since 819fb7b3, `Admission::admit_query` gives the controller the age of all queries in progress. `AdmittedQuery` also
covers the wait for forwarded parts, which shedding does not shorten.

With --pause, the link is normal, and shard 1 stalls for 2 s twice instead (B14). With --control, there is no delay and no stall.
"""

import json
import os
import signal
import sys
import threading

from cluster_support import (
    BASE_PORT,
    IS_CONTROL,
    Cluster,
    DelayProxy,
    SetupError,
    run_scenario,
    run_tpir,
    start_thread,
    wait_until,
)

LOOKUP_RATE = int(os.environ.get("LOOKUP_RATE", "400"))
DELAY_SECONDS = float(os.environ.get("DELAY_SECONDS", "0.6"))
PAUSE_SECONDS = 2
PAUSE_INTERVAL_SECONDS = 7
MEMORY_LIMIT_BYTES = 2 << 30
MAX_START_DELAY_MS = 200
SLOW_NODE = "scan-1-r0-s1"


def pause_repeatedly(cluster: Cluster, is_done: threading.Event) -> None:
    while not is_done.wait(PAUSE_INTERVAL_SECONDS):
        cluster.processes[SLOW_NODE].send_signal(signal.SIGSTOP)
        is_done.wait(PAUSE_SECONDS)
        cluster.processes[SLOW_NODE].send_signal(signal.SIGCONT)


def run_load(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_local("--synthetic", "2000x256", "--shards", 2)
    cluster.use_default_core_share()
    proxy = DelayProxy(BASE_PORT + 200, cluster.get_address(SLOW_NODE))
    setting = f'[scan]\npeer_address = "127.0.0.1:{BASE_PORT + 200}"\n'
    cluster.edit_config(SLOW_NODE, lambda text: text.replace("[scan]\n", setting))
    names = [name for name in cluster.list_nodes() if not name.startswith(("scan-6", "scan-7"))]
    for name in names:
        cluster.start_node(name, prefix=("prlimit", f"--data={MEMORY_LIMIT_BYTES}"))
    if not wait_until(lambda: all(map(cluster.is_ready, names)), 90):
        raise SetupError("the nodes are not ready after 90 s")
    is_done = threading.Event()
    if not IS_CONTROL and "--pause" in sys.argv:
        start_thread(pause_repeatedly, cluster, is_done)
    elif not IS_CONTROL:
        proxy.delay_seconds = DELAY_SECONDS
    options = f"--rate {LOOKUP_RATE} --duration 20 --json --warmup 0 --edits-per-hour 0 --max-keys 50"
    configs = ("--config", cluster.client_config, "--editor-config", cluster.editor_config)
    report = json.loads(run_tpir("bench", *configs, *options.split()).stdout)
    is_done.set()
    if report["start_delay"]["p99_ms"] > MAX_START_DELAY_MS:
        raise SetupError(f"the generator lacks CPU time: {report['start_delay']}")
    return report["refused"] > 0, f"refusals among about {20 * LOOKUP_RATE} lookups: {report['refusal_reasons']}"


run_scenario(run_load)
