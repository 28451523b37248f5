"""A burst of lookups makes a Node.js client take memory without a bound, and starves all of them (B5, C13).

The JavaScript driver has no limit on the operations that run at once; the Rust one has 1,024. The control starts 1,000.
"""

from client_test_support import IS_CONTROL, run_main, run_node, start_cluster

LOOKUP_COUNT = 1000 if IS_CONTROL else 30_000
MIN_FOUND_COUNT = 1000
MAX_RESIDENT_MIB = 1200

READER_SOURCE = """
const [client, counts] = [await createClient(await loadConfig(parameters[0])), {}];
async function recordLookup(_, index) {
  const outcome = await client.get(`key-${index % 2000}`).then(({ status }) => status, (error) => error.code ?? `${error}`);
  counts[outcome] = (counts[outcome] ?? 0) + 1;
}
await Promise.all(Array.from({ length: Number(parameters[1]) }, recordLookup));
console.log(JSON.stringify({ counts, maxResidentMib: process.resourceUsage().maxRSS >> 10 }));
process.exit();
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--synthetic", "2000x256") as cluster:
        report = run_node(READER_SOURCE, cluster.client_config, LOOKUP_COUNT, timeout=400)
    is_starved = report["counts"].get("found", 0) < MIN_FOUND_COUNT
    return is_starved or report["maxResidentMib"] > MAX_RESIDENT_MIB, str(report)


run_main(check_behavior)
