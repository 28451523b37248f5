"""One operator can tell from the time of a reader's next request how large the previous result was (B1, C4).

The reader uses the default options, ignores each result, and makes its next call at once. Operator 1 is in every
quorum, answers last, and measures the time from its answer to the next request. The script reports how well one such
observation separates a 1-byte value from a 1 MB value, as the area under the ROC curve (0.5 is no information).

Cause: the libraries convert the result after the deadline that hides the decoding, on the path to the caller's next
request. The bindings copy it through a RustBuffer and rebuild it field by field (crates/client/bindings/src/client.rs,
results.rs). In Node.js the network worker clones it for the application's thread (web/src/workers/network-service.ts
`takeResult`, web/src/rpc.ts). Both take a time that grows with the value's size.

The control uses the same key for both classes.
"""

import json
import os
import random
import signal
import statistics
import subprocess
import sys
import time

from client_test_support import (
    IS_CONTROL,
    build_node_command,
    extract_python_package,
    run_main,
    run_tpir,
    start_cluster,
    start_frame_proxy,
)

SAMPLE_COUNT = int(os.environ.get("SAMPLE_COUNT", "200"))
LARGE_VALUE_BYTES = int(os.environ.get("LARGE_VALUE_BYTES", "1000000"))
MAX_AUC = 0.68

HANDLER_SOURCE = """
import { appendFileSync } from "node:fs";
const ANSWER_DELAY_MS = 4, MIN_ANSWER_BYTES = 600;
function handleFrame(connection, { bytes, type }) {
  if (!connection.isObserved) {
    connection.isObserved = true;
    connection.client.prependListener("data", (request) => {
      const gapMs = performance.now() - connection.answeredAtMs;
      if (!(gapMs > 10) || request.length < 60) return;
      connection.answeredAtMs = undefined;
      setTimeout(() => appendFileSync(%s, `${Date.now()} ${gapMs}\\n`), 1);
    });
  }
  const isAnswer = type === 0 && bytes.length > MIN_ANSWER_BYTES;
  connection.queue = (connection.queue ?? Promise.resolve()).then(async () => {
    if (isAnswer) await new Promise((resolve) => setTimeout(resolve, ANSWER_DELAY_MS));
    connection.client.write(bytes);
    if (isAnswer) connection.answeredAtMs = performance.now();
  });
}
"""

# Each reader prints the wall-clock interval in which the request that follows each secret call was made.
PYTHON_SOURCE = """
import json, sys, time, tpir
client, intervals = tpir.Client.from_config_file(sys.argv[1]), []
for argument in json.loads(sys.argv[3]):
    try:
        getattr(client, sys.argv[2])(argument)
        started_at = time.time()
        client.get("key-0")
        intervals.append([1000 * started_at, 1000 * time.time()])
    except tpir.RefusalError:
        intervals.append([0, 0])
print(json.dumps(intervals))
"""

NODE_SOURCE = """
const client = await createClient(await loadConfig(parameters[0])), intervals = [];
for (const argument of JSON.parse(parameters[2])) {
  try {
    await client[parameters[1]](argument);
    const startMs = Date.now();
    await client.get("key-0");
    intervals.push([startMs, Date.now()]);
  } catch {
    intervals.push([0, 0]);
  }
}
console.log(JSON.stringify(intervals));
"""


def compute_auc(first_gaps, second_gaps):
    return sum(second > first for first in first_gaps for second in second_gaps) / len(first_gaps) / len(second_gaps)


def measure_gaps(cluster, config_path, gap_path, kind, operation, arguments):
    labels = [random.randrange(2) for _ in range(SAMPLE_COUNT)]
    parameters = [config_path, operation, json.dumps([arguments[0 if IS_CONTROL else label] for label in labels])]
    command = (
        build_node_command(NODE_SOURCE, *parameters)
        if kind == "node"
        else [sys.executable, "-c", PYTHON_SOURCE, *parameters]
    )
    environment = {**os.environ, "PYTHONPATH": str(cluster.directory / "python")}
    intervals = json.loads(
        subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=True, timeout=120).stdout
    )
    observations = [tuple(map(float, line.split())) for line in gap_path.read_text().splitlines()]
    gaps = [[], []]
    for label, (start_ms, end_ms) in zip(labels, intervals):
        gaps[label] += [gap_ms for time_ms, gap_ms in observations if start_ms <= time_ms < end_ms - 10][:1]
    auc = compute_auc(*gaps)
    medians = " and ".join(f"{statistics.median(values):.2f} ms (n={len(values)})" for values in gaps)
    print(f"{kind} {operation} {arguments}: median gaps {medians}, AUC {auc:.2f}", flush=True)
    return round(auc, 2)


def check_behavior():
    with start_cluster(
        "--synthetic", "2000x256", "--max-value-bytes", max(4096, LARGE_VALUE_BYTES), advertises_endpoints=False
    ) as cluster:
        table_path, gap_path = cluster.directory / "guides.jsonl", cluster.directory / "gaps.txt"
        records = [
            {"key": "large", "title": "Large", "value": "a" * LARGE_VALUE_BYTES},
            {"key": "small", "title": "Small", "value": "a"},
        ]
        table_path.write_text("".join(json.dumps(record) + "\n" for record in records))
        run_tpir("import", table_path, "--config", cluster.directory / "editor.toml")
        time.sleep(1)
        for operator_id in (6, 7):
            cluster.send_signal(f"scan-{operator_id}-r0-s0", signal.SIGKILL)
        extract_python_package(cluster.directory / "python")
        with start_frame_proxy(cluster, 1, HANDLER_SOURCE % json.dumps(str(gap_path))) as replacements:
            config_path = cluster.write_client_config("reader", replacements)
            cases = [("python", "get", ("small", "large")), ("node", "get", ("small", "large"))]
            aucs = {f"{case[0]} {case[1]}": measure_gaps(cluster, config_path, gap_path, *case) for case in cases}
    return max(aucs.values()) > MAX_AUC, f"AUC of one observation: {aucs}"


run_main(check_behavior)
