"""Promises B4 and C11: one client's versions never decrease, also across concurrent lookups.

A result reaches the application's thread on one port, and the permission to return it on another. If that thread is busy
for some tens of milliseconds, it reads the permissions for versions V and V + 1 first. It already has the result at V + 1,
which was waiting for the lookup at V, and returns that before it reads the result at V.

One Node.js client looks up one record, on links with jitter, while the record is edited. The application does 200 ms of
synchronous work in every 450 ms. The control does none.
"""

import json
import subprocess

from client_test_support import BASE_PORT, IS_CONTROL, generate_edits, run_main, run_node, start_cluster

MAX_DELAY_MS = 120
BUSY_DURATION_MS = 0 if IS_CONTROL else 200

JITTER_PROXY_SOURCE = """
import { connect, createServer } from "node:net";
const [replacements, maxDelayMs] = process.argv.slice(1).map((argument) => JSON.parse(argument));
const getPort = (address) => Number(address.split(":")[1]);
for (const [endpoint, proxyEndpoint] of Object.entries(replacements)) {
  const server = createServer({ noDelay: true }, (client) => {
    const upstream = connect({ host: "127.0.0.1", port: getPort(endpoint), noDelay: true });
    let previousWrite = Promise.resolve();
    client.pipe(upstream).on("data", (bytes) => {
      const delay = new Promise((resolve) => setTimeout(resolve, maxDelayMs * Math.random() ** 8));
      previousWrite = Promise.all([previousWrite, delay]).then(() => client.write(bytes));
    });
    for (const socket of [client, upstream])
      socket.on("error", () => {}).on("close", () => (client.destroy(), upstream.destroy()));
  });
  await new Promise((resolve) => server.listen(getPort(proxyEndpoint), "127.0.0.1", resolve));
}
console.log("ready");
"""

READER_SOURCE = """
const client = await createClient(await loadConfig(parameters[0]));
await client.get("edited-record").catch(() => {});
const report = { resultCount: 0, refusalCount: 0, violations: [] };
let newestResult = { version: 0n };
const describeResult = ({ version, value }) => `version ${version} (${new TextDecoder().decode(value)})`;
function recordResult(result) {
  report.resultCount++;
  if (result.version >= newestResult.version) newestResult = result;
  else report.violations.push(`${describeResult(result)} after ${describeResult(newestResult)}`);
}
function blockThread() {
  for (const endMs = performance.now() + Number(parameters[1]); performance.now() < endMs; );
}
const lookups = [];
const timers = [
  setInterval(blockThread, 450),
  setInterval(() => lookups.push(client.get("edited-record").then(recordResult, () => report.refusalCount++)), 10),
];
await new Promise((resolve) => setTimeout(resolve, 60_000));
timers.forEach(clearInterval);
await Promise.all(lookups);
await client.close();
console.log(JSON.stringify(report));
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--synthetic", "100x100", advertises_endpoints=False) as cluster:
        replacements = {
            cluster.get_endpoints(operator_id)[0]: f"127.0.0.1:{BASE_PORT + 80 + operator_id}"
            for operator_id in range(1, 8)
        }
        command = ["node", "--input-type=module", "--eval", JITTER_PROXY_SOURCE, json.dumps(replacements)]
        with subprocess.Popen([*command, str(MAX_DELAY_MS)], stdout=subprocess.PIPE, text=True) as proxy:
            try:
                if not proxy.stdout or proxy.stdout.readline() != "ready\n":
                    raise RuntimeError("the proxy did not start")
                with generate_edits(cluster, 8):
                    report = run_node(
                        READER_SOURCE, cluster.write_client_config("node", replacements), BUSY_DURATION_MS
                    )
            finally:
                proxy.kill()
    violations, result_count = report["violations"], report["resultCount"]
    if result_count < 300:
        raise RuntimeError(f"too few lookups returned: {report}")
    summary = (
        f"{len(violations)} of {result_count} results were below an earlier one, {report['refusalCount']} refusals"
    )
    return bool(violations), f"{summary}: {violations[:3]}"


run_main(check_behavior)
