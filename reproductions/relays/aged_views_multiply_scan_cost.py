"""During a release, a few searches a second from readers whose view is 17 s old slow down everybody's lookups. No node fails.

A client reuses its view for 20 s before a search, which is what a reader does who types between two searches. Each such query makes
a pass expand and scan every delta of the index since that version, and the other queries wait.
Breaks C29 ("normal with releases").
Cause: crates/operator/scan-engine/src/delta_log.rs, correct_answers, with MAX_SEARCH_STATUS_AGE in the client's relayed/downloads.rs.
--control makes a lookup before each search, which is more work but refreshes the view. It needs the Python wheel.
"""

import functools
import gzip
import os
import random
import re
import statistics
import threading
import time
from pathlib import Path

from fixture.cluster import run_scenario
from fixture.edit_api import EditClient
from fixture.relays import RelayedCluster
from fixture.scenario import (
    IS_CONTROL,
    Verdict,
    import_bindings,
    log_message,
    require_condition,
    require_variable,
    start_thread,
)

LOOKUPS_PER_SECOND, READER_COUNT, SEARCH_INTERVAL_SECONDS, DURATION_SECONDS = 150, 150, 17, 40
PUTS_PER_SECOND, BATCH_PUT_COUNT = 250, 50


@functools.cache
def load_words() -> list[str]:
    with gzip.open(Path(require_variable("TPIR_TEST_DATA_DIRECTORY")) / "health_text.jsonl.gz", "rt") as corpus:
        return re.findall(r"\b[a-z]{3,12}\b", corpus.read(4_000_000))


def create_record(key: str, generator: random.Random) -> dict[str, str]:
    words = load_words()
    offset = generator.randrange(len(words) - 200)
    return {
        "key": key,
        "title": " ".join(words[offset : offset + 6]),
        "value": " ".join(words[offset + 6 : offset + 150]),
    }


def send_puts(client: EditClient, stop_event: threading.Event, versions: list[int | None]) -> None:
    generator, started_at = random.Random(2), time.monotonic() + 2
    while not stop_event.wait(
        max(0, started_at + len(versions) * BATCH_PUT_COUNT / PUTS_PER_SECOND - time.monotonic())
    ):
        records = (create_record(f"new/{len(versions)}/{index}", generator) for index in range(BATCH_PUT_COUNT))
        versions.append(client.apply_operations([{"op": "put", **record} for record in records], 30))


def read_cpu_seconds(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])) / os.sysconf(
        "SC_CLK_TCK"
    )


def check_latency(cluster: RelayedCluster) -> Verdict:
    generator = random.Random(1)
    table_path = cluster.write_records(create_record(f"guide/{index}", generator) for index in range(20_000))
    cluster.create_local("--import", table_path, "--scan-threads", 1)
    for name in cluster.scan_servers:
        cluster.replace_setting(name, "core_share", None)
    cluster.start_and_wait()
    module, config_path = import_bindings(cluster.root_directory / "bindings"), cluster.write_reader_config("reader")
    stop_event = threading.Event()
    versions: list[int | None] = []
    latencies: list[float] = []
    refusals: list[str] = []

    def search_repeatedly(index: int) -> None:
        reader = module.Client.from_config_file(str(config_path))
        stop_event.wait(index * SEARCH_INTERVAL_SECONDS / READER_COUNT)
        while not stop_event.is_set():
            try:
                if IS_CONTROL:
                    reader.get("guide/1")
                started_at = time.monotonic()
                reader.search("asthma")
                latencies.append(time.monotonic() - started_at)
            except module.RefusalError as error:
                refusals.append(error.code)
            stop_event.wait(SEARCH_INTERVAL_SECONDS)

    threads = [start_thread(search_repeatedly, index) for index in range(READER_COUNT)]
    start_thread(send_puts, EditClient(cluster), stop_event, versions)
    options = (
        "--rate",
        LOOKUPS_PER_SECOND,
        "--duration",
        DURATION_SECONDS,
        "--edits-per-hour",
        0,
        "--threads",
        1,
        "--lookup-timeout",
        30,
    )
    configs = ("--config", cluster.client_config, "--editor-config", cluster.editor_config)
    report = cluster.run_command("bench", *configs, *options, "--timeline", 4, timeout_seconds=200).stdout
    stop_event.set()
    cpu_seconds = sum(read_cpu_seconds(cluster.processes[name].pid) for name in cluster.scan_servers)
    log_message(
        len(versions),
        "requests;",
        cluster.read_metric("scan-1-r0-s0", "tpir_scan_delta_bytes"),
        "bytes of deltas;",
        refusals,
    )
    for thread in threads:
        thread.join()
    require_condition(any(versions), "the feed wrote nothing")
    print(report)
    total = next(line for line in report.splitlines() if line.startswith("total:"))
    search_seconds = statistics.median(latencies[READER_COUNT:])
    medians = list(map(float, re.findall(r"^ +[\d.]+ s .* p50 ([\d.]+)", report, re.MULTILINE)))
    first_ms, later_ms = statistics.median(medians[1:4]), statistics.median(medians[5:])
    description = f"{total}; their p50 is {first_ms:.0f} ms beside the readers' first searches, and {later_ms:.0f} ms beside the later ones"
    return (
        later_ms > 2.5 * first_ms,
        f"{description}; a later search takes {search_seconds:.2f} s; the scan servers used {cpu_seconds:.0f} s of CPU time",
    )


run_scenario(check_latency, RelayedCluster())
