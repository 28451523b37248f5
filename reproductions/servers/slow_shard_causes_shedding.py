"""F723: idle scan servers shed lookups because their queries wait for the link to another shard.

Promises: B5, C13 (five operators are honest, reachable and below capacity). Operators 6 and 7 are down. Operator 1's shard 1
replies to its shard 0 with a constant delay of DELAY_SECONDS, with no limit on bandwidth.

Cause: since 819fb7b3, `Admission::admit_query` gives the controller the age of all queries in progress. `AdmittedQuery` also
covers the wait for forwarded parts, which shedding does not shorten.

With --pause, the link is normal, and shard 1 stalls for 2 s twice instead (B14). With --control, there is no delay and no stall.
"""

import os
import resource
import signal
import sys
import threading

from fixture.cluster import Cluster, run_scenario
from fixture.network_faults import DelayProxy
from fixture.scenario import BASE_PORT, IS_CONTROL, SetupError, Verdict, start_thread

LOOKUP_RATE = int(os.environ.get("LOOKUP_RATE", "400"))
DELAY_SECONDS = float(os.environ.get("DELAY_SECONDS", "0.6"))
PAUSE_SECONDS = 2
PAUSE_INTERVAL_SECONDS = 7
MEMORY_LIMIT_BYTES = 2 << 30
MAX_START_DELAY_MS = 200
SLOW_NODE = "scan-1-r0-s1"


def pause_repeatedly(cluster: Cluster, is_done: threading.Event) -> None:
    while not is_done.wait(PAUSE_INTERVAL_SECONDS):
        cluster.send_signal(SLOW_NODE, signal.SIGSTOP)
        is_done.wait(PAUSE_SECONDS)
        cluster.send_signal(SLOW_NODE, signal.SIGCONT)


def run_load(cluster: Cluster) -> Verdict:
    cluster.create_local("--synthetic", "2000x256", "--shards", 2)
    for name in cluster.scan_servers:
        cluster.replace_setting(name, "core_share", None)
    proxy = DelayProxy(BASE_PORT + 200, cluster.get_port(SLOW_NODE))
    path = cluster.get_config_path(SLOW_NODE)
    path.write_text(path.read_text().replace("[scan]\n", f'[scan]\npeer_address = "{proxy.address}"\n'))
    names = [name for name in cluster.list_nodes() if not name.startswith(("scan-6", "scan-7"))]
    cluster.start_and_wait(*names, timeout_seconds=90)
    for name in names:
        resource.prlimit(cluster.processes[name].pid, resource.RLIMIT_DATA, (MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES))
    is_done = threading.Event()
    if not IS_CONTROL and "--pause" in sys.argv:
        start_thread(pause_repeatedly, cluster, is_done)
    elif not IS_CONTROL:
        proxy.reply_delay_seconds = DELAY_SECONDS
    options = f"--rate {LOOKUP_RATE} --duration 20 --warmup 0 --edits-per-hour 0 --max-keys 50"
    report = cluster.run_bench(*options.split())
    is_done.set()
    if report["start_delay"]["p99_ms"] > MAX_START_DELAY_MS:
        raise SetupError(f"the generator lacks CPU time: {report['start_delay']}")
    return report["refused"] > 0, f"refusals among about {20 * LOOKUP_RATE} lookups: {report['refusal_reasons']}"


run_scenario(run_load, Cluster())
