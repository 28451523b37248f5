"""Promise C11: versions never decrease across processes that share `floor_file`.

A title counts its revisions. One process reads the record without pause. Another searches for the title over a slow link, and
returns an older revision than the first has already returned. Both are Node.js clients, or with `--cli` the commands.

The control makes no edits.
"""

import itertools
import json
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from client_test_support import IS_CONTROL, TPIR, TcpProxy, build_node_command, run_main, run_tpir, start_cluster

DURATION_SECONDS = 20
# Allows for the delivery of a result to this script.
MARGIN_SECONDS = 0.15

NODE_SOURCE = """
const client = await createClient(await loadConfig(parameters[0]));
for (const endMs = Date.now() + 1000 * parameters[2]; Date.now() < endMs; ) {
  const result = parameters[1] === "get" ? client.get("marker") : client.search("marker").then(({ hits }) => hits[0]);
  console.log(await result.then(({ title }) => title, (error) => error.code));
}
"""


def record_results(config_path, operation):
    """Returns the time and the last word of each line of output."""
    results, end_time = [], time.monotonic() + DURATION_SECONDS
    command = build_node_command(NODE_SOURCE, config_path, operation, DURATION_SECONDS)
    if "--cli" in sys.argv:
        command = [TPIR, operation, "marker", "--config", config_path]
    while time.monotonic() < end_time:
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
            results.extend((time.monotonic(), line.split()[-1]) for line in process.stdout)
    return results


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--synthetic", "100x100", advertises_endpoints=False) as cluster, ThreadPoolExecutor(3) as pool:
        revisions, stop_event = itertools.count(), threading.Event()

        def put_revision():
            title = f"Marker {next(revisions)}"
            options = ["--title", title, "--value", f"{title}\n", "--config", cluster.directory / "editor.toml"]
            return json.loads(run_tpir("put", "marker", "--json", *options))["version"]

        def run_edits():
            while not stop_event.wait(0.05) and not IS_CONTROL:
                put_revision()

        run_tpir("get", "marker", "--min-version", put_revision(), "--config", cluster.client_config)
        proxy = TcpProxy(cluster, one_way_delay_seconds=0.3)
        slow_config = cluster.write_client_config("shared", proxy.replacements).rename(cluster.directory / "slow.toml")
        edits = pool.submit(run_edits)
        lookups = pool.submit(record_results, cluster.write_client_config("shared"), "get")
        try:
            searches = record_results(slow_config, "search")
        finally:
            stop_event.set()
        edits.result()
    refusals = [word for _, word in searches + lookups.result() if not word.isdigit()]
    reads = [(read_at, int(word)) for read_at, word in lookups.result() if word.isdigit()]
    lower_count = sum(
        any(read_at < searched_at - MARGIN_SECONDS and revision > int(word) for read_at, revision in reads)
        for searched_at, word in searches
        if word.isdigit()
    )
    summary = f"{lower_count} of {len(searches)} searches were below one of {len(reads)} lookups; refusals: {refusals}"
    return lower_count > 0 or bool(refusals), summary


run_main(check_behavior)
