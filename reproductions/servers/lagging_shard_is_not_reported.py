"""B5, B13, C13, C23: lookups fail while one shard of an operator lags its other shard by a few seconds.

Two operators are down, and the table takes about five edits a second. The other five are honest, idle and reachable.
Replies from one operator's mirror to its shard 1 take DELAY_SECONDS, far within the 30 s that P5 allows. New browsers,
which have no version floor, then time out after 30 s if they start at that operator's shard 0, although all five
operators could answer at the version that shard 1 holds.

Cause: `get_status` in the scan server's routes reports the version range of the receiving shard alone, and only checks
that the other shards have some version. The operator thus claims versions that it refuses, and never names the newest
version that all its shards hold, so that version is never a candidate. A refusal does not move the client to another
endpoint either, so it recovers only if a resend happens to reach the lagging shard itself.

With --control both shards of that operator lag by the same time, and every lookup succeeds.
With --seven-operators no operator is down, and shard 1 lags at three of them.
"""

import os
import re
import sys
import threading
import time

from cluster_support import BASE_PORT, IS_CONTROL, DelayProxy, SetupError, run_scenario, run_tpir, start_thread

DELAY_SECONDS = float(os.environ.get("DELAY_SECONDS", "4"))
HAS_SEVEN_OPERATORS = "--seven-operators" in sys.argv
LOOKUP_TIMEOUT = 30


def run(cluster):
    cluster.create_local("--synthetic", "2000x256", "--shards", 2, "--browser-tls")
    proxies = []
    for operator in (1, 2, 3) if HAS_SEVEN_OPERATORS else (1,):
        port = BASE_PORT + 90 + operator
        proxies.append(DelayProxy(port, cluster.get_address(f"mirror-{operator}")))
        for shard in (0, 1) if IS_CONTROL else (1,):
            cluster.edit_config(
                f"scan-{operator}-r0-s{shard}",
                lambda text: text.replace("[scan]\n", f'[scan]\nmirror_address = "127.0.0.1:{port}"\n'),
            )
    cluster.start_nodes()
    if not HAS_SEVEN_OPERATORS:
        for name in cluster.list_nodes(("scan-6", "scan-7", "mirror-6", "mirror-7")):
            cluster.stop_node(name)
    if refusal := cluster.look_up():
        raise SetupError(f"the first lookup was refused: {refusal}")
    is_done = threading.Event()

    def edit_continuously():
        for index in range(1000):
            run_tpir("put", "edited-key", "--value", index, "--config", cluster.editor_config, check=False)
            if is_done.wait(0.15):
                return

    for proxy in proxies:
        proxy.delay_seconds = DELAY_SECONDS
    editor = start_thread(edit_continuously)
    time.sleep(8)
    report = run_tpir(
        "bench",
        "--config",
        cluster.client_config,
        "--editor-config",
        cluster.editor_config,
        "--browser",
        "--rate",
        2,
        "--duration",
        10,
        "--warmup",
        0,
        "--lookup-timeout",
        LOOKUP_TIMEOUT,
        "--edits-per-hour",
        0,
        "--max-keys",
        100,
        check=False,
    )
    versions = [cluster.get_metric(f"scan-{name}", "tpir_scan_version") for name in ("1-r0-s0", "1-r0-s1", "4-r0-s0")]
    unready = [name for name in cluster.processes if not cluster.is_ready(name)]
    is_done.set()
    editor.join()
    if unready:
        raise SetupError(f"{unready} are not ready")
    print(f"versions of operator 1's shards and of operator 4: {versions}")
    total = re.search(r"total: .* (\d+) refused.*", report.stdout)
    if not total:
        raise SetupError(f"tpir bench printed no total: {report.stderr[-300:]}")
    print(report.stdout)
    return int(total[1]) > 0, f"with all running servers ready, new browsers got: {total[0]}"


run_scenario(run)
