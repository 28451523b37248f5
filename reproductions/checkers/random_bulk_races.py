"""Races large conditional requests with single edits under faults, and checks the replies, the history, the export and searches.

Usage: random_bulk_races.py SEED DURATION_SECONDS [--short-timeout] [--control]. --control injects no fault. Within 60 s of the last
edit, a search must find every current title, although an operator is then down. It needs cc and the Python bindings.
"""

import bisect
import collections
import itertools
import json
import random
import re
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from checker_support import Action, list_crashed_nodes, repeat_actions
from random_backlog_faults import FAULT_SOURCE

from fixture.cluster import run_scenario
from fixture.disk_faults import get_fault_path, preload_library
from fixture.edit_api import RETRYABLE_STATUSES, EditClient
from fixture.relays import RelayedCluster
from fixture.scenario import IS_CONTROL, Verdict, import_bindings, log_message, wait_until

SEED, DURATION_SECONDS = map(int, sys.argv[1:3])
FRESHNESS_SECONDS = 60
DISK_FAULT_CODES = {"fsync_error": 1, "full_disk": 2, "power_loss": 3}
WORD_GENERATOR = random.Random(0)
VOCABULARY = ["".join(WORD_GENERATOR.choices("abdegilmnoprstu", k=WORD_GENERATOR.randint(3, 12))) for _ in range(8000)]
WORDS = WORD_GENERATOR.choices(VOCABULARY, [1 / rank for rank in range(1, len(VOCABULARY) + 1)], k=200_000)
KEYS = [f"guide/{index}" for index in range(4000)]
CONTENDED_KEYS = KEYS[:40]
COUNTER = itertools.count(1)


def create_text(generator: random.Random, word_count: int) -> str:
    offset = generator.randrange(len(WORDS) - word_count)
    return " ".join(WORDS[offset : offset + word_count])


def create_title(generator: random.Random) -> str:
    suffix = "".join("bcdfghjklm"[int(digit)] for digit in f"{next(COUNTER):07}"[::-1])
    return f"{create_text(generator, 3)} q{suffix}"


class Run:
    def __init__(self, cluster: RelayedCluster) -> None:
        self.cluster, self.stop_event, generator = cluster, threading.Event(), random.Random(SEED)
        self.initial = {key: (create_title(generator), create_text(generator, 60)) for key in KEYS}
        self.requests: dict[str, dict[str, Any]] = {}
        self.searches: list[tuple[int, str, list[tuple[str, str]]]] = []
        self.titles = [title for title, _ in self.initial.values()][:200]
        self.counts: collections.Counter[str] = collections.Counter()
        self.violations: list[str] = []
        self.version = 1

    def start_cluster(self) -> None:
        cluster = self.cluster
        records = ({"key": key, "title": title, "value": value} for key, (title, value) in self.initial.items())
        cluster.create_local("--import", cluster.write_records(records), "--scan-threads", 1)
        if "--short-timeout" in sys.argv:
            for name in cluster.publishers:
                cluster.replace_setting(name, "timeout_ms", 800)
        preload_library(cluster, cluster.publishers + cluster.mirrors, FAULT_SOURCE)
        for name in cluster.list_nodes():
            cluster.environments[name]["TOKIO_WORKER_THREADS"] = "2"
        cluster.start_and_wait()
        self.client, self.early_client = EditClient(cluster), EditClient(cluster, 0.4)
        module = import_bindings(cluster.root_directory / "bindings")
        self.reader, self.refusal = module.Client.from_config_file(str(cluster.client_config)), module.RefusalError

    def create_operation(self, key: str, generator: random.Random, may_defer: bool) -> dict[str, Any]:
        kind = generator.random()
        if kind < 0.25:
            return {"op": "delete", "key": key}
        operation: dict[str, Any] = {
            "op": "put",
            "key": key,
            "value": create_text(generator, generator.randrange(5, 300)),
        }
        operation |= {"keep_title": True} if kind < 0.45 else {} if kind < 0.5 else {"title": create_title(generator)}
        if generator.random() < 0.3:
            operation["value_format"] = generator.choice(["html", "text", "none"])
        return operation | ({"defer_index": True} if may_defer else {})

    def send_operations(self, operations: list[dict[str, Any]], generator: random.Random) -> None:
        name = f"r{next(COUNTER)}"
        headers = {"Idempotency-Key": name} | ({"Import-Id": name} if generator.random() < 0.3 else {})
        request = {"body": {"operations": operations, "reason": name}, "headers": headers, "floor": self.version}
        self.requests[name], deadline = request, time.monotonic() + 150
        for attempt in itertools.count():
            client = self.early_client if attempt < 4 and generator.random() < 0.25 else self.client
            status, reply = client.send_request(self.client.leader_index, "/v1/edits", request["body"], headers)
            self.counts[f"status {status}"] += 1
            if status not in RETRYABLE_STATUSES or time.monotonic() > deadline:
                break
            if status in (-1, 503):
                self.client.leader_index = generator.randrange(3)
                time.sleep(0.1)
        request |= {"status": status, "reply": reply}
        if status == 200:
            self.version = max(self.version, reply["version"])
            self.titles += [operation["title"] for operation in operations[:20] if "title" in operation]

    def send_bulk(self, generator: random.Random) -> None:
        keys = generator.sample(CONTENDED_KEYS, 8) + generator.sample(KEYS[40:1500], generator.choice([10, 100, 700]))
        may_defer = generator.random() < 0.1
        operations = [self.create_operation(key, generator, may_defer) for key in keys]
        for operation in operations[: generator.choice([0, 1, 2])]:
            operation |= generator.choice(
                [{"if_unedited_since": self.version}, {"if_present": True}, {"if_absent": True}]
            )
        self.send_operations(operations, generator)
        time.sleep(generator.random())

    def send_single(self, generator: random.Random) -> None:
        operation = self.create_operation(
            generator.choice(generator.choice([CONTENDED_KEYS, KEYS[:1500]])), generator, False
        )
        operation |= {"if_unedited_since": max(1, self.version - 5)} if generator.random() < 0.3 else {}
        self.send_operations([operation], generator)
        time.sleep(0.15)

    def repeat_request(self, generator: random.Random) -> None:
        time.sleep(1)
        if requests := [request for request in list(self.requests.values()) if request.get("status") == 200]:
            request = generator.choice(requests)
            status, reply = self.client.call_leader("/v1/edits", request["body"], request["headers"])
            self.counts["repetitions"] += 1
            if status and reply != request["reply"]:
                self.violations.append(f"E2: {request['headers']} got {request['reply']}, and then {status} {reply}")

    def search_term(self, term: str) -> list[tuple[str, str]] | None:
        try:
            floor = self.reader.get("absent", self.version).version
            hits = [(hit.key, hit.title) for hit in self.reader.search(term).hits]
        except self.refusal:
            self.counts["refused searches"] += 1
            return None
        self.searches.append((floor, term, hits))
        return hits

    def search_title(self, generator: random.Random) -> None:
        words = generator.choice(self.titles[-600:]).split()
        self.search_term(generator.choice([" ".join(words), words[-1], " ".join(words[:2]), words[0], "pinned"]))
        time.sleep(0.1)

    def change_layout(self, generator: random.Random) -> None:
        self.stop_event.wait(generator.uniform(5, 15))
        self.client.call_leader("/v1/relayout", {}, timeout_seconds=5)
        pins = [{"key": key, "phrases": ["pinned"]} for key in generator.sample(CONTENDED_KEYS, 5)]
        self.client.call_leader("/v1/search-rules", {"pins": pins, "synonyms": []}, timeout_seconds=5)

    def inject_fault(self, generator: random.Random) -> None:
        cluster = self.cluster
        if self.stop_event.wait(generator.uniform(3, 9)) or not (leader := cluster.find_leader()):
            return
        kind = generator.choice(["kill", "terminate", "pause", "empty_disk", "power_loss", *DISK_FAULT_CODES])
        groups = [
            [leader],
            [leader],
            cluster.publishers,
            cluster.publishers + cluster.mirrors,
            [leader, *cluster.mirrors[:3]],
        ]
        names = generator.choice(groups) if kind in ("kill", *DISK_FAULT_CODES) else [leader]
        self.counts[kind] += 1
        if kind == "pause":
            cluster.send_signal(leader, signal.SIGSTOP)
            time.sleep(generator.uniform(0.5, 4))
            cluster.send_signal(leader, signal.SIGCONT)
            return
        if kind in DISK_FAULT_CODES:
            for name in names:
                get_fault_path(cluster, name).write_text(f"10 {DISK_FAULT_CODES[kind]}")
            wait_until(lambda: not any(map(cluster.is_running, names)), 5)
        cluster.stop_nodes(*names, signal_number=signal.SIGTERM if kind == "terminate" else signal.SIGKILL)
        for name in names:
            get_fault_path(cluster, name).unlink(missing_ok=True)
            if kind in DISK_FAULT_CODES:
                cluster.unexpected_exit_codes[name].clear()
            if kind == "empty_disk":
                cluster.replace_disk(name)
            cluster.start_nodes(name)
        if not wait_until(lambda: all(map(cluster.is_ready, names)), 60):
            logs = {name: cluster.read_log(name)[-700:] for name in names if not cluster.is_ready(name)}
            self.violations.append(f"not ready after {kind}: {logs}")

    def read_history(self) -> list[dict[str, Any]]:
        """Returns the edits, oldest first."""
        edits, body = [], {"editor": self.client.token.partition(".")[0]}
        while True:
            _, page = self.client.call_leader("/v1/activity", body)
            edits += page["edits"]
            self.violations += [f"E18: gap {gap}" for gap in page["gaps"] if gap["before_version"] > 2]
            if not page["next_cursor"]:
                return edits[::-1]
            body["cursor"] = page["next_cursor"]

    def check_current_titles(self, titles: dict[str, str], edit_versions: dict[str, int], deadline: float) -> None:
        """Searches for the last word of each edited record's title, which no other title has."""

        def is_exhaustive() -> bool:
            return bool(self.client.call_leader("/v1/table")[1].get("unindexed_record_count") == 0)

        wait_until(is_exhaustive, deadline - time.monotonic())

        def search_for_key(key: str) -> None:
            while (hits := self.search_term(titles[key].split()[-1])) is None and time.monotonic() < deadline + 600:
                time.sleep(0.1)
            if (key, titles[key]) not in (hits or []):
                self.violations.append(f"C9: a search for {titles[key]!r} misses {key}")

        edited_keys = [key for key in titles if edit_versions[key]]
        log_message(f"searching for {len(edited_keys)} current titles")
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(search_for_key, edited_keys))

    def check_record(self, deadline: float) -> None:
        """`deadline` is the monotonic time at which searches must find every record."""
        state: dict[str, tuple[str | None, str]] = dict(self.initial)
        edit_versions, applied_names = dict.fromkeys(KEYS, 0), set()
        titles: dict[str, list[tuple[int, str | None]]] = {
            key: [(0, title)] for key, (title, _) in self.initial.items()
        }
        for (name, version), edits in itertools.groupby(
            self.read_history(), lambda edit: (edit["reason"], edit["version"])
        ):
            request = self.requests[name]
            operations, is_unknown = request["body"]["operations"], request["status"] in RETRYABLE_STATUSES
            if (
                name in applied_names
                or not (is_unknown or request["reply"] == {"version": version})
                or version <= request["floor"]
            ):
                self.violations.append(f"E2: {name} is in version {version}, with the reply {request['reply']}")
            applied_names.add(name)
            if sorted(edit["key"] for edit in edits) != sorted(operation["key"] for operation in operations):
                self.violations.append(f"E1: the history has other keys for {name}")
            for operation in operations:
                key = operation["key"]
                if (
                    edit_versions[key] > operation.get("if_unedited_since", version)
                    or ("if_present" in operation and key not in state)
                    or ("if_absent" in operation and key in state)
                ):
                    self.violations.append(f"E1: {name} was applied against its precondition on {key}")
                old_title, _ = state.pop(key, (None, None))
                if operation["op"] == "put":
                    state[key] = (
                        old_title if "keep_title" in operation else operation.get("title"),
                        operation["value"],
                    )
                edit_versions[key] = version
                titles[key].append((version, state.get(key, [None])[0]))
        for name, request in self.requests.items():
            if request["status"] == 200 and name not in applied_names or request["status"] not in (200, 412):
                self.violations.append(
                    f"{name} with {request['status']} {request['reply']}: applied={name in applied_names}"
                )
        records = map(json.loads, self.cluster.run_as_editor("export").stdout.splitlines())
        exported = {record["key"]: (record.get("title"), record["value"]) for record in records}
        self.violations += [f"B3: the export differs in {key}" for key in KEYS if exported.get(key) != state.get(key)]
        self.check_current_titles({key: title for key, (title, _) in state.items() if title}, edit_versions, deadline)
        generator = random.Random(SEED)
        for key in CONTENDED_KEYS + generator.sample(KEYS[:1500], 60):
            for title in {title for _, title in titles[key][:1] + titles[key][-2:] if title}:
                self.search_term(title)
        for floor, term, hits in self.searches:
            for key, title in hits:
                start = bisect.bisect_right(titles[key], floor, key=lambda entry: entry[0]) - 1
                self.counts["hits"] += 1
                if title not in (other for _, other in titles[key][start:]):
                    self.violations.append(f"S2: {term!r} lists {key} as {title!r} at {floor}: {titles[key]}")


def check_races(cluster: RelayedCluster) -> Verdict:
    run = Run(cluster)
    run.start_cluster()
    actions: list[Action] = [
        run.send_bulk,
        run.send_bulk,
        run.send_single,
        run.send_single,
        run.repeat_request,
        run.search_title,
    ]
    actions += [run.change_layout, *([] if IS_CONTROL else [run.inject_fault])]
    with repeat_actions(actions, SEED, run.stop_event, run.violations):
        time.sleep(DURATION_SECONDS)
    run.violations += list_crashed_nodes(cluster)
    # No relayout can index the last request.
    cluster.stop_nodes(*cluster.list_nodes(7))
    generator = random.Random(SEED)
    run.send_operations([run.create_operation(key, generator, True) for key in KEYS[:500]], generator)
    run.check_record(time.monotonic() + FRESHNESS_SECONDS)
    logs = "".join(map(cluster.read_log, cluster.publishers))
    log_message(collections.Counter(re.sub(r"\d+", "N", line) for line in re.findall(r"not accepting edits.*", logs)))
    for violation in run.violations[:10]:
        log_message(violation[:900])
    bulk_count = sum(len(request["body"]["operations"]) > 1 for request in run.requests.values())
    summary = f"{len(run.requests)} requests ({bulk_count} bulk), {len(run.searches)} searches, {logs.count('Completed {')} relayouts"
    return bool(run.violations), f"{len(run.violations)} violations in {summary}, {dict(run.counts)}"


run_scenario(check_races, RelayedCluster())
