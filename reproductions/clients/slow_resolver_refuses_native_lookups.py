"""Promises B5, C13, C22: lookups succeed while five operators are honest and reachable.

The first of the reader's two name servers is silent, so glibc resolves each name after 5 s. The native client's limit
of 5 s for a connection includes the resolution, so it refuses every lookup. In the control, both name servers answer.
"""

import json
import time

from client_test_support import IS_CONTROL, TPIR, run_main, start_cluster
from mock_resolver import run_with_name_servers, start_name_server, write_named_config

NAME_SERVERS = ["127.0.0.21", "127.0.0.22"]


def check_behavior() -> tuple[bool, str]:
    start_name_server(NAME_SERVERS[0], lambda _: IS_CONTROL)
    start_name_server(NAME_SERVERS[1], lambda _: True)
    outcomes = []
    with start_cluster("--synthetic", "100x100", advertises_endpoints=False) as cluster:
        if run_with_name_servers(cluster, NAME_SERVERS, ["getent", "ahosts", "scan.operator-1.test"]).returncode != 0:
            raise RuntimeError("getent cannot resolve scan.operator-1.test")
        command = [TPIR, "get", "key-1", "--json", "--timeout", "60", "--config", str(write_named_config(cluster))]
        for _ in range(3):
            started_at = time.monotonic()
            report = json.loads(run_with_name_servers(cluster, NAME_SERVERS, command).stdout)
            outcomes.append((report.get("code", report["status"]), round(time.monotonic() - started_at, 1)))
    return any(
        status != "found" for status, _ in outcomes
    ), f"outcomes and seconds of tpir get --timeout 60: {outcomes}"


run_main(check_behavior)
