"""A lookup rate that holds for 4 s causes refusals, or a p99 above 250 ms, over 60 s (K25, C24).

The first measurement had 20,000 lookups a second on 32 Zen 5 cores, whose peak over 4 s was 23,000. This script offers
the same share of the host's own peak, which `scripts/find-peak` measures (it needs jq), or else `--rate`. It needs an
otherwise idle host. `--control` runs a second stage of 4 s instead of the long one.
"""

import argparse
import os
import subprocess
from pathlib import Path

from generate_text_table import generate_records

from fixture.cluster import Cluster, run_scenario
from fixture.scenario import CHECKOUT, TPIR, SetupError, Verdict, require_variable

FIND_PEAK_SCRIPT = CHECKOUT / "scripts/find-peak"
LOAD_ARGUMENTS = ["--stall-share", "0.02", "--max-keys", "50000"]
SHORT_STAGE_SECONDS, LONG_STAGE_SECONDS = 4, 60
FIRST_RATE = 2000
PEAK_SHARE = 20_000 / 23_000
MAX_P99_MS = 250


def measure_peak_rate(cluster: Cluster) -> int:
    command = [str(FIND_PEAK_SCRIPT), str(cluster.directory), str(FIRST_RATE), *LOAD_ARGUMENTS]
    environment = {**os.environ, "TPIR": TPIR, "STAGE_SECONDS": str(SHORT_STAGE_SECONDS)}
    output = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=True).stdout
    print(output.strip(), flush=True)
    peak_rate = int(output.split()[-1])
    if peak_rate == 0:
        raise SetupError(f"no rate has a p99 of at most {MAX_P99_MS} ms")
    return peak_rate


def run_stage(cluster: Cluster, rate: int, duration_seconds: int) -> Verdict:
    """Returns whether the stage has a refusal or a p99 above `MAX_P99_MS`, and its figures."""
    report = cluster.run_bench("--rate", rate, "--duration", duration_seconds, *LOAD_ARGUMENTS)
    refused_count, p99_ms = report["refused"], report["p99_ms"]
    figures = f"{duration_seconds} s: p99 {p99_ms:.0f} ms, {refused_count} of {report['lookups']} refused"
    return refused_count > 0 or p99_ms > MAX_P99_MS, figures


def compare_stages(cluster: Cluster) -> Verdict:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, help="lookups per second [default: 87%% of the peak over 4 s]")
    parser.add_argument("--record-count", type=int, default=1_000_000)
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    corpus_path = Path(require_variable("TPIR_TEST_DATA_DIRECTORY")) / "health_text.jsonl.gz"
    table_path = cluster.write_records(generate_records(corpus_path, options.record_count, 1024, 1))
    cluster.create_local("--import", table_path)
    table_path.unlink()
    cluster.start_and_wait(timeout_seconds=300)
    rate = options.rate or round(PEAK_SHARE * measure_peak_rate(cluster))
    misses_target, first_figures = run_stage(cluster, rate, SHORT_STAGE_SECONDS)
    if misses_target:
        raise SetupError(f"{rate} lookups a second do not hold for {first_figures}")
    duration_seconds = SHORT_STAGE_SECONDS if options.control else LONG_STAGE_SECONDS
    misses_target, second_figures = run_stage(cluster, rate, duration_seconds)
    return misses_target, f"{rate} lookups a second; {first_figures}; {second_figures}"


run_scenario(compare_stages, Cluster())
