"""B5 (K26): a reader whose process is descheduled now and then is refused as `decoding_timed_out` by seven healthy operators.

The reader runs for 2 ms in every 60 ms, as under a CPU quota. `Client::get_with_min_version` (client/src/native/client.rs) refuses a
record whose decoding thread has not finished by a wall-clock deadline. With `--control`, it is not throttled.
"""

import os
import random
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from fixture.cluster import Cluster, run_scenario
from fixture.scenario import IS_CONTROL, Verdict, import_bindings

DURATION_S = 60
WORDS = ["".join(random.Random(index).choices("aeioubcdlmnrst", k=9)) for index in range(8000)]
LONG_TERM = " ".join(word[:-1] + "x" for word in WORDS[:12])
THROTTLE_PROGRAM = """
import os, signal, sys, time
process_id, deadline_s = int(sys.argv[1]), time.monotonic() + float(sys.argv[2])
while time.monotonic() < deadline_s:
    os.kill(process_id, signal.SIGSTOP)
    time.sleep(0.06)
    os.kill(process_id, signal.SIGCONT)
    time.sleep(0.002)
"""


def check_lookups(cluster: Cluster) -> Verdict:
    titles = (" ".join(random.sample(WORDS, 8)) for _ in range(20_000))
    records = ({"key": f"key-{index}", "value": "A guide.", "title": title} for index, title in enumerate(titles))
    cluster.create_local("--import", cluster.write_records(records), "--scan-threads", 1)
    tpir = import_bindings(cluster.root_directory / "wheel")
    cluster.start_and_wait()
    if not IS_CONTROL:
        cluster.helper_processes.append(
            subprocess.Popen([sys.executable, "-c", THROTTLE_PROGRAM, str(os.getpid()), str(DURATION_S - 2)])
        )
    config_path = cluster.write_client_config("reader", has_floor=False)
    client, deadline_s = tpir.Client.from_config_file(str(config_path)), time.monotonic() + DURATION_S

    def run_reader(operation: str) -> Counter[tuple[str, str]]:
        counts: Counter[tuple[str, str]] = Counter()
        while time.monotonic() < deadline_s:
            try:
                client.search(LONG_TERM) if operation == "search" else client.get("key-1")
                counts[operation, "answered"] += 1
            except tpir.RefusalError as refusal:
                counts[operation, refusal.code] += 1
        return counts

    with ThreadPoolExecutor(4) as executor:
        counts: Counter[tuple[str, str]] = sum(executor.map(run_reader, ("get", "get", "search", "search")), Counter())
    return any(code == "decoding_timed_out" for _, code in counts), str(dict(counts))


run_scenario(check_lookups, Cluster())
