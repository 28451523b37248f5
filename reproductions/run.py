#!/usr/bin/env python3
"""Runs the scripts of bugs.toml and the checkers. An open bug must show, a fixed bug must not, and no control may show.

Exits with 0 only if every script has its expected outcome. README.md lists the environment variables.
"""

import argparse
import contextlib
import os
import queue
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from bug_table import ROOT, Bug, load_bugs
from fixture.scenario import SKIP_EXIT_CODE

PASSES, SHOWS, BROKEN, SKIPPED = "passes", "shows", "broken", "skipped"
FAILED = "FAILED"
TIMEOUT_SECONDS = 1500
# The Rust tests use ports from 20000.
FIRST_PORT, PORTS_PER_JOB, MAX_JOB_COUNT = 10000, 500, 16
NAMESPACE_COMMAND = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
NAMESPACE_COMMAND += ["bash", "-c", 'ip link set lo up || exit 2; "$@"; exit $?', "bash"]
# These take minutes, and start first so that none runs alone at the end.
SLOW_PATTERNS = ("checkers/", "F324", "F521", "F641", "K27")
# These check a rate or a latency, and run after the others with more cores each.
TIMING_PATTERNS = ("F1005", "K18", "K24", "F723", "F812", "F1075", "F1076", "F1152")
TIMING_CORES_PER_JOB = 8
# These run last, alone on every core.
WHOLE_HOST_PATTERNS = ("K25", "K120", "F1074", "F1077", "F1078", "F1081", "F1320")
# These runs of the checkers allow refusals and set no limit on latency, so a busy host does not change their verdicts.
CI_CHECKER_RUNS = (
    "checkers/random_faults.py 1 45 --crash-points",
    "checkers/random_procedures.py 1 30 rotate relayout",
)
CAMPAIGN_CHECKER_RUNS = (
    "checkers/random_faults.py 1 120",
    "checkers/random_faults.py 2 120 2 2",
    "checkers/random_faults_and_forgeries.py 2 100",
    "checkers/random_backlog_faults.py 1 120",
    "checkers/random_backlog_faults.py 2 120 --all-nodes",
    "checkers/random_bulk_races.py 1 90",
    "checkers/random_geometries.py 1 120 2",
    "checkers/random_geometries.py 2 120 1 --faults --rotations --lie single-bit",
    "checkers/random_group_changes.py 1 100",
    "checkers/random_procedures.py 2 300",
    "checkers/random_owner_procedures.py 1 600",
    "checkers/search_index_upgrade.py",
)


@dataclass
class Case:
    """A script with its arguments, and the bugs that list it."""

    script: str
    bug_ids: list[str]
    expected_outcome: str = PASSES
    attempts: int = 1
    runs_in_ci: bool = False


@dataclass(frozen=True)
class Job:
    """The resources on which one script runs at a time."""

    command_prefix: list[str]
    base_port: int


def list_cases(bugs: list[Bug]) -> list[Case]:
    """A script that several bugs list is expected to show until all of them are fixed."""
    cases: dict[str, Case] = {}
    for bug in bugs:
        for script in bug.scripts + bug.fixed_scripts:
            case = cases.setdefault(script, Case(script, []))
            case.bug_ids.append(bug.id)
            case.attempts = max(case.attempts, bug.attempts)
            case.runs_in_ci |= bug.ci and script in bug.scripts
            if not bug.is_fixed and script in bug.scripts:
                case.expected_outcome = SHOWS
    return list(cases.values())


def list_checker_cases() -> list[Case]:
    return [Case(run, [], runs_in_ci=run in CI_CHECKER_RUNS) for run in CAMPAIGN_CHECKER_RUNS + CI_CHECKER_RUNS]


def matches_pattern(case: Case, pattern: str) -> bool:
    return pattern in case.bug_ids or pattern in case.script


def matches_any_pattern(case: Case, patterns: Iterable[str]) -> bool:
    return any(matches_pattern(case, pattern) for pattern in patterns)


def create_jobs(cores_per_job: int) -> list[Job]:
    can_isolate = (
        shutil.which("unshare") and not subprocess.run([*NAMESPACE_COMMAND, "true"], capture_output=True).returncode
    )
    if not can_isolate:
        print("Cannot create namespaces. Scripts share this host's network, and those that need root are skipped.")
    cores = sorted(os.sched_getaffinity(0))
    job_count = min(max(1, len(cores) // cores_per_job), MAX_JOB_COUNT)
    return [
        Job(
            ["taskset", "-c", ",".join(map(str, cores[index::job_count])), *(NAMESPACE_COMMAND if can_isolate else [])],
            FIRST_PORT + index * PORTS_PER_JOB,
        )
        for index in range(job_count)
    ]


def classify_outcome(exit_code: int | None, output: str) -> str:
    """An interpreter also exits with 1 on a syntax or import error, so a bug shows only with its `BUG` line."""
    if exit_code == 1 and any(line.startswith("BUG") for line in output.splitlines()):
        return SHOWS
    if exit_code == SKIP_EXIT_CODE:
        return SKIPPED
    return PASSES if exit_code == 0 else BROKEN


def run_script(script: str, job: Job, log_path: Path) -> str:
    """Runs `script`, a path with optional arguments, and returns its outcome."""
    relative_path, *arguments = script.split()
    path = ROOT / relative_path
    command = [*job.command_prefix, sys.executable, "-B", str(path), *arguments]
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory, log_path.open("w") as log:
        environment = {"CARGO_NET_OFFLINE": "true", **os.environ}
        environment |= {"BASE_PORT": str(job.base_port), "TMPDIR": directory, "PYTHONDONTWRITEBYTECODE": "1"}
        environment["PYTHONPATH"] = str(ROOT)
        with subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log) as process:
            exit_code = None
            with contextlib.suppress(subprocess.TimeoutExpired):
                exit_code = process.wait(TIMEOUT_SECONDS)
            if exit_code is None:
                # Outside a PID namespace, only the script's own cleanup stops its cluster.
                process.send_signal(signal.SIGINT)
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(30)
                process.kill()
    return classify_outcome(exit_code, log_path.read_text(errors="replace"))


def check_case(case: Case, job: Job, log_directory: Path) -> str:
    """Repeats a race while it passes, up to `case.attempts` times. Returns "ok", "skipped" or "FAILED"."""
    start_time = time.monotonic()
    log_path = log_directory / f"{case.script.replace('/', '-').replace(' ', '')}.log"
    outcomes = (run_script(case.script, job, log_path) for _ in range(case.attempts))
    outcome = next((outcome for outcome in outcomes if outcome != PASSES), PASSES)
    lines = log_path.read_text(errors="replace").strip().splitlines()
    result = SKIPPED if outcome == SKIPPED else "ok" if outcome == case.expected_outcome else FAILED
    verdict = {SKIPPED: SKIPPED, FAILED: f"FAILED, {outcome} (expected: {case.expected_outcome})"}.get(
        result, f"ok, {outcome}"
    )
    report = f"{verdict}: {' '.join([*case.bug_ids, case.script])} ({time.monotonic() - start_time:.0f} s)"
    print(report, *(f"    {line[:200]}" for line in lines[-10 if result == FAILED else -1 :]), sep="\n", flush=True)
    return result


def check_cases(cases: list[Case], cores_per_job: int, log_directory: Path) -> list[str]:
    """Runs `cases` concurrently, and returns the results of `check_case`."""
    if not cases:
        return []
    free_jobs: queue.Queue[Job] = queue.Queue()
    for job in create_jobs(cores_per_job):
        free_jobs.put(job)

    def check_on_free_job(case: Case) -> str:
        job = free_jobs.get()
        try:
            return check_case(case, job, log_directory)
        finally:
            free_jobs.put(job)

    with ThreadPoolExecutor(free_jobs.qsize()) as pool:
        return list(pool.map(check_on_free_job, cases))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", help="bug ids, or parts of the scripts' paths [default: every script]")
    parser.add_argument("--open", action="store_true", help="only the scripts that are expected to show")
    parser.add_argument("--ci", action="store_true", help="only the scripts and checkers that CI runs")
    parser.add_argument("--control", action="store_true", help="leave each trigger out")
    parser.add_argument("--with-controls", action="store_true", help="run each script with and without its trigger")
    parser.add_argument("--cores-per-job", type=int, default=4, help="the process's cores are divided into such sets")
    parser.add_argument("--log-directory", type=Path, help="[default: a temporary one, kept after a failure]")
    options = parser.parse_args()

    cases = list_cases(load_bugs()) + list_checker_cases()
    for pattern in options.patterns:
        if not any(matches_pattern(case, pattern) for case in cases):
            parser.error(f"no script matches {pattern!r}")
    cases = [
        case
        for case in cases
        if (not options.patterns or matches_any_pattern(case, options.patterns))
        and (not options.open or case.expected_outcome == SHOWS)
        and (not options.ci or case.runs_in_ci)
    ]
    controls = [Case(f"{case.script} --control", case.bug_ids) for case in cases if case.bug_ids]
    cases = cases + controls if options.with_controls else controls if options.control else cases
    cases.sort(key=lambda case: not matches_any_pattern(case, SLOW_PATTERNS))
    log_directory = options.log_directory or Path(tempfile.mkdtemp(prefix="tpir-reproductions-"))
    log_directory.mkdir(parents=True, exist_ok=True)

    timing_cases = [case for case in cases if matches_any_pattern(case, TIMING_PATTERNS)]
    whole_host_cases = [case for case in cases if matches_any_pattern(case, WHOLE_HOST_PATTERNS)]
    other_cases = [case for case in cases if case not in timing_cases + whole_host_cases]
    results = check_cases(other_cases, options.cores_per_job, log_directory)
    results += check_cases(timing_cases, max(options.cores_per_job, TIMING_CORES_PER_JOB), log_directory)
    results += check_cases(whole_host_cases, len(os.sched_getaffinity(0)), log_directory)
    failure_count = results.count(FAILED)
    print(f"Of {len(cases)} scripts, {failure_count} failed and {results.count(SKIPPED)} were skipped.")
    if failure_count:
        print(f"Logs: {log_directory}. If an open bug is fixed, run `reproductions/bug_table.py mark fixed ID`.")
    elif not options.log_directory:
        shutil.rmtree(log_directory)
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
