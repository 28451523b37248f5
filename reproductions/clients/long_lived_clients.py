"""One long-lived client of each kind starts 30 lookups a second, without a refusal or growing memory (B5).

Edits flow at the production rate, operator 1 lies and operator 2 is down. This is no single bug's script.
Usage: [DURATION_SECONDS=600] long_lived_clients.py rust python kotlin node chromium firefox
"""

import contextlib
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from client_test_support import generate_edits, run_main, start_cluster
from paced_readers import build_reader_command

DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", "600"))
LOOKUPS_PER_SECOND, EDITS_PER_SECOND, RECORD_COUNT = 30, 8.3, 2000
LOOKUP_COUNT = LOOKUPS_PER_SECOND * DURATION_SECONDS
PERIOD_COUNT = 5
# From the second period to the last.
MAX_MEMORY_RATIO = 1.25


def measure_memory_kib(pid: int) -> int:
    """Returns the proportional set size of the process and its descendants, without mapped files."""
    with contextlib.suppress(OSError):
        sizes = re.findall(r"Pss_Anon: +(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())
        children = " ".join(path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children")).split()
        return sum(map(int, sizes)) + sum(measure_memory_kib(int(child)) for child in children)
    return 0


def run_reader(command: list[str]) -> tuple[bool, str]:
    """Returns whether the reader has failed, and its outcomes and median memory in each period."""
    with tempfile.TemporaryFile("w+") as output, subprocess.Popen(command, stdout=output) as process:
        samples = []
        while process.poll() is None:
            samples.append(measure_memory_kib(process.pid) / 1024)
            time.sleep(2)
        output.seek(0)
        counts = dict(Counter(output.read().splitlines()))
    length = len(samples) // PERIOD_COUNT
    medians = [round(statistics.median(samples[index * length :][:length]), 1) for index in range(PERIOD_COUNT)]
    return counts != {"found": LOOKUP_COUNT} or medians[-1] > MAX_MEMORY_RATIO * medians[1], f"{counts}, {medians} MiB"


def check_behavior() -> tuple[bool, str]:
    kinds = sys.argv[1:] or ["rust", "python", "node"]
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        records = (json.dumps({"key": f"key-{index}", "value": f"key-{index}"}) for index in range(RECORD_COUNT))
        (directory / "table.jsonl").write_text("\n".join(records))
        cluster = stack.enter_context(start_cluster("--import", directory / "table.jsonl"))
        liar_options = ["--dir", cluster.directory, "--operators", "1", "--lie", "alternating"]
        liar = stack.enter_context(subprocess.Popen([os.environ["TPIR_HARNESS"], "lie", *liar_options]))
        stack.callback(liar.terminate)
        cluster.client_config = cluster.directory / "client-with-liars.toml"
        while not cluster.client_config.exists() and liar.poll() is None:
            time.sleep(0.5)
        for node_name in ("scan-2-r0-s0", "mirror-2"):
            cluster.send_signal(node_name, signal.SIGKILL)
        limits = [str(LOOKUPS_PER_SECOND), str(LOOKUP_COUNT), str(RECORD_COUNT)]
        commands = [
            build_reader_command(kind, directory / kind, [str(cluster.write_client_config(kind)), *limits])
            for kind in kinds
        ]
        with generate_edits(cluster, EDITS_PER_SECOND, 2 * DURATION_SECONDS) as versions:
            results = list(stack.enter_context(ThreadPoolExecutor(len(kinds))).map(run_reader, commands))
    summaries = "; ".join(f"{kind}: {summary}" for kind, (_, summary) in zip(kinds, results, strict=True))
    return any(has_failed for has_failed, _ in results), f"{len(versions)} edits; {summaries}"


run_main(check_behavior)
