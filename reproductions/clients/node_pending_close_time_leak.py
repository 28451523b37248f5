"""A Node.js client that is never idle for 250 ms keeps about 1 KB of heap for every lookup, without a bound (L11).

Cause: whenever its operation count falls to zero, Client.#runOperation (web/src/client.ts) starts another
`waitForCloseTime` call to the network worker. None of them settles until the client has been idle for
CLOSE_INTERVAL_MS (web/src/workers/lookup-driver.ts), so a steady reader accumulates them on both threads.

The control pauses for 600 ms before each measurement.
"""

import json
import subprocess

from client_test_support import IS_CONTROL, build_node_command, run_main, start_cluster

LOOKUP_COUNT = 2000

READER_SOURCE = """
const client = await createClient(await loadConfig(parameters[0]));
async function measureHeapAfterLookups(lookupCount) {
  for (let index = 0; index < lookupCount; index++) await client.get("key-1", { acceptsLateResult: true });
  await new Promise((resolve) => setTimeout(resolve, Number(parameters[2])));
  gc();
  return process.memoryUsage().heapUsed;
}
const initialBytes = await measureHeapAfterLookups(300);
console.log(Math.round(((await measureHeapAfterLookups(Number(parameters[1]))) - initialBytes) / parameters[1]));
await client.close();
"""


def check_behavior():
    with start_cluster("--synthetic", "2000x256") as cluster:
        program, *arguments = build_node_command(
            READER_SOURCE, cluster.client_config, LOOKUP_COUNT, 600 if IS_CONTROL else 0
        )
        output = subprocess.run(
            [program, "--expose-gc", *arguments], stdout=subprocess.PIPE, check=True, timeout=150
        ).stdout
    return json.loads(output) > 400, f"the application's heap grew by {json.loads(output)} bytes for each lookup"


run_main(check_behavior)
