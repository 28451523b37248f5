"""B5, C13 (K18): lookups that waited for metadata all query at once when the operators stop lying, and honest operators then shed.

Seven proxies flip bits in metadata for 8 s while inserts change the directory. `Backlog::try_release` (client/src/sans_io/backlog.rs) limits
only lookups that waited for a version. Only lookups that start after the lie count. With `--control`, nobody lies.
Needs root, for a network namespace with nftables rules.
"""

import json
import os
import subprocess
import time

from tpir_cluster import BASE_PORT, TPIR, Cluster, enter_network_namespace, require_condition, run_scenario

LOOKUP_RATE = int(os.environ.get("LOOKUP_RATE", "500"))
LIE_START_S, LIE_END_S, DURATION_S = 4, 12, 22


def find_field(report, name):
    nested_values = (find_field(value, name) for value in report.values() if isinstance(value, dict))
    return report[name] if name in report else next((value for value in nested_values if value is not None), None)


def check_lookups(is_control):
    enter_network_namespace()
    with Cluster([{"key": f"key-{index}", "value": os.urandom(700).hex()} for index in range(150_000)]) as cluster:
        cluster.start_nodes(timeout_s=120)
        liar_process, _ = cluster.start_liars(range(1, 8), "single-bit", BASE_PORT + 200)
        started_s = int(time.time()) + 6
        # The generator's connections are marked by its group id, so that only they are redirected.
        bench_process = subprocess.Popen(
            [
                TPIR,
                "bench",
                "--config",
                cluster.client_config,
                "--editor-config",
                cluster.editor_config,
                "--rate",
                str(LOOKUP_RATE),
                "--warmup",
                "0",
                "--duration",
                str(DURATION_S),
                "--start-at",
                str(started_s),
                "--max-keys",
                "1000",
                "--insert-share",
                "1",
                "--edits-per-hour",
                "400000",
                "--threads",
                "4",
                "--available",
                f"{LIE_END_S + 0.2}..{DURATION_S}",
                "--lookup-timeout",
                "30",
                "--timeline",
                "1",
                "--json",
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            group=6000,
        )
        cluster.helper_processes.append(bench_process)
        time.sleep(started_s + LIE_START_S - time.time())
        if not is_control:
            redirects = "\n".join(
                f"meta skgid 6000 tcp dport {node.port} redirect to :{BASE_PORT + 199 + node.operator}"
                for node in cluster.scan_servers
            )
            ports = ",".join(str(node.port) for node in cluster.scan_servers)
            rules = (
                f"table ip lies {{\nchain redirect_connections {{\ntype nat hook output priority -100;\n{redirects}\n}}\n"
                f"chain reset_connections {{\ntype filter hook output priority 0;\nmeta skgid 6000 tcp dport {{ {ports} }} reject with tcp reset\n}}\n}}"
            )
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        time.sleep(started_s + LIE_END_S - time.time())
        if not is_control:
            subprocess.run(
                ["nft", "flush chain ip lies redirect_connections; flush chain ip lies reset_connections"], check=True
            )
        liar_process.kill()
        output = bench_process.communicate(timeout=120)[0]
        require_condition(output.startswith(b"{"), "tpir bench printed no report")
        report = json.loads(output)
        if os.environ.get("PRINT_REPORT"):
            print(json.dumps(report)[:6000])
        refusal_count = find_field(report, "refused_while_available")
        return refusal_count > 0, f"{refusal_count} lookups that started after the lie had ended were refused"


run_scenario(check_lookups)
