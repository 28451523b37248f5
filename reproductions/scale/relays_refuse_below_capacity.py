"""At 2M x 4 KB on one host, relays refuse lookups while CPU time is idle (F1081, B5, C13).

The first measurement refused 4% of 2,500 lookups a second with 23% of the CPU idle, and none of 3,000, in one run each. Its
other options and the cause are unknown. This script offers both rates from new browsers, and the bug shows if a stage has
refusals although the host is idle for MIN_IDLE_FRACTION of the time.
`--control` offers a tenth of the rates. It needs an otherwise idle host.
"""

import argparse
import os
import shutil
from pathlib import Path

from generate_text_table import generate_records

from fixture.cluster import run_scenario
from fixture.relays import RelayedCluster
from fixture.scenario import SkipError, Verdict, log_message, require_condition, require_variable

MEAN_VALUE_BYTES = 4096
# Three publishers and seven mirrors store the table, and seven scan servers hold it in memory.
DISK_COPY_COUNT, MEMORY_COPY_COUNT = 10, 7
MIN_IDLE_FRACTION = 0.15


def read_cpu_ticks() -> tuple[int, int]:
    """Returns the idle and the total time of this process's cores."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    ticks = [list(map(int, row[1:9])) for row in rows if row[0] in names]
    return sum(row[3] for row in ticks), sum(map(sum, ticks))


def require_resources(cluster: RelayedCluster, table_bytes: int) -> None:
    disk_bytes, memory_bytes = DISK_COPY_COUNT * table_bytes, MEMORY_COPY_COUNT * table_bytes
    has_memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >= memory_bytes
    if shutil.disk_usage(cluster.root_directory).free < disk_bytes or not has_memory:
        raise SkipError(f"the table needs up to {disk_bytes >> 30} GiB of disk and {memory_bytes >> 30} GiB of memory")


def run_stages(cluster: RelayedCluster) -> Verdict:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rates", type=int, nargs="+", default=[2500, 3000], help="lookups per second")
    parser.add_argument("--duration", type=int, default=60, help="seconds of each stage")
    parser.add_argument("--record-count", type=int, default=2_000_000)
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    corpus_path = Path(require_variable("TPIR_TEST_DATA_DIRECTORY")) / "health_text.jsonl.gz"
    require_resources(cluster, options.record_count * MEAN_VALUE_BYTES)
    table_path = cluster.write_records(generate_records(corpus_path, options.record_count, MEAN_VALUE_BYTES, 1))
    cluster.create_local("--import", table_path, "--browser-tls")
    table_path.unlink()
    cluster.start_and_wait(timeout_seconds=600)
    has_bug, figures = False, []
    for rate in (rate // 10 if options.control else rate for rate in options.rates):
        first_ticks = read_cpu_ticks()
        load_options = ("--browser", "--stall-share", 0.02, "--max-keys", 50_000)
        report = cluster.run_bench("--rate", rate, "--duration", options.duration, *load_options)
        idle_ticks, total_ticks = (last - first for first, last in zip(first_ticks, read_cpu_ticks()))
        idle_fraction, refused_count = idle_ticks / total_ticks, report["refused"]
        figures.append(f"{rate}/s: {refused_count} of {report['lookups']} refused, {idle_fraction:.0%} idle")
        log_message(figures[-1], report["refusal_reasons"])
        has_bug |= refused_count > 0 and idle_fraction >= MIN_IDLE_FRACTION
        require_condition(has_bug or refused_count == 0, f"this host is saturated at {figures[-1]}")
    return has_bug, "; ".join(figures)


run_scenario(run_stages, RelayedCluster())
