"""Promises B5, B14, C13: lookups succeed while five operators are honest, whatever the other two do.

Two operators are down together with their name servers, so queries for their names get no reply. Node.js runs at most
two `getaddrinfo` calls at once, so the five healthy operators' names wait behind theirs. `tpir get` is not affected.
In the control, the two operators are down but their names resolve.
"""

import concurrent.futures
import json
import signal
import time

from client_test_support import IS_CONTROL, TPIR, build_node_command, run_main, start_cluster
from mock_resolver import run_with_name_servers, start_name_server, write_named_config

NAME_SERVERS = ["127.0.0.21", "127.0.0.22"]
READER_COUNT = 12

NODE_SOURCE = """
const client = await createClient(await loadConfig(parameters[0]));
const startMs = performance.now();
const status = await client.get("key-1", { acceptsLateResult: true }).then((result) => result.status, (error) => error.code);
console.log(JSON.stringify([status, Math.round(performance.now() - startMs) / 1000]));
// An exit would wait for the outstanding getaddrinfo calls.
process.kill(process.pid, "SIGKILL");
"""


def check_behavior() -> tuple[bool, str]:
    for address in NAME_SERVERS:
        start_name_server(
            address, lambda question: IS_CONTROL or not (b"operator-1" in question or b"operator-2" in question)
        )
    with start_cluster("--synthetic", "100x100", advertises_endpoints=False) as cluster:
        config_path = write_named_config(cluster)
        for operator_id in (1, 2):
            cluster.send_signal(f"scan-{operator_id}-r0-s0", signal.SIGKILL)
        for _ in range(3):
            started_at = time.monotonic()
            native = run_with_name_servers(
                cluster, NAME_SERVERS, [TPIR, "get", "key-1", "--json", "--config", str(config_path)]
            )
            if native.returncode != 0:
                raise RuntimeError(f"tpir get exited with {native.returncode}: {native.stdout}")
            print(f"tpir get found the record and exited after {time.monotonic() - started_at:.1f} s")
        with concurrent.futures.ThreadPoolExecutor(READER_COUNT) as executor:
            futures = []
            for _ in range(READER_COUNT):
                futures.append(
                    executor.submit(
                        run_with_name_servers, cluster, NAME_SERVERS, build_node_command(NODE_SOURCE, config_path)
                    )
                )
                time.sleep(0.5)
            outcomes = sorted(json.loads(future.result().stdout) for future in futures)
    has_bug = any(status != "found" or seconds > 8 for status, seconds in outcomes)
    return has_bug, f"outcomes and seconds of new Node.js readers: {outcomes}"


run_main(check_behavior)
