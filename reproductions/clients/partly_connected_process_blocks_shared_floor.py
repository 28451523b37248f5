"""F622, promise B5: a process that reaches all seven operators answers, even if another that shares its floor reaches four.

After 8 s, the second process's packets to three operators are dropped for 60 s. Only the first process's results count.
All options are defaults. The control gives each process its own floor. With --all-operators, the fault is that of F573.
"""

import json
import subprocess
import sys
import time

from client_test_support import (
    IS_CONTROL,
    TcpProxy,
    build_node_command,
    generate_edits,
    run_main,
    run_tpir,
    start_cluster,
)

UNREACHABLE_OPERATOR_IDS = range(1, 8 if "--all-operators" in sys.argv else 4)
MAX_LATENCY_SECONDS = 20
READER_SOURCE = """
const client = await createClient(await loadConfig(parameters[0])), reports = [], rate = Number(parameters[1]);
for (let index = 0; index < 55 * rate; index++) {
  const startMs = performance.now();
  const status = client[index % 6 === 5 ? "search" : "get"]("marker").then(() => "ok", (error) => error.code);
  reports.push(status.then((code) => [code, (performance.now() - startMs) / 1000]));
  await new Promise((resolve) => setTimeout(resolve, 1000 / rate));
}
console.log(JSON.stringify(await Promise.all(reports)));
process.exit();
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--synthetic", "100x100", advertises_endpoints=False) as cluster:
        run_tpir("put", "marker", "--title", "Marker", "--value", "text", "--config", cluster.directory / "editor.toml")
        proxy = TcpProxy(cluster, 0.3)
        direct_config = cluster.write_client_config("shared").rename(cluster.directory / "direct.toml")
        proxied_config = cluster.write_client_config("separate" if IS_CONTROL else "shared", proxy.replacements)
        readers = [
            subprocess.Popen(build_node_command(READER_SOURCE, config, rate), stdout=subprocess.PIPE)
            for config, rate in [(direct_config, 6), (proxied_config, 2.5)]
        ]
        try:
            with generate_edits(cluster, 8.3):
                time.sleep(8)
                end_time = time.monotonic() + 60
                while time.monotonic() < end_time:
                    proxy.set_mode("drop", UNREACHABLE_OPERATOR_IDS)
                    time.sleep(0.02)
                reports = json.loads(readers[0].communicate(timeout=120)[0])
        finally:
            for reader in readers:
                reader.kill()
    latencies = sorted(seconds for _, seconds in reports)
    timeout_count = sum(code == "timed_out" for code, _ in reports)
    slow_count = sum(seconds > MAX_LATENCY_SECONDS for seconds in latencies)
    return timeout_count + slow_count > 0, (
        f"of {len(reports)} operations, {timeout_count} timed out and {slow_count} took over {MAX_LATENCY_SECONDS} s; "
        f"median {latencies[len(latencies) // 2]:.2f} s, maximum {latencies[-1]:.2f} s"
    )


run_main(check_behavior)
