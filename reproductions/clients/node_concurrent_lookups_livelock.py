"""A Node.js client at 30 lookups/s times out with seven healthy operators while edits flow (B5, C13, L11, L12).

Cause: DecoderQueue (web/src/workers/decoder-queue.ts) waits for the sum of a batch's delays, 15 ms for each job, and
rows that arrive meanwhile wait for that deadline too. A lookup at a newer version holds its result for only about
50 ms (MIN_HOLD_TIMEOUT in sans_io/lookup.rs) and then raises the floor, so `repeatIfOvertaken` (network-service.ts)
repeats the waiting lookups. The repetitions enlarge the next batch, which is then overtaken with certainty, and the
client does not recover while calls arrive. The timeout is not checked in the queue, so refusals take up to twice as long.

The control makes the same calls without edits.
"""

import os

from client_test_support import IS_CONTROL, generate_edits, run_main, run_node, start_cluster

LOOKUPS_PER_SECOND = float(os.environ.get("LOOKUPS_PER_SECOND", "30"))
# 30,000 edits an hour.
EDITS_PER_SECOND = float(os.environ.get("EDITS_PER_SECOND", "8.3"))
DURATION_SECONDS = 50

READER_SOURCE = """
const [configPath, rate, durationSeconds] = parameters;
const client = await createClient(await loadConfig(configPath));
await client.get("key-0");
const counts = {}, latencies = [], lookups = [], endMs = performance.now() + 1000 * durationSeconds;
async function recordLookup(key) {
  const startMs = performance.now();
  const outcome = await client.get(key).then((result) => result.status, (error) => error.code ?? `${error}`);
  counts[outcome] = (counts[outcome] ?? 0) + 1;
  latencies.push(Math.round(performance.now() - startMs));
}
// Poisson arrivals.
for (let arrivalMs = performance.now(); arrivalMs < endMs; arrivalMs -= (Math.log(1 - Math.random()) * 1000) / rate) {
  await new Promise((resolve) => setTimeout(resolve, Math.max(0, arrivalMs - performance.now())));
  lookups.push(recordLookup(`key-${lookups.length % 2000}`));
}
await Promise.all(lookups);
await client.close();
latencies.sort((left, right) => left - right);
console.log(JSON.stringify({ counts, medianMs: latencies[latencies.length >> 1], maxMs: latencies.at(-1) }));
"""


def check_behavior():
    with start_cluster("--synthetic", "2000x256") as cluster:
        with generate_edits(cluster, 0 if IS_CONTROL else EDITS_PER_SECOND) as versions:
            report = run_node(READER_SOURCE, cluster.client_config, LOOKUPS_PER_SECOND, DURATION_SECONDS, timeout=240)
    return "timed_out" in report["counts"], f"{LOOKUPS_PER_SECOND} lookups/s, {len(versions)} edits: {report}"


run_main(check_behavior)
