"""Promises B5, C13, C22: lookups succeed while five operators are honest and reachable.

The first of the reader's two name servers is silent, so glibc resolves each name after 5 s. The native client's limit
of 5 s for a connection includes the resolution, so it refuses every lookup. In the control, both name servers answer.
"""

import subprocess

from fixture.cluster import Cluster, run_scenario
from fixture.mock_resolver import get_resolver_prefix, start_name_server, write_named_config
from fixture.network_faults import enter_network_namespace, hide_endpoints
from fixture.scenario import IS_CONTROL, Verdict, repeat_late_lookup

NAME_SERVERS = ["127.0.0.21", "127.0.0.22"]


def check_behavior(cluster: Cluster) -> Verdict:
    enter_network_namespace()
    start_name_server(NAME_SERVERS[0], lambda _: IS_CONTROL)
    start_name_server(NAME_SERVERS[1], lambda _: True)
    cluster.create_local("--synthetic", "100x100")
    hide_endpoints(cluster)
    cluster.start_and_wait()
    prefix, config_path = get_resolver_prefix(cluster, NAME_SERVERS), write_named_config(cluster)
    subprocess.run([*prefix, "getent", "ahosts", "scan.operator-1.test"], check=True)
    outcomes = []

    def run_lookup() -> str:
        reply = cluster.run_lookup("key-1", "--timeout", 60, config_path=config_path, prefix=prefix)
        code: str = reply.get("code", reply["status"])
        outcomes.append((code, reply["elapsed_s"]))
        return code

    codes = [repeat_late_lookup(run_lookup) for _ in range(3)]
    return any(code != "found" for code in codes), f"outcomes and seconds of tpir get --timeout 60: {outcomes}"


run_scenario(check_behavior, Cluster())
