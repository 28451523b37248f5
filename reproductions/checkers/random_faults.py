"""Records lookups, searches, edits and history reads under random faults, and checks the record.

Usage: random_faults.py SEED DURATION_S [SHARD_COUNT [REPLICA_COUNT]] [--control | --crash-points]. Needs root and nftables.
At most two operators are faulty at a time, so every refused lookup is a violation. --control injects no fault.
With --crash-points, every publisher and mirror is instead killed at random fsync, rename and unlink calls, and refusals are
allowed. That needs only cc.
"""

import base64
import bisect
import collections
import contextlib
import itertools
import json
import random
import shutil
import signal
import sys
import threading
import time
import uuid
from typing import Any

from checker_support import Action, create_small_cluster, list_crashed_nodes, repeat_actions

from fixture.cluster import Cluster, get_operator_id, get_role, run_scenario
from fixture.disk_faults import get_fault_path, preload_library
from fixture.edit_api import EditClient
from fixture.network_faults import assign_group_ids, block_connections, enter_network_namespace
from fixture.scenario import IS_CONTROL, Verdict, get_time, wait_until

NUMBERS = [int(argument) for argument in sys.argv[1:] if argument.isdigit()]
SEED, DURATION_S, SHARD_COUNT, REPLICA_COUNT = NUMBERS + [1, 120, 1, 1][len(NUMBERS) :]
WORDS = [
    "".join(letters)
    for letters in itertools.product(
        ["bak", "dor", "fim", "gul", "hes"], ["lamo", "niru", "pote", "savi"], ["zk", "vrom"]
    )
]
HAS_CRASH_POINTS = "--crash-points" in sys.argv
CRASH_POINT_SOURCE = r"""
#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Kills the node in one of `period` calls, while the file $FAULT_FILE exists. */
static long crash_randomly(unsigned period, long result) {
    unsigned sample = 1;
    getrandom(&sample, sizeof sample, 0);
    if (sample % period == 0 && !access(getenv("FAULT_FILE"), F_OK)) kill(getpid(), SIGKILL);
    return result;
}
int fdatasync(int fd) { return crash_randomly(1500, syscall(SYS_fdatasync, fd)); }
int fsync(int fd) { return crash_randomly(60, syscall(SYS_fsync, fd)); }
int rename(const char *source, const char *target) { return crash_randomly(40, syscall(SYS_rename, source, target)); }
int unlinkat(int fd, const char *path, int flags) { return crash_randomly(40, syscall(SYS_unlinkat, fd, path, flags)); }
"""
Event = dict[str, Any]


def decode_value(record: Event | None) -> str | None:
    if not record:
        return None
    return record["value"] if "value" in record else base64.b64decode(record["value_base64"]).decode()


class Run:
    def __init__(self, cluster: Cluster, exit_stack: contextlib.ExitStack) -> None:
        self.cluster, self.exit_stack, self.stop_event = cluster, exit_stack, threading.Event()
        self.client = EditClient(cluster)
        self.events: dict[str, list[Event]] = collections.defaultdict(list)
        self.violations: list[str] = []
        self.blocked_links: set[tuple[str, str]] = set()
        self.link_lock, self.newest_version = threading.Lock(), 1

    def start_cluster(self) -> None:
        self.cluster.start_and_wait()
        self.edit_records(random.Random(SEED))

    def list_client_actions(self) -> list[Action]:
        return [
            *[self.edit_records] * 3,
            self.edit_in_bulk,
            self.start_relayout,
            self.search_titles,
            self.read_from_api,
            self.create_reader("first"),
            self.create_reader("second"),
        ]

    def submit_edit(self, operations: list[Event], generator: random.Random, token: str | None = None) -> None:
        headers = {"Idempotency-Key": uuid.uuid4().hex, "Authorization": f"Bearer {token or self.client.token}"}
        started_s = get_time()
        status, reply = self.client.call_leader("/v1/edits", {"operations": operations}, headers, 200)
        self.events["edit"].append(
            {"start": started_s, "end": get_time(), "status": status, "reply": reply, "operations": operations}
        )
        if status == 200:
            self.newest_version = max(self.newest_version, reply["version"])
            if generator.random() < 0.15 and (
                repeat := self.client.call_leader("/v1/edits", {"operations": operations}, headers, 200)
            ) != (200, reply):
                self.violations.append(f"E2: {reply} was repeated as {repeat}")
        elif status not in (410, 412):
            self.violations.append(f"edit at {started_s} got {status} {reply}")

    def edit_records(self, generator: random.Random) -> None:
        operations = []
        for key in generator.sample(WORDS, generator.choice([1, 1, 2, 3])):
            tag = str(generator.randrange(10**9))
            operation: Event = (
                {"op": "delete", "key": key}
                if generator.random() < 0.2
                else {
                    "op": "put",
                    "key": key,
                    "title": f"{key} {tag}",
                    "value": tag + generator.randbytes(generator.randrange(1900)).hex(),
                }
            )
            operations.append(
                operation
                | generator.choice(  # type: ignore[operator]
                    [
                        {},
                        {},
                        {},
                        {"if_absent": True},
                        {"if_present": True},
                        {"if_unedited_since": max(1, self.newest_version - generator.randrange(20))},
                    ]
                )
            )
        self.submit_edit(operations, generator)
        time.sleep(generator.random() * 0.4)

    def edit_in_bulk(self, generator: random.Random) -> None:
        is_deletion = generator.random() < 0.3
        self.submit_edit(
            [
                {"op": "delete", "key": f"bulk-{index}"}
                if is_deletion
                else {
                    "op": "put",
                    "key": f"bulk-{index}",
                    "value": generator.randbytes(generator.randrange(1, 2000)).hex(),
                }
                for index in generator.sample(range(4000), generator.choice([20, 100, 500]))
            ],
            generator,
        )
        self.stop_event.wait(generator.random() * 4)

    def start_relayout(self, generator: random.Random) -> None:
        self.stop_event.wait(generator.random() * (6 if HAS_CRASH_POINTS else 20))
        body = {"allow_missing_operators": HAS_CRASH_POINTS} | generator.choice(
            [{}, {}, {"row_bytes": generator.choice([0, 16384, 32768])}]
        )
        self.events["relayout"].append({"start": get_time(), "reply": self.client.call_leader("/v1/relayout", body)[0]})

    def create_reader(self, name: str) -> Action:
        config_file = self.cluster.write_client_config(name)

        def look_up_record(generator: random.Random) -> None:
            key, started_s = (
                generator.choice([generator.choice(WORDS), f"bulk-{generator.randrange(4000)}"]),
                get_time(),
            )
            reply = self.cluster.run_lookup(key, config_path=config_file)
            self.events["lookup"].append(
                {"client": name, "key": key, "start": started_s, "end": get_time(), "reply": reply}
            )
            time.sleep(0.1)

        return look_up_record

    def search_titles(self, generator: random.Random) -> None:
        key, started_s = generator.choice(WORDS), get_time()
        result = self.cluster.run_command("search", key, "--json", "--config", self.cluster.client_config, check=False)
        self.events["search"].append(
            {"key": key, "start": started_s, "end": get_time(), "reply": json.loads(result.stdout)}
        )
        time.sleep(0.3)

    def read_from_api(self, generator: random.Random) -> None:
        key, started_s, kind = generator.choice(WORDS), get_time(), generator.choice(["read", "history"])
        status, reply = self.client.send_request(
            generator.randrange(len(self.cluster.publishers)), f"/v1/{kind}", {"key": key}
        )
        if status == 200:
            self.events[kind].append({"key": key, "start": started_s, "end": get_time(), "reply": reply})
        time.sleep(0.1)

    def update_links(self, links: set[tuple[str, str]], is_blocked: bool) -> None:
        with self.link_lock:
            self.blocked_links = self.blocked_links | links if is_blocked else self.blocked_links - links
            block_connections(self.cluster, self.blocked_links)

    def inject_fault(self, node: str, generator: random.Random) -> None:
        kinds = ["kill", "kill", "terminate", "pause", "isolate", "cut_links", "kill_twice"]
        kind = generator.choice(kinds + (["replace_disk", "damage", "restore"] if get_role(node) != "scan" else []))
        duration_s, data_directory = generator.choice([0, 0.3, 2, 5, 12, 35]), self.cluster.get_data_directory(node)
        backup_directory = self.cluster.directory / node / "backup"
        self.events["fault"].append({"start": get_time(), "node": node, "kind": kind, "duration_s": duration_s})
        if kind == "pause":
            self.cluster.send_signal(node, signal.SIGSTOP)
            time.sleep(duration_s)
            self.cluster.send_signal(node, signal.SIGCONT)
        elif kind in ("isolate", "cut_links"):
            peers = [peer for peer in self.cluster.list_nodes() if peer != node]
            links = {
                link
                for peer in peers
                for link in ((node, peer), (peer, node))
                if kind == "isolate" or generator.random() < 0.5
            }
            self.update_links(links, True)
            time.sleep(duration_s + 2)
            self.update_links(links, False)
        elif kind == "damage":
            for path in list(data_directory.glob("table-*/*.segment"))[:1]:
                try:
                    with path.open("r+b") as segment_file:
                        segment_file.seek(generator.randrange(path.stat().st_size))
                        segment_file.write(b"damage")
                except FileNotFoundError:
                    pass
            time.sleep(11)
        else:
            self.cluster.stop_nodes(node, signal_number=signal.SIGTERM if kind == "terminate" else signal.SIGKILL)
            if kind == "replace_disk":
                self.cluster.replace_disk(node)
            elif kind == "restore" and backup_directory.exists():
                shutil.rmtree(data_directory)
                backup_directory.rename(data_directory)
            elif get_role(node) != "scan" and not backup_directory.exists():
                shutil.copytree(data_directory, backup_directory)
            time.sleep(duration_s)
            self.cluster.start_nodes(node)
            if kind == "kill_twice":
                time.sleep(generator.random())
                self.cluster.stop_nodes(node)
                self.cluster.start_nodes(node)
        self.wait_for_recovery(node, kind, generator)

    def wait_for_recovery(self, node: str, kind: str, generator: random.Random) -> None:
        nodes = self.cluster.list_nodes(get_operator_id(node)) if get_operator_id(node) else [node]
        if not wait_until(lambda: all(self.cluster.is_ready(member) for member in nodes), 60, 0.3):
            self.violations.append(f"{node} is not ready 60 s after {kind}, at {get_time()}")
            self.cluster.start_nodes(node)
        time.sleep(1 + generator.random() * 5)

    def inject_publisher_fault(self, generator: random.Random) -> None:
        publishers = self.cluster.publishers
        if generator.random() < 0.12:
            self.events["fault"].append({"start": get_time(), "kind": "kill_publishers"})
            self.cluster.stop_nodes(*publishers)
            self.cluster.start_nodes(*publishers)
            time.sleep(8)
            return
        leaders = [node for node in publishers if self.cluster.read_metric(node, "tpir_publisher_is_leader")]
        self.inject_fault(generator.choice(publishers + 2 * leaders), generator)
        time.sleep(3)

    def create_operator_fault(self, operators: tuple[int, ...]) -> Action:
        nodes = self.cluster.list_nodes(*operators) + [f"mirror-{operator}" for operator in operators]
        return lambda generator: self.inject_fault(generator.choice(nodes), generator)

    def restart_crashed_nodes(self, _: random.Random) -> None:
        for node in self.cluster.list_nodes():
            if not self.cluster.is_running(node):
                self.events["fault"].append({"start": get_time(), "node": node, "kind": "crash_point"})
                if self.cluster.processes[node].returncode == -signal.SIGKILL:
                    del self.cluster.processes[node]
                self.cluster.start_nodes(node)
        time.sleep(0.2)

    def check_record(self, initial_records: list[Event]) -> None:
        report = self.violations.append
        writes = collections.defaultdict(
            list, {record["key"]: [(1, record["value"], record["title"], record)] for record in initial_records}
        )
        edits = sorted((edit for edit in self.events["edit"] if edit["status"] == 200), key=lambda edit: edit["end"])
        for edit in edits:
            for operation in edit["operations"]:
                writes[operation["key"]].append(
                    (edit["reply"]["version"], operation.get("value"), operation.get("title"), operation)
                )
        end_times = [edit["end"] for edit in edits]
        max_versions = [1, *itertools.accumulate((edit["reply"]["version"] for edit in edits), max)]

        def get_acknowledged_version(time_s: float) -> int:
            return max_versions[bisect.bisect_left(end_times, time_s)]

        def list_states(key: str, version: int, field_index: int = 1) -> list[Any]:
            """The order of the requests within one version is unknown, so any of their writes may be the last."""
            newest = max((write[0] for write in writes[key] if write[0] <= version), default=None)
            return [write[field_index] for write in writes[key] if write[0] == newest] or [None]

        for edit in edits:
            version = edit["reply"]["version"]
            if version <= get_acknowledged_version(edit["start"]):
                report(f"E1: an edit that started at {edit['start']} has the old version {version}")
            for operation in edit["operations"]:
                key = operation["key"]
                states = list_states(key, version - 1) + [
                    write[1] for write in writes[key] if write[0] == version and write[3] is not operation
                ]
                if (
                    (operation.get("if_absent") and None not in states)
                    or (operation.get("if_present") and not any(states))
                    or any(operation.get("if_unedited_since", version) < write[0] < version for write in writes[key])
                ):
                    report(f"E6: a precondition on {key} did not hold in version {version}")
        floors: dict[str, int] = collections.defaultdict(int)
        for lookup in self.events["lookup"]:
            reply, key = lookup["reply"], lookup["key"]
            if reply["status"] == "refused":
                HAS_CRASH_POINTS or report(
                    f"B5: lookup of {lookup['client']} at {lookup['start']} to {lookup['end']}: {reply}"
                )
                continue
            value = decode_value(reply) if reply["status"] == "found" else None
            if value not in list_states(key, reply["version"]):
                report(f"B2: wrong value of {key} in version {reply['version']}")
            if reply["version"] < max(floors[lookup["client"]], get_acknowledged_version(lookup["start"] - 60)):
                report(f"B3, B4: lookup at {lookup['start']} has version {reply['version']}")
            floors[lookup["client"]] = reply["version"]
        for search in self.events["search"]:
            reply, key = search["reply"], search["key"]
            if reply["status"] == "refused":
                HAS_CRASH_POINTS or report(f"B5: search at {search['start']} to {search['end']}: {reply}")
                continue
            titles = {hit["key"]: hit["title"] for hit in reply["hits"]}
            min_version = reply.get("version") or get_acknowledged_version(search["start"] - 60)
            if min_version < get_acknowledged_version(search["start"] - 60):
                report(f"C9: search at {search['start']} has version {min_version}")
            for hit_key in {key, *titles} & set(WORDS):
                later_titles = (
                    [] if "version" in reply else [write[2] for write in writes[hit_key] if write[0] > min_version]
                )
                if titles.get(hit_key) not in list_states(hit_key, min_version, 2) + later_titles:
                    report(f"S2: search for {key} at {search['start']} lists {hit_key} as {titles.get(hit_key)}")
        for read in self.events["read"] + self.events["history"]:
            reply, key = read["reply"], read["key"]
            if reply["version"] < get_acknowledged_version(read["start"]):
                report(f"E4: read at {read['start']} has version {reply['version']}")
            if "edits" not in reply:
                if decode_value(reply["record"]) not in list_states(key, reply["version"]):
                    report(f"E4: wrong value of {key} in version {reply['version']}")
            elif reply["gaps"]:
                report(f"E18: history at {read['start']} has gaps {reply['gaps']}")
            else:
                min_version = max(2, reply["next_before_version"] or 0)
                expected = sorted(
                    (write[0] for write in writes[key] if min_version <= write[0] <= reply["version"]), reverse=True
                )
                if expected != [edit["version"] for edit in reply["edits"]]:
                    report(f"E18: history of {key} at {read['start']} differs")
                for edit in reply["edits"]:
                    if decode_value(edit["previous"]) not in list_states(key, edit["version"] - 1) + list_states(
                        key, edit["version"]
                    ):
                        report(f"E18: wrong previous record of {key} in version {edit['version']}")
        export_file = self.cluster.root_directory / "export.jsonl"
        self.cluster.run_as_editor("export", export_file, timeout_seconds=100)
        values = {
            record["key"]: decode_value(record) for record in map(json.loads, export_file.read_text().splitlines())
        }
        self.violations += [
            f"B9: the final {key} is wrong"
            for key in {*writes, *values}
            if values.get(key) not in list_states(key, 1 << 62)
        ]
        pauses = sorted(((round(end - start, 1), start) for start, end in zip(end_times, end_times[1:])), reverse=True)
        print("longest intervals without an acknowledgment:", pauses[:4])
        print(
            "slowest lookups:",
            sorted(((lookup["reply"]["elapsed_s"], lookup["start"]) for lookup in self.events["lookup"]), reverse=True)[
                :4
            ],
        )


def run_random_faults(cluster: Cluster, run_type: type[Run] = Run) -> Verdict:
    records = [{"key": word, "value": word, "title": f"{word} 0"} for word in WORDS]
    records += [{"key": f"key-{index}", "value": f"value {index}", "title": f"Guide {index}"} for index in range(500)]
    if not HAS_CRASH_POINTS:
        enter_network_namespace()
    create_small_cluster(cluster, records, "--shards", SHARD_COUNT, "--replicas", REPLICA_COUNT)
    if HAS_CRASH_POINTS:
        preload_library(cluster, cluster.list_nodes(), CRASH_POINT_SOURCE)
    else:
        assign_group_ids(cluster)
    with contextlib.ExitStack() as exit_stack:
        run = run_type(cluster, exit_stack)
        run.start_cluster()
        actions = run.list_client_actions()
        marker_paths = [get_fault_path(cluster, name) for name in cluster.list_nodes() if HAS_CRASH_POINTS]
        for path in marker_paths:
            path.touch()
        if HAS_CRASH_POINTS:
            actions.append(run.restart_crashed_nodes)
        elif not IS_CONTROL:
            actions += [
                run.inject_publisher_fault,
                run.create_operator_fault((1, 3, 5)),
                run.create_operator_fault((2, 4, 6, 7)),
            ]
        with repeat_actions(actions, SEED, run.stop_event, run.violations):
            time.sleep(DURATION_S)
            for path in marker_paths:
                path.unlink()
            time.sleep(2)
        run.check_record(records)
        run.violations += list_crashed_nodes(cluster)
    print(*map(json.dumps, run.events["fault"]), *run.violations[:25], sep="\n")
    event_counts = {kind: len(events) for kind, events in run.events.items()}
    return bool(run.violations), f"{len(run.violations)} violations in {event_counts}"


if __name__ == "__main__":
    run_scenario(run_random_faults, Cluster())
