"""K24: clients that start together at a round trip of 300 ms are refused below the link's capacity.

Promise: B5. Each scan server has 30 Mbit/s, and the load is three quarters of what that carries. --control has a round
trip of 10 ms. Needs /dev/net/tun.
"""

from fixture.cluster import Cluster, run_scenario
from fixture.overload import run_stages, start_behind_link
from fixture.scenario import IS_CONTROL, Verdict
from fixture.shaped_link import LinkShape


def run_load(cluster: Cluster) -> Verdict:
    shape = LinkShape(round_trip_seconds=0.01 if IS_CONTROL else 0.3, bytes_per_second=3.75e6, max_queue_seconds=0.05)
    report = run_stages(cluster, start_behind_link(cluster, shape), [120, 120], "--threads 16")
    counts = [entry["refused"] for entry in report["timeline"]]
    return report["refused"] > 0, f"{report['refused']} of {report['lookups']} lookups were refused; by second {counts}"


run_scenario(run_load, Cluster())
