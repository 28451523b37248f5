"""K23, scaled down: with two operators down, new browsers that exceed the scan servers' CPU must be shed, not time out.

Promises: C19, C20. The five scan servers share one core, and the generator needs two others.
With --small-table, the I/O threads are the bottleneck instead of the scan, the clients are warm, and the generator needs seven cores.
"""

import os
import sys

from cluster_support import Cluster, SetupError, run_scenario, wait_until
from overload_support import BROWSER_OPTIONS, check_overload

IS_TABLE_SMALL = "--small-table" in sys.argv


def run_overload(cluster: Cluster) -> tuple[bool, str]:
    table_options = ["1000x100"] if IS_TABLE_SMALL else ["60000x1000", "--kernel", "portable"]
    cluster.create_local("--synthetic", *table_options, "--browser-tls", "--scan-threads", 1)
    server_core, *generator_cores = map(str, sorted(os.sched_getaffinity(0)))
    cluster.start_nodes(cluster.list_nodes(("publisher", "mirror")))
    scan_servers = cluster.list_nodes("scan")[:5]
    for name in scan_servers:
        cluster.start_node(name, prefix=("taskset", "-c", server_core))
    if not wait_until(lambda: all(map(cluster.is_ready, scan_servers)), 90):
        raise SetupError("the scan servers are not ready after 90 s")
    load = (100, 8000, "--threads 7") if IS_TABLE_SMALL else (10, 500, BROWSER_OPTIONS)
    return check_overload(cluster, ["taskset", "-c", ",".join(generator_cores)], *load)


run_scenario(run_overload)
