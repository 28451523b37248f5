"""`client.close()` of the npm package waits far longer than `timeoutMs` for one stalled operator (L11).

docs/browser.md: "Waits for outstanding requests, up to the timeout if an operator stalls, then disconnects."

Cause: Lookup::poll (crates/client/client/src/sans_io/lookup.rs) only raises a request's timeout to the lookup's
deadline, from MIN_IDLE_TIMEOUT of 10 s (request.rs), and LookupDriver.close (web/src/workers/lookup-driver.ts) waits for
every request without a limit of its own. A process that does not call `close` cannot exit any sooner.

In the control no operator is paused.
"""

import signal

from client_test_support import IS_CONTROL, run_main, run_node, start_cluster

TIMEOUT_MS = 2000

READER_SOURCE = """
const config = await loadConfig(parameters[0]);
// A new client asks five random operators, so several make it likely that one asks a paused operator.
const closeDurations = await Promise.all([1, 2, 3].map(async () => {
  const client = await createClient(config, { timeoutMs: Number(parameters[1]) });
  await client.get("key-1", { acceptsLateResult: true });
  const startMs = performance.now();
  await client.close();
  return Math.round(performance.now() - startMs);
}));
console.log(JSON.stringify(closeDurations));
"""


def check_behavior():
    with start_cluster("--synthetic", "2000x256") as cluster:
        for operator_id in () if IS_CONTROL else (6, 7):
            cluster.send_signal(f"scan-{operator_id}-r0-s0", signal.SIGSTOP)
        durations_ms = run_node(READER_SOURCE, cluster.client_config, TIMEOUT_MS)
    return max(durations_ms) > TIMEOUT_MS + 1000, f"timeoutMs {TIMEOUT_MS}, close took {durations_ms} ms"


run_main(check_behavior)
