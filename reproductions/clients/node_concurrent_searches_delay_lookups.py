"""Promises B5 and C13, and the changelog: "Node.js: concurrent lookups no longer time out".

One Node.js client starts 30 lookups and 14 searches a second, at 8 edits a second, with seven healthy operators. It uses
less than one core, but its operations take many seconds or time out. The network worker's own work counts as suspensions,
which add up to 1 s to each batch of the decoder, and the lookups wait for the searches' reservations.

The control starts no search before the previous one has ended.
"""

import statistics

from client_test_support import IS_CONTROL, generate_edits, run_main, run_node, start_cluster

OPERATIONS_PER_SECOND = {"get": 30, "search": 14}
DURATION_SECONDS = 50
MAX_MEDIAN_MS = 3000

READER_SOURCE = """
const client = await createClient(await loadConfig(parameters[0]));
const [durationSeconds, getRate, searchRate, isSequential] = parameters.slice(1).map(Number);
for (let index = 0; index < 3; index++) await client.search("asthma").catch(() => {});
const [operations, initialUsage, loadStartMs] = [[], process.cpuUsage(), performance.now()];
async function runOperation(name) {
  const startMs = performance.now();
  const status = await client[name]("key-1").then(() => "ok", (error) => error.code);
  return [name, status, performance.now() - startMs];
}
async function generateLoad(name, rate) {
  for (let index = 0; performance.now() < loadStartMs + 1000 * durationSeconds; index++) {
    await new Promise((resolve) => setTimeout(resolve, loadStartMs + (1000 * index) / rate - performance.now()));
    operations.push(runOperation(name));
    if (isSequential && name === "search") await operations.at(-1);
  }
}
await Promise.all([generateLoad("get", getRate), generateLoad("search", searchRate)]);
const outcomes = await Promise.all(operations);
const { user, system } = process.cpuUsage(initialUsage);
console.log(JSON.stringify({ outcomes, coreCount: (user + system) / 1000 / (performance.now() - loadStartMs) }));
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--synthetic", "100x100") as cluster, generate_edits(cluster, 8):
        rates = OPERATIONS_PER_SECOND.values()
        report = run_node(READER_SOURCE, cluster.client_config, DURATION_SECONDS, *rates, int(IS_CONTROL))
    has_bug, summaries = False, [f"{report['coreCount']:.2f} cores used"]
    for operation_name in OPERATIONS_PER_SECOND:
        outcomes = [outcome for outcome in report["outcomes"] if outcome[0] == operation_name]
        _, statuses, latencies_ms = zip(*outcomes, strict=True)
        counts, median_ms = (
            {status: statuses.count(status) for status in set(statuses)},
            statistics.median(latencies_ms),
        )
        has_bug |= "timed_out" in counts or median_ms > MAX_MEDIAN_MS
        summaries.append(f"{operation_name}: {counts}, median {median_ms:.0f} ms, maximum {max(latencies_ms):.0f} ms")
    return has_bug, "; ".join(summaries)


run_main(check_behavior)
