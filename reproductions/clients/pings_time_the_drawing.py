"""A relay, or its CDN, times its pings to a browser with one core, and tells two guides apart (F1005).

Steps: a reader opens a short guide or a long table, in random order. The proxy in front of the relay changes and delays
nothing. After each answer it sends one HTTP/2 ping at a time, and adds up the delays of the slow ones. `--control` sends the
same pings, and uses the short guide for both samples. It needs two idle cores.

Cause: the browser's network process acknowledges the pings, and competes with the drawing for the core. A page can neither
pause that process nor close the connection.
"""

import json
import math
import os
import random
import statistics
import subprocess
from pathlib import Path

from fixture.cluster import run_scenario
from fixture.relays import RelayedCluster
from fixture.scenario import BASE_PORT, CHECKOUT, IS_CONTROL, Verdict, require_commands, require_condition

LOOKUP_COUNT_PER_KEY, WARM_UP_COUNT = 40, 4
MAX_P_VALUE = 0.001
PROXY_PORT = BASE_PORT + 400
DOSE_ROWS = "".join(f"| {weight} kg | {weight * 15} mg | 4 times |\n" for weight in range(500))
GUIDES = {"cold": "Rest, and drink water.", "dose": f"| Weight | Dose | A day |\n|---|---|---|\n{DOSE_ROWS}"}


def compute_p_value(first: list[float], second: list[float]) -> float:
    """Returns the two-sided p-value of the Mann-Whitney test, by its normal approximation."""
    statistic = sum((left > right) + (left == right) / 2 for left in first for right in second)
    pair_count = len(first) * len(second)
    deviation = math.sqrt(pair_count * (len(first) + len(second) + 1) / 12)
    return math.erfc(abs(statistic - pair_count / 2) / deviation / math.sqrt(2))


def check_pings(cluster: RelayedCluster) -> Verdict:
    require_commands("node", "openssl", "chromium")
    cores = sorted(os.sched_getaffinity(0))
    require_condition(len(cores) >= 2, f"the script needs two cores, got {len(cores)}")
    os.sched_setaffinity(0, cores[:-1])
    records = [{"key": key, "value": value, "value_format": "markdown"} for key, value in GUIDES.items()]
    cluster.create_local("--import", cluster.write_records(records), relay_count=1)
    cluster.export_page(cluster.write_reader_config("page", [f"https://127.0.0.1:{PROXY_PORT}"], has_fallback=False))
    cluster.start_all()
    labels = list(GUIDES) * LOOKUP_COUNT_PER_KEY
    random.shuffle(labels)
    settings = {
        "keys": list(GUIDES) * (WARM_UP_COUNT // 2) + ["cold" if IS_CONTROL else label for label in labels],
        "relayUrl": cluster.get_relay_url(cluster.relays[0]),
        "proxyPort": PROXY_PORT,
        "proxyCore": cores[0],
        "directory": str(cluster.root_directory),
    }
    command = ["taskset", "-c", cores[-1], "node", "--import", CHECKOUT / "web/node_modules/tsx/dist/loader.mjs"]
    command += [Path(__file__).with_suffix(".mjs"), json.dumps(settings)]
    result = subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, timeout=600)
    require_condition(result.returncode == 0, f"the browser's script exited with {result.returncode}")
    observations = list(zip(labels, json.loads(result.stdout)[WARM_UP_COUNT:]))
    first, second = ([delay_ms for label, delay_ms in observations if label == key] for key in GUIDES)
    p_value, medians = compute_p_value(first, second), [round(statistics.median(sample)) for sample in (first, second)]
    description = f"the slow pings' median total delays for {list(GUIDES)} are {medians} ms (p = {p_value:.1g})"
    return p_value < MAX_P_VALUE, description


run_scenario(check_pings, RelayedCluster())
