"""Promises B5 and C13, and the changelog: "Node.js: concurrent lookups no longer time out".

Two Node.js processes use one client.toml, at 8 edits a second. One starts 20 lookups a second. The other starts 100 a second,
and once 300 together. The floor is checked only after the decoder's batch, so the first process overtakes that whole batch.
It repeats together with the newer lookups, takes longer still, and is overtaken again. The busy process never recovers.

The control gives each process its own floor_file.
"""

import concurrent.futures
import statistics
import sys

from client_test_support import IS_CONTROL, generate_edits, run_main, run_node, start_cluster

DURATION_SECONDS = 45
BUSY_LOOKUPS_PER_SECOND = 100
QUIET_LOOKUPS_PER_SECOND = 20
BURST_LOOKUP_COUNT = 1500 if "--large-burst" in sys.argv[1:] else 300

READER_SOURCE = """
const client = await createClient(await loadConfig(parameters[0]));
const [durationSeconds, lookupsPerSecond, burstLookupCount] = parameters.slice(1).map(Number);
async function runLookup() {
  const startMs = performance.now();
  const status = await client.get("key-1").then(() => "ok", (error) => error.code);
  return [status, performance.now() - startMs];
}
for (let index = 0; index < 30; index++) await runLookup();
const [lookups, loadStartMs] = [[], performance.now()];
for (let index = 0; index < lookupsPerSecond * durationSeconds; index++) {
  await new Promise((resolve) => setTimeout(resolve, loadStartMs + (1000 * index) / lookupsPerSecond - performance.now()));
  lookups.push(runLookup());
  if (index === 5 * lookupsPerSecond) lookups.push(...Array.from({ length: burstLookupCount }, runLookup));
}
console.log(JSON.stringify(await Promise.all(lookups)));
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--synthetic", "100x100") as cluster, generate_edits(cluster, 8):
        quiet_config = cluster.write_client_config("quiet") if IS_CONTROL else cluster.client_config
        arguments = {
            "busy": (cluster.client_config, DURATION_SECONDS, BUSY_LOOKUPS_PER_SECOND, BURST_LOOKUP_COUNT),
            "quiet": (quiet_config, DURATION_SECONDS, QUIET_LOOKUPS_PER_SECOND, 0),
        }
        with concurrent.futures.ThreadPoolExecutor() as executor:
            futures = {name: executor.submit(run_node, READER_SOURCE, *values) for name, values in arguments.items()}
    has_bug, summaries = False, []
    for name, future in futures.items():
        statuses, latencies_ms = zip(*future.result(), strict=True)
        counts = {status: statuses.count(status) for status in sorted(set(statuses))}
        has_bug |= "timed_out" in counts
        summaries.append(f"{name} process: {counts}, median {statistics.median(latencies_ms):.0f} ms")
    return has_bug, "; ".join(summaries)


run_main(check_behavior)
