"""F472, promise B5: a Node.js client that gets too little CPU time for its lookups answers a part of them, and recovers.

The process starts 100 lookups a second, and for 75 s runs for 10 ms in every 100 ms. The control does not throttle it.
With --three-percent (F802), it runs for 3 ms.
"""

import json
import signal
import subprocess
import sys
import time
from collections import Counter

from fixture.cluster import Cluster, run_scenario
from fixture.edit_api import generate_edits
from fixture.scenario import CHECKOUT, IS_CONTROL, Verdict

LOOKUPS_PER_SECOND, PERIOD_SECONDS, THROTTLED_PERIOD_COUNT, PERIOD_COUNT = 100, 15, 5, 7
RUNNING_SECONDS, STOPPED_SECONDS = (0.003, 0.097) if "--three-percent" in sys.argv else (0.01, 0.09)
READER_SOURCE = """
const [moduleUrl, ...parameters] = process.argv.slice(1), { createClient, loadConfig } = await import(moduleUrl);
const client = await createClient(await loadConfig(parameters[0])), [rate, count] = parameters.slice(1).map(Number);
await client.get("key-1");
console.log("ready");
const codes = [], startMs = performance.now();
for (let index = 0; index < count; index++) {
  const delayMs = startMs + (1000 * index) / rate - performance.now();
  if (delayMs > 0) await new Promise((resolve) => setTimeout(resolve, delayMs));
  codes.push(client.get("key-1").then(() => "ok", (error) => error.code));
}
process.stdout.write(JSON.stringify(await Promise.all(codes)), () => process.exit());
"""


def check_behavior(cluster: Cluster) -> Verdict:
    period_length = LOOKUPS_PER_SECOND * PERIOD_SECONDS
    cluster.create_local("--synthetic", "100x100")
    cluster.start_and_wait()
    with generate_edits(cluster, 8.3):
        arguments = (
            (CHECKOUT / "web/lib/node.js").as_uri(),
            cluster.client_config,
            LOOKUPS_PER_SECOND,
            period_length * PERIOD_COUNT,
        )
        reader = subprocess.Popen(
            ["node", "--input-type=module", "--eval", READER_SOURCE, "--", *map(str, arguments)], stdout=subprocess.PIPE
        )
        try:
            assert reader.stdout and reader.stdout.readline() == b"ready\n"
            end_time = time.monotonic() + THROTTLED_PERIOD_COUNT * PERIOD_SECONDS
            while time.monotonic() < end_time and not IS_CONTROL:
                reader.send_signal(signal.SIGSTOP)
                time.sleep(STOPPED_SECONDS)
                reader.send_signal(signal.SIGCONT)
                time.sleep(RUNNING_SECONDS)
            output = reader.communicate(timeout=200)[0]
        finally:
            reader.kill()
    if reader.returncode:
        return True, f"the reader exited with status {reader.returncode}"
    codes = json.loads(output)
    counts = [Counter(codes[index * period_length :][:period_length]) for index in range(PERIOD_COUNT)]
    has_collapsed = any(period["ok"] < period_length / 100 for period in counts)
    return has_collapsed or counts[-1]["timed_out"] > 0, f"outcomes by period: {[dict(period) for period in counts]}"


run_scenario(check_behavior, Cluster())
