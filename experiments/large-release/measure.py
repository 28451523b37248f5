#!/usr/bin/env python3
"""Time a large import beside lookups and single edits, with every role on this host.

    measure.py table.jsonl /path/tpir --rate 1200

`release` gives a fifth of the records another record's value, and keeps their titles. `growth` adds a tenth as many
titled records. The scenarios run in turn on one cluster, whose data is in TMPDIR. Lookups come from new browsers through
relays, and `tpir bench` checks every answer. Single edits change a title, open loop. Afterwards, searches must find a
sample of the imported records by a word that only they have.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import itertools
import json
import os
import random
import re
import resource
import signal
import string
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "reproductions"))
from fixture.cluster import get_role
from fixture.edit_api import EditClient
from fixture.relays import RelayedCluster
from fixture.scenario import log_message, require_condition, wait_until

SINGLE_EDIT_KEY_COUNT = 200
SEARCH_COUNT = 20
CONTROL_SECONDS = 15
PROGRESS_INTERVAL_SECONDS = 10
LOG_FILTER = "warn,tpir_publisher=info,tpir_publisher::leader=debug"
SECONDS_BY_UNIT = {"s": 1, "ms": 1e-3, "µs": 1e-6, "ns": 1e-9}
CLOCK_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# The records of the table for each imported record.
RECORD_STEPS = {"release": 5, "growth": 10}

Record = dict[str, str]


def write_import(table_path: Path, path: Path, scenario: str) -> tuple[int, dict[str, str]]:
    """Returns the number of rows in `path`, and the keys of a sample by their unique words."""
    step, rng, keys_by_word, row_count = RECORD_STEPS[scenario], random.Random(scenario), {}, 0
    with table_path.open("rb") as table_file, path.open("w") as import_file:
        for lines in zip(*[table_file] * step):
            record = json.loads(lines[0]) | {"value": json.loads(lines[1])["value"]}
            if scenario == "growth":
                record = json.loads(lines[2]) | {"key": f"new/{row_count:07d}"}
            if row_count % 50 == 0 and len(keys_by_word) < SEARCH_COUNT:
                word = "zq" + "".join(rng.choices(string.ascii_lowercase, k=7)) + "x"
                keys_by_word[word] = record["key"]
                record["value"] = (f"{word} " * 8 + record["value"])[: max(len(record["value"]), 100)]
            import_file.write(json.dumps(record) + "\n")
            row_count += 1
    return row_count, keys_by_word


def describe_sequencer(log_lines: list[str]) -> str:
    """Adds up the leader's trials, and its versions by whether they changed over 1 MB."""

    def sum_seconds(entries: list[dict[str, Any]], field: str) -> str:
        matches = (re.fullmatch(r"([\d.]+)(.*)", entry[field]) for entry in entries)
        return f"{sum(float(match[1]) * SECONDS_BY_UNIT[match[2]] for match in matches if match):.0f} s"

    entries = [json.loads(line) for line in log_lines if line.startswith("{") and line.endswith("}")]
    trials = [entry for entry in entries if entry["message"] == "prepared bulk requests"]
    parts = [f"{len(trials)} trials {sum_seconds(trials, 'elapsed')}"]
    for name, is_large in (("large", True), ("small", False)):
        versions = [entry for entry in entries if "planning_time" in entry and (entry["changed_bytes"] > 1e6) == is_large]
        times = f"{sum_seconds(versions, 'elapsed')} (planning {sum_seconds(versions, 'planning_time')})"
        parts.append(f"{len(versions)} {name} versions {times}")
    for entry in entries:
        if "relayout" in entry["message"] or entry["level"] == "WARN":
            log_message(json.dumps(entry)[:300])
    return "sequencer: " + ", ".join(parts)


class Measurement:
    def __init__(self, cluster: RelayedCluster, arguments: argparse.Namespace) -> None:
        self.cluster, self.arguments, self.client = cluster, arguments, EditClient(cluster)
        with arguments.table.open() as table_file:
            self.samples: list[Record] = [json.loads(line) for line in itertools.islice(table_file, 5000)]
        self.random, self.edit_prefix = random.Random(1), ""
        self.query_counts = self.count_slow_queries()

    def start_program(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        directory = self.cluster.root_directory
        with (directory / f"{name}.out").open("w") as output_file, (directory / f"{name}.log").open("w") as log_file:
            command = [self.cluster.binary, *map(str, arguments)]
            self.cluster.helper_processes.append(subprocess.Popen(command, stdout=output_file, stderr=log_file))
        return self.cluster.helper_processes[-1]

    def read_output(self, file_name: str) -> str:
        return (self.cluster.root_directory / file_name).read_text()

    def start_lookups(self, import_path: Path) -> subprocess.Popen[bytes]:
        cluster, old_count = self.cluster, self.cluster.count_relayed_answers()
        options = f"--browser --stall-share 0.02 --max-keys 50000 --edits-per-hour 0 --rate {self.arguments.rate}"
        options += f" --duration {self.arguments.time_limit + 120} --warmup 5 --window control=5..{CONTROL_SECONDS}"
        configs = ("--config", cluster.client_config, "--editor-config", cluster.editor_config)
        process = self.start_program(
            "bench", "bench", *configs, "--concurrent-import", import_path, "--json", *options.split()
        )
        has_started = wait_until(lambda: cluster.count_relayed_answers() > old_count + 20, 180, 0.5)
        require_condition(has_started, f"the lookups did not start: {self.read_output('bench.log')}")
        self.describe_slow_queries()
        time.sleep(CONTROL_SECONDS)
        log_message("before the import:", self.describe_slow_queries())
        return process

    def stop_lookups(self, process: subprocess.Popen[bytes]) -> str:
        process.send_signal(signal.SIGINT)
        exit_code, output = process.wait(300), self.read_output("bench.out")
        require_condition(output, f"tpir bench failed: {self.read_output('bench.log')}")
        report: dict[str, Any] = json.loads(output)
        control = report["windows"][0]
        return (
            f"lookups: p50 {report['p50_ms']} ms, p99 {report['p99_ms']} ms (before the import: {control['p50_ms']}, "
            f"{control['p99_ms']}), {report['refused']} of {report['lookups']} refused, "
            f"{'VIOLATION' if exit_code else 'no violation'}"
        )

    def send_edit(self, scheduled_time: float) -> float:
        """Returns the latency in seconds. The edited keys are new in each scenario, so the lookups do not ask for them."""
        record, other = self.random.sample(self.samples, 2)
        key = f"single/{self.edit_prefix}/{self.random.randrange(SINGLE_EDIT_KEY_COUNT)}"
        title = f"{record['title'].split(': ')[0]}: {other['title'].split(': ')[-1]}"
        operation = {"op": "put", "key": key, "title": title, "value": record["value"]}
        require_condition(self.client.apply_operations([operation], 120), "an edit was not acknowledged")
        return time.monotonic() - scheduled_time

    def read_cpu_seconds(self, importer: subprocess.Popen[bytes], leader: str) -> collections.Counter[str]:
        """Returns the CPU time of each role so far, and the idle and stolen time of this process's cores."""
        seconds: dict[str, float] = collections.defaultdict(float)
        for name, process in (self.cluster.processes | {"importer": importer}).items():
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
                role = "leader" if name == leader else get_role(name)
                seconds[role] += (int(fields[11]) + int(fields[12])) / CLOCK_TICKS_PER_SECOND
        cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        for fields in map(str.split, Path("/proc/stat").read_text().splitlines()):
            if fields[0] in cores:
                seconds["idle"] += int(fields[4]) / CLOCK_TICKS_PER_SECOND
                seconds["stolen"] += int(fields[8]) / CLOCK_TICKS_PER_SECOND
        return collections.Counter(seconds)

    def count_slow_queries(self) -> list[float]:
        """Returns the scan servers' queries so far, and those that took over 50, 100, 150 and 250 ms."""
        metric, servers = "tpir_scan_query_duration_seconds_bucket", self.cluster.scan_servers
        limits = ("+Inf", "0.05", "0.1", "0.15", "0.25")
        total, *counts = (self.cluster.sum_metric(servers, metric, f'le="{limit}"') for limit in limits)
        return [total, *(total - count for count in counts)]

    def describe_slow_queries(self) -> str:
        """Covers the time since the previous call."""
        old_counts, self.query_counts = self.query_counts, self.count_slow_queries()
        total, *counts = (new - old for new, old in zip(self.query_counts, old_counts))
        return "queries over 50/100/150/250 ms: " + "/".join(f"{100 * count / max(total, 1):.0f}" for count in counts) + "%"

    def count_written_records(self, import_id: str) -> int:
        imports = self.client.call_leader("/v1/imports")[1].get("imports", [])
        return sum(entry["added"] + entry["changed"] for entry in imports if entry["import_id"] == import_id)

    def watch_import(self, importer: subprocess.Popen[bytes], import_id: str, row_count: int) -> list[str]:
        """Returns a line for each phase, once `importer` has exited or has been killed at the time limit."""
        cluster, leader, start_time = self.cluster, self.cluster.wait_for_leader(), time.monotonic()

        def read_megabytes() -> float:
            return cluster.sum_metric(cluster.publishers, "tpir_publisher_changed_bytes_total") / 1e6

        old_line_count = len(cluster.read_log(leader).splitlines())
        lines, phase, phase_start, logged_seconds = [], "comparing", 0.0, 0.0
        old_cpu, old_megabytes, shares = self.read_cpu_seconds(importer, leader), read_megabytes(), []
        while phase:
            time.sleep(1)
            cpu, megabytes = self.read_cpu_seconds(importer, leader), read_megabytes()
            written_count, seconds = self.count_written_records(import_id), time.monotonic() - start_time
            shares.append(cluster.read_metric(cluster.find_leader() or leader, "tpir_publisher_bulk_share_percent") or 0)
            next_phase = "comparing" if not written_count else "writing" if written_count < row_count else "indexing"
            if importer.poll() is not None or seconds > self.arguments.time_limit:
                next_phase = ""
            if seconds >= logged_seconds + PROGRESS_INTERVAL_SECONDS:
                logged_seconds = seconds
                step = self.read_output("import.log").splitlines()[-1:]
                progress = f"{seconds:.0f} s: {written_count} written, {megabytes:.0f} MB, share {shares[-1]:.0f}%"
                log_message("; ".join([progress, self.describe_slow_queries(), *step]))
            if next_phase != phase:
                roles = ", ".join(f"{role} {value:.0f}" for role, value in (cpu - old_cpu).items())
                lines.append(
                    f"{phase}: {seconds - phase_start:.0f} s, {megabytes - old_megabytes:.0f} MB of rows, "
                    f"mean share {sum(shares) / len(shares):.0f}%; CPU s: {roles}"
                )
                phase, phase_start, old_cpu, old_megabytes, shares = next_phase, seconds, cpu, megabytes, []
        lines.append(describe_sequencer(cluster.read_log(leader).splitlines()[old_line_count:]))
        lines.append(f"Raft term: {cluster.read_metric(leader, 'tpir_publisher_term')}")
        outcome = "STOPPED" if importer.poll() is None else f"exit code {importer.returncode}"
        importer.kill()
        if importer.wait() > 0:
            lines.append(self.read_output("import.log")[-500:])
        return [f"{import_id}: {outcome} after {seconds:.0f} s, {written_count} of {row_count} written", *lines]

    def count_found_records(self, keys_by_word: dict[str, str]) -> int:
        def is_found(word: str) -> bool:
            arguments = ("search", word, "--config", self.cluster.client_config)
            return keys_by_word[word] in self.cluster.run_command(*arguments, check=False).stdout

        return sum(map(is_found, keys_by_word))

    def run_scenario(self, scenario: str) -> list[str]:
        import_path, self.edit_prefix = self.cluster.root_directory / "import.jsonl", scenario
        row_count, keys_by_word = write_import(self.arguments.table, import_path, scenario)
        old_table = self.client.call_leader("/v1/table")[1]
        bench = self.start_lookups(import_path) if self.arguments.rate else None
        options = ("--import-id", scenario, "--config", self.cluster.editor_config)
        importer = self.start_program("import", "import", import_path, *options)
        with concurrent.futures.ThreadPoolExecutor(256) as pool:
            start_time, edits = time.monotonic(), []
            watcher = pool.submit(self.watch_import, importer, scenario, row_count)
            while not watcher.done():
                scheduled_time = start_time + len(edits) / self.arguments.edit_rate
                time.sleep(max(0, scheduled_time - time.monotonic()))
                edits.append(pool.submit(self.send_edit, scheduled_time))
            latencies, lines = sorted(edit.result() for edit in edits), watcher.result()
        lines.append(f"searches: {self.count_found_records(keys_by_word)} of {len(keys_by_word)} records found")
        p50, p99 = (latencies[int(len(latencies) * quantile)] for quantile in (0.5, 0.99))
        lines.append(f"single edits: p50 {p50:.2f} s, p99 {p99:.2f} s, max {latencies[-1]:.2f} s of {len(latencies)}")
        table = self.client.call_leader("/v1/table")[1]
        geometries = (f"{info['row_count']} rows of {info['row_bytes']} bytes" for info in (old_table, table))
        is_dictionary_kept = table["dictionary_base64"] == old_table["dictionary_base64"]
        lines.append(f"records matrix: {', then '.join(geometries)}; same dictionary: {is_dictionary_kept}")
        return [*lines, self.stop_lookups(bench)] if bench else lines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("table", type=Path)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--scenario", action="append", choices=RECORD_STEPS, help="default: both")
    parser.add_argument("--rate", type=int, default=1200, help="lookups a second; 0 for none")
    parser.add_argument("--edit-rate", type=float, default=8.3, help="single edits a second")
    parser.add_argument("--time-limit", type=int, default=360, help="seconds for each import")
    arguments, summary = parser.parse_args(), []
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.closing(RelayedCluster()) as cluster:

        def exit_at_once(*_: object) -> None:
            cluster.close()
            os._exit(1)

        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, exit_at_once)
        cluster.binary = str(arguments.binary.resolve())
        cluster.create_local("--import", arguments.table.resolve(), "--browser-tls")
        log_message(f"created {cluster.directory}")
        for path in map(cluster.get_config_path, cluster.publishers):
            path.write_text(path.read_text().replace("[node]\n", f'[node]\nlog_filter = "{LOG_FILTER}"\n'))
        cluster.start_and_wait(timeout_seconds=600)
        cluster.wait_for_relays()
        log_message("started the nodes")
        measurement = Measurement(cluster, arguments)
        try:
            for scenario in arguments.scenario or RECORD_STEPS:
                summary.append("\n  ".join(measurement.run_scenario(scenario)))
                log_message(summary[-1])
        finally:
            print("summary:", *summary, sep="\n", flush=True)


if __name__ == "__main__":
    main()
