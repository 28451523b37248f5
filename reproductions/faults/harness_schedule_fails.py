"""B5, C19 (F812, F1390): one episode of the fault campaign misses its limits.

Usage: harness_schedule_fails.py overload | sharded-overload | false-advice | many-liars.
Needs release builds and eight idle cores (`--cores-per-job 8`).
With `--control`, only the publishers of the same cluster have faults.
"""

import subprocess
import sys

from fixture.cluster import Cluster, run_scenario
from fixture.scenario import IS_CONTROL, TPIR, TPIR_HARNESS, Verdict, require_condition

# The arguments of `tpir-harness run`, and a part of the line that shows the bug.
EPISODES = {
    "overload": (["--seeds", "5", "--scenarios", "overload"], "the goodput collapsed"),
    "sharded-overload": (["--seeds", "46", "--duration", "10"], "the goodput collapsed"),
    "false-advice": (["--seeds", "48", "--duration", "1"], "answers exceeded the latency limit"),
    "many-liars": (["--seeds", "101"], "answers exceeded the latency limit"),
}


def run_episode(_: Cluster) -> Verdict:
    arguments, failure_text = EPISODES[sys.argv[1]]
    if IS_CONTROL:
        arguments = [*arguments[:2], "--scenarios", "publisher-faults"]
    result = subprocess.run([TPIR_HARNESS, "run", "--tpir", TPIR, *arguments], capture_output=True, text=True)
    failure_lines = [line.strip() for line in result.stdout.splitlines() if failure_text in line]
    require_condition(failure_lines or not result.returncode, result.stdout + result.stderr)
    return bool(failure_lines), failure_lines[0] if failure_lines else "the schedule passed"


run_scenario(run_episode, Cluster())
