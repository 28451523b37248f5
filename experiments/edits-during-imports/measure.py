#!/usr/bin/env python3
"""Measure the latency of single edits during bulk work, alternating between builds of the publisher.

    measure.py table.jsonl --build old=/path/tpir --build new=/path/tpir --scenario titles --scenario request

Single edits are sent open loop and timed from their scheduled start. Each changes the title of a record that no import
touches. All runs share one cluster, whose publishers restart with the build under test.
"""

import argparse
import concurrent.futures
import contextlib
import itertools
import json
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "reproductions"))
from fixture.cluster import Cluster
from fixture.edit_api import EditClient
from fixture.scenario import require_condition

EDITS_PER_SECOND = 8.3
SINGLE_EDIT_KEY_COUNT = 200
SCENARIOS = ["idle", "titles", "revert", "texts", "additions", "deletions", "values", "request"]

Record = dict[str, str]


class Workload:
    def __init__(self, cluster: Cluster, records: list[Record], max_record_count: int) -> None:
        self.cluster, self.random = cluster, random.Random(1)
        self.edited_records, self.records = records[:SINGLE_EDIT_KEY_COUNT], records[SINGLE_EDIT_KEY_COUNT:]
        self.record_count = min(len(records) // 5, max_record_count)
        self.run_numbers, self.client, self.import_id = itertools.count(), EditClient(cluster), ""

    def choose_title(self) -> str:
        first, second = (record["title"].split(": ") for record in self.random.sample(self.records, 2))
        return f"{first[0]}: {second[-1]}"

    def choose_retitled_records(self) -> list[Record]:
        records = self.random.sample(self.records, self.record_count)
        return [{**record, "title": self.choose_title()} for record in records]

    def apply_operations(self, operations: list[Record]) -> None:
        require_condition(self.client.apply_operations(operations, 120), "an edit was not acknowledged")

    def prepare_scenario(self, scenario: str, editor: str) -> Callable[[], object]:
        """`revert` undoes the preceding import, and `deletions` removes the records of `additions`."""
        self.apply_operations([{"op": "put", "key": "warm-up", "value": "1"}])
        run_number, options = next(self.run_numbers), []

        def run_editor(*arguments: object) -> None:
            command = [editor, *map(str, arguments), "--config", self.cluster.editor_config]
            result = subprocess.run(command, capture_output=True, text=True)
            require_condition(result.returncode == 0, result.stderr[-500:])

        if scenario == "idle":
            return lambda: time.sleep(5)
        if scenario == "revert":
            return lambda: run_editor("revert", self.import_id)
        if scenario == "request":
            operations = [{"op": "put", **record} for record in self.choose_retitled_records()]
            return lambda: self.apply_operations(operations)
        records = self.choose_retitled_records()
        if scenario == "texts":
            records = [{"key": record["key"], "value": self.random.choice(self.records)["value"]} for record in records]
        elif scenario == "additions":
            # Fewer than a fifth of the table, so that the import indexes them itself.
            records = [{**record, "key": f"new/{record['key']}"} for record in records[: len(records) * 9 // 10]]
        elif scenario == "deletions":
            records = [{"key": "new/last", "value": "1"}]
            options = ["--prefix", "new/", "--delete-missing", "--max-delete-percent", 100]
        elif scenario == "values":
            join_values = lambda: " ".join(record["value"] for record in self.random.sample(self.records, 24))
            records = [{"key": f"large/{index}", "value": join_values()} for index in range(len(records) // 10)]
            options = ["--max-value-bytes", 1 << 17, "--allow-wider-rows"]
        path, self.import_id = self.cluster.root_directory / "import.jsonl", f"import-{run_number}"
        path.write_text("".join(json.dumps(record) + "\n" for record in records))
        return lambda: run_editor("import", path, "--import-id", self.import_id, "--overwrite-corrections", *options)

    def measure_latencies(self, run_bulk_work: Callable[[], object]) -> tuple[float, list[float]]:
        """Returns the duration of `run_bulk_work` and the sorted latencies, in seconds."""

        def send_edit(scheduled_time: float, record: Record) -> float:
            self.apply_operations([{"op": "put", **record}])
            return time.monotonic() - scheduled_time

        with concurrent.futures.ThreadPoolExecutor(256) as pool:
            start_time, edits = time.monotonic(), []
            bulk_work = pool.submit(run_bulk_work)
            while not bulk_work.done():
                scheduled_time = start_time + len(edits) / EDITS_PER_SECOND
                time.sleep(max(0, scheduled_time - time.monotonic()))
                record = {**self.random.choice(self.edited_records), "title": self.choose_title()}
                edits.append(pool.submit(send_edit, scheduled_time, record))
            bulk_work.result()
            return time.monotonic() - start_time, sorted(edit.result() for edit in edits)


def read_leader_costs(cluster: Cluster, leader: str) -> tuple[float, float]:
    """Returns the CPU seconds of the process `leader`, and the megabytes of rows that its versions have changed."""
    fields = Path(f"/proc/{cluster.processes[leader].pid}/stat").read_text().rpartition(")")[2].split()
    changed_bytes = cluster.read_metric(leader, "tpir_publisher_changed_bytes_total") or 0
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), changed_bytes / 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("table", type=Path)
    parser.add_argument("--build", action="append", required=True, metavar="NAME=PUBLISHER[,EDITOR]")
    parser.add_argument("--scenario", action="append", required=True, choices=SCENARIOS)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--max-bulk-records", type=int, default=10_000)
    arguments = parser.parse_args()
    with arguments.table.open() as table_file:
        records = [json.loads(line) for line in itertools.islice(table_file, 100_000)]
    builds = [(name, paths.split(",")) for name, paths in (build.split("=") for build in arguments.build)]
    with contextlib.closing(Cluster()) as cluster:
        cluster.binary = builds[0][1][0]
        cluster.create_local("--import", arguments.table.resolve())
        cluster.start_nodes(*cluster.list_nodes())
        cluster.wait_until_ready(*cluster.list_nodes())
        workload = Workload(cluster, records, arguments.max_bulk_records)
        for name, paths in builds * arguments.repeats:
            cluster.stop_nodes(*cluster.publishers)
            cluster.start_nodes(*cluster.publishers, binary=paths[0])
            for scenario in arguments.scenario:
                run_bulk_work, leader = workload.prepare_scenario(scenario, paths[-1]), cluster.wait_for_leader()
                old_cpu_seconds, old_megabytes = read_leader_costs(cluster, leader)
                seconds, latencies = workload.measure_latencies(run_bulk_work)
                cpu_seconds, megabytes = read_leader_costs(cluster, leader)
                p50, p99 = (latencies[int(len(latencies) * quantile)] for quantile in (0.5, 0.99))
                print(
                    f"{name} {scenario}: {seconds:.1f} s, {len(latencies)} edits, p50 {p50:.2f} s, p99 {p99:.2f} s, "
                    f"leader {cpu_seconds - old_cpu_seconds:.0f} CPU s, {megabytes - old_megabytes:.0f} MB changed",
                    flush=True,
                )


if __name__ == "__main__":
    main()
