"""B5, C13 (K18): lookups that waited for metadata all query at once when the operators stop lying, and honest operators then shed.

Seven proxies flip bits in metadata for 8 s while inserts change the directory. `Backlog::try_release` (client/src/sans_io/backlog.rs) limits
only lookups that waited for a version. Only lookups that start after the lie count. With `--control`, nobody lies.
Needs root, for a network namespace with nftables rules.
"""

import json
import os
import subprocess
import time

from fixture.cluster import OPERATOR_IDS, Cluster, run_scenario
from fixture.network_faults import LIAR_BASE_PORT, enter_network_namespace, replace_rules, start_liars
from fixture.scenario import IS_CONTROL, TPIR, Verdict, require_commands, require_condition

LOOKUP_RATE = int(os.environ.get("LOOKUP_RATE", "500"))
# Only the connections of this group are redirected to the liars.
GENERATOR_GROUP_ID = 6000
LIE_START_S, LIE_END_S, DURATION_S = 4, 12, 22


def check_lookups(cluster: Cluster) -> Verdict:
    enter_network_namespace()
    require_commands("nft")
    records = ({"key": f"key-{index}", "value": os.urandom(700).hex()} for index in range(150_000))
    cluster.create_local("--import", cluster.write_records(records), "--scan-threads", 1)
    for name in cluster.list_nodes():
        cluster.environments[name]["TOKIO_WORKER_THREADS"] = "2"
    cluster.start_and_wait(timeout_seconds=120)
    liar_process = start_liars(cluster, OPERATOR_IDS, "single-bit")
    started_s = int(time.time()) + 6
    config_path = cluster.write_client_config("no-floor", has_floor=False)
    options = (
        f"--rate {LOOKUP_RATE} --warmup 0 --duration {DURATION_S} --start-at {started_s} --max-keys 1000 --insert-share 1 "
        f"--edits-per-hour 400000 --threads 4 --available {LIE_END_S + 0.2}..{DURATION_S} --lookup-timeout 30 --json"
    )
    command = [
        TPIR,
        "bench",
        "--config",
        str(config_path),
        "--editor-config",
        str(cluster.editor_config),
        *options.split(),
    ]
    bench_process = subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, group=GENERATOR_GROUP_ID
    )
    cluster.helper_processes.append(bench_process)
    time.sleep(started_s + LIE_START_S - time.time())
    matches = [f"meta skgid {GENERATOR_GROUP_ID} tcp dport {cluster.get_port(name)}" for name in cluster.scan_servers]
    if not IS_CONTROL:
        pairs = zip(matches, OPERATOR_IDS, strict=True)
        replace_rules(
            "lies", "nat", (f"{match} redirect to :{LIAR_BASE_PORT + operator_id}" for match, operator_id in pairs)
        )
        replace_rules("resets", "filter", (f"{match} reject with tcp reset" for match in matches))
    time.sleep(started_s + LIE_END_S - time.time())
    replace_rules("resets", "filter", [])
    replace_rules("lies", "nat", [])
    liar_process.kill()
    output = bench_process.communicate(timeout=120)[0]
    require_condition(output.startswith(b"{"), "tpir bench printed no report")
    refusal_count = json.loads(output)["refused_while_available"]
    return refusal_count > 0, f"{refusal_count} lookups that started after the lie had ended were refused"


run_scenario(check_lookups, Cluster())
