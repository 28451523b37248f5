"""The automatic rebuild of a 0.3.1 index switches without two operators that are up and still downloading it.

They then serve no current version, so the restart of any third operator stops lookups and edits, although six are reachable.
`request_rebuild` in leader/backlog_indexing.rs set `allow_missing_operators` once the distribution had lasted 15 s longer
than the build. The control makes no edit before the rebuild, which then waits for all seven. It needs TPIR_0_3_1.
"""

import os
import subprocess
import time

from fixture.cluster import Cluster, run_scenario
from fixture.network_faults import assign_group_ids, enter_network_namespace, replace_rules
from fixture.scenario import IS_CONTROL, TPIR, Verdict, log_message, require_condition, require_variable, wait_until

SLOW_MIRRORS = ("mirror-6", "mirror-7")
LINK_KILOBYTES_PER_SECOND = 200
REBUILD_TIMEOUT_SECONDS = 45
# A scan server answers at a former version for 30 s.
OUTAGE_SECONDS = 35


def limit_downloads(cluster: Cluster, kilobytes_per_second: int) -> None:
    rules = []
    for group_id in (cluster.group_ids[name] for name in SLOW_MIRRORS):
        rules.append(f"meta skgid {group_id} ct direction original ct mark set {group_id}")
        limit = f"limit rate over {kilobytes_per_second} kbytes/second burst 256 kbytes"
        rules.append(f"ct mark {group_id} ct direction reply meta length > 1000 {limit} drop")
    replace_rules("slow_links", "filter", rules)


def run_upgrade(cluster: Cluster) -> Verdict:
    enter_network_namespace()
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster.binary = require_variable("TPIR_0_3_1")
    records = ({"key": str(index), "title": f"Guide {index}", "value": os.urandom(2000).hex()} for index in range(8000))
    cluster.create_local("--import", cluster.write_records(records))
    assign_group_ids(cluster)
    # The kernel must track each connection from its start.
    limit_downloads(cluster, 1_000_000)
    cluster.start_and_wait()
    limit_downloads(cluster, LINK_KILOBYTES_PER_SECOND)
    cluster.binary = TPIR
    for name in cluster.publishers:
        cluster.restart_node(name)
    if not IS_CONTROL:
        cluster.put_record("1", "Take one tablet.")
    wait_until(
        lambda: any("Completed" in cluster.read_log(name) for name in cluster.publishers), REBUILD_TIMEOUT_SECONDS
    )
    log_message({name: cluster.read_version(name) for name in cluster.publishers + cluster.mirrors})
    require_condition(cluster.try_put_record("2", "Rest."), "edits fail with all seven operators")
    time.sleep(3)
    require_condition(cluster.try_get_record("2"), "lookups fail with all seven operators")

    cluster.terminate_nodes(*cluster.list_nodes(5))
    time.sleep(OUTAGE_SECONDS)
    reply = cluster.run_lookup("2", "--timeout", 10)
    version = cluster.try_put_record("3", "Drink water.", timeout_seconds=10)
    description = f"with one operator down, the lookup is {reply['status']} ({reply.get('code')}); put: {version}"
    return reply["status"] == "refused", description


run_scenario(run_upgrade, Cluster())
