"""A paced import that needs over 10 minutes exits 3, "the publisher is unavailable", on a healthy cluster (E10, E11, B8).

Cause: `tpir import` keeps 40 requests open (CONCURRENT_REQUEST_COUNT in editor/src/import.rs). If one takes over 0.5 s
to plan or pace, the queue is longer than `edits.timeout_ms` (20 s). A request that times out is removed from the
publisher's queue, and its retry is appended behind the import's newer requests. Most of the first 40 requests never
reach the front, and WRITE_TIMEOUT (600 s, cli/src/commands/import.rs) ends the command.

The starvation is most likely if requests take equal times, as under pacing. This script sets
`edits.max_changed_bytes_per_second` so that a request on a small table takes about 4 s. It runs for 11 to 14 minutes,
because WRITE_TIMEOUT is fixed. `--control` keeps that rate and raises `edits.timeout_ms` above the queueing delay.
"""

import random
import time

from scale_cluster import IS_CONTROL, PUBLISHER_NAMES, Cluster, SetupError, run_scenario, run_tpir

REQUEST_COUNT = 180
RECORDS_PER_REQUEST = 256
IMPORT_SECONDS = 700


def generate_records(seed):
    generator = random.Random(seed)
    for index in range(REQUEST_COUNT * RECORDS_PER_REQUEST):
        yield {"key": f"guide/{index:07d}", "value": generator.randbytes(200).hex().ljust(4090, ".")}


def run_long_import():
    with Cluster() as cluster:
        cluster.create_nodes("--import", cluster.write_records("old.jsonl", generate_records(1)))
        release_path = cluster.write_records("new.jsonl", generate_records(2))
        segments = (cluster.directory / "publisher-0/data").glob("table-*/records-*.segment")
        stored_bytes = sum(path.stat().st_size for path in segments)
        cluster.set_publisher_setting("max_changed_bytes_per_second", stored_bytes // IMPORT_SECONDS)
        if IS_CONTROL:
            cluster.set_publisher_setting("timeout_ms", 400_000)
        cluster.start_nodes()
        started_at = time.monotonic()
        result = cluster.run_as_editor("import", release_path, check=False, timeout_seconds=1800)
        elapsed_seconds = time.monotonic() - started_at
        timeout_count = sum(
            cluster.read_metric(name, r'tpir_publisher_api_requests_total\S*status="504"') for name in PUBLISHER_NAMES
        )
        if run_tpir("status", "--config", cluster.client_config, check=False).returncode != 0:
            raise SetupError("tpir status reports a fault")
        cluster.run_as_editor("put", "probe", "--value", "the publisher accepts edits")
        last_line = (result.stderr if result.returncode else result.stdout).strip().splitlines()[-1]
        return result.returncode != 0, (
            f"the import exited with {result.returncode} after {elapsed_seconds:.0f} s and "
            f"{timeout_count:.0f} replies with status 504: {last_line}"
        )


run_scenario(run_long_import)
