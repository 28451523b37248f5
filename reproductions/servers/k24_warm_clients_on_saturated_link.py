"""K24: clients with open connections time out behind a saturated link with a long queue, instead of being shed.

Promises: C19, C20. Each scan server has 12 Mbit/s, and the load is three times what that carries. Needs /dev/net/tun.
"""

from fixture.cluster import Cluster, run_scenario
from fixture.overload import check_overload, start_behind_link
from fixture.scenario import Verdict
from fixture.shaped_link import LinkShape


def run_overload(cluster: Cluster) -> Verdict:
    shape = LinkShape(round_trip_seconds=0.05, bytes_per_second=1.5e6, max_queue_seconds=2)
    return check_overload(cluster, start_behind_link(cluster, shape), 25, 150, "--threads 64 --clients-per-thread 4")


run_scenario(run_overload, Cluster())
