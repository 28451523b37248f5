"""Records edits and long-lived readers' lookups while the table's geometry, layout and keys change, and checks the record.

Usage: random_geometries.py SEED DURATION_S SHARD_COUNT [--lie NAME] [--faults] [--rotations]. Needs the Python wheel.
With --lie, operators 6 and 7 lie to the readers, so every lookup needs the other five. --faults kills and pauses the publishers and the
nodes of operators 6 and 7. Without --faults and --rotations, a reload of a matrix or a change of leader is a violation too.
"""

import argparse
import base64
import bisect
import collections
import itertools
import json
import random
import shutil
import signal
import subprocess
import threading
import time
import uuid
from typing import Any

from checker_support import Action, create_small_cluster, list_crashed_nodes, repeat_actions

from fixture.cluster import Cluster, get_operator_id, get_role, run_scenario
from fixture.edit_api import EditClient
from fixture.network_faults import start_liars
from fixture.scenario import Verdict, get_time, import_bindings, wait_until

PARSER = argparse.ArgumentParser()
for name in ("seed", "duration_s", "shard_count"):
    PARSER.add_argument(name, type=int)
PARSER.add_argument("--lie")
for name in ("--faults", "--rotations"):
    PARSER.add_argument(name, action="store_true")
OPTIONS = PARSER.parse_args()
MAX_VALUE_BYTES = 1 << 17
WORDS = ["".join(parts) for parts in itertools.product("bdfgklmnprst", "aeiou", ["lam", "nir", "pot", "sav"], "aeiou")]


def create_value(generator: random.Random, kind: str, byte_count: int) -> bytes:
    if kind == "random":
        return generator.randbytes(byte_count)
    if kind == "constant":
        return (generator.randbytes(4) + bytes(byte_count))[:byte_count]
    return " ".join(generator.choices(WORDS, k=byte_count // 6 + 1)).encode()[:byte_count]


class Run:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.stop_event = cluster, threading.Event()
        self.client = EditClient(cluster)
        self.violations: list[str] = []
        self.counts: collections.Counter[str] = collections.Counter()
        self.writes: dict[str, list[tuple[int, int | None]]] = collections.defaultdict(list)
        self.acknowledgments: list[tuple[float, int]] = [(-100, 1)]
        self.lookups: list[tuple[str, float, int, int | None]] = []
        self.recent_keys = collections.deque(["absent"], 300)
        self.publisher_lock = threading.Lock()

    def submit_request(self, path: str, body: dict[str, Any]) -> int | None:
        status, reply = self.client.call_leader(path, body, {"Idempotency-Key": uuid.uuid4().hex}, 120)
        self.counts[f"{path} {status}"] += 1
        if status not in (200, 409, 413, 507):
            self.violations.append(f"R4: {path} at {get_time()} got {status} {reply}")
        if status == 200:
            self.acknowledgments.append((get_time(), reply["version"]))
        return reply["version"] if status == 200 else None

    def submit_edits(self, values: dict[str, bytes | None], generator: random.Random, title_word_count: int) -> bool:
        operations: list[dict[str, Any]] = []
        for key, value in values.items():
            operation: dict[str, Any] = {"op": "delete", "key": key}
            if value is not None:
                operation |= {"op": "put", "value_base64": base64.b64encode(value).decode(), "allow_wider_rows": True}
                if title_word_count:
                    operation["title"] = " ".join(generator.choices(WORDS, k=title_word_count))
                    operation["defer_index"] = generator.random() < 0.3
            operations.append(operation)
        version = self.submit_request("/v1/edits", {"operations": operations})
        for key, value in values.items() if version else ():
            self.writes[key].append((version or 0, None if value is None else hash(value)))
        self.recent_keys.extend(list(values)[:30])
        return version is not None

    def create_editor(self, prefix: str, batch_sizes: list[int], interval_s: float) -> Action:
        """Each editor has its own keys, so the order of the writes to one key is known."""
        sizes: dict[str, int] = {}

        def edit_records(generator: random.Random) -> None:
            count, byte_count = generator.choice(batch_sizes), generator.choice([0, 3, 60, 900, 4096, 4096, 12000])
            if generator.random() < 0.02:
                byte_count = generator.randrange(MAX_VALUE_BYTES + 1)
            count, kind = min(count, 2_000_000 // (byte_count + 1)), generator.choice(["random", "constant", "text"])
            values: dict[str, bytes | None]
            if sizes and (generator.random() < 0.15 or sum(sizes.values()) > 8_000_000):
                values = dict.fromkeys(list(sizes)[: generator.choice([count, 10_000])])
            else:
                keys = [f"{prefix}{generator.randrange(6 * max(batch_sizes))}" for _ in range(count)]
                values = {
                    key: create_value(generator, kind, generator.choice([byte_count, generator.randint(0, byte_count)]))
                    for key in keys
                }
            if self.submit_edits(values, generator, generator.choice([0, 0, 1, 4, 30 if count < 100 else 2])):
                for key, value in values.items():
                    sizes.pop(key, None)
                    sizes.update({} if value is None else {key: len(value) + 50})
            self.stop_event.wait(generator.random() * interval_s)

        return edit_records

    def change_layout(self, generator: random.Random) -> None:
        self.stop_event.wait(generator.random() * 8)
        if generator.random() < 0.3:
            body = {"record_count": generator.choice([0, 1, 9000]), "total_bytes": generator.choice([0, 1, 5_000_000])}
            self.submit_request("/v1/reserve", body | {"allow_wider_rows": True})
            return
        options = generator.choice([[], ["--row-bytes", str(generator.choice([0, 0, 0, 64, 6200, 20000, 50000]))]])
        options += ["--allow-missing-operators"] if OPTIONS.faults else []
        result = self.run_command("table", "relayout", "--config", self.cluster.editor_config, *options)
        reason = "".join(filter(str.isascii, result.stderr.strip().rpartition("\n")[2])) if result.returncode else ""
        self.counts[f"relayout {result.returncode} {reason.translate(dict.fromkeys(range(48, 58)))[:150]}"] += 1

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return self.cluster.run_command(*arguments, check=False, timeout_seconds=400)

    def create_reader(self, client: Any, refusal_type: type[Exception]) -> Action:
        floor = 0

        def look_up_record(generator: random.Random) -> None:
            nonlocal floor
            key, started_s = generator.choice(list(self.recent_keys)), get_time()
            try:
                if generator.random() < 0.15:
                    client.search(generator.choice(WORDS))
                    self.counts["search"] += 1
                    return
                result = client.get(key)
            except refusal_type as refusal:
                if "decod" in str(refusal).lower():
                    self.counts["decoding_timed_out"] += 1
                else:
                    self.violations.append(f"B5: {started_s} to {get_time()}: {refusal}")
                return
            if result.version < floor:
                self.violations.append(f"B4: version {result.version} after {floor}")
            floor = result.version
            self.lookups.append((key, started_s, floor, None if result.value is None else hash(result.value)))
            self.counts["lookups over 5 s"] += get_time() - started_s > 5
            time.sleep(0.05)

        return look_up_record

    def inject_fault(self, nodes: list[str], generator: random.Random) -> None:
        node, kind = generator.choice(nodes), generator.choice(["kill", "terminate", "pause", "replace_disk"])
        duration_s = generator.choice([0, 1, 3, 8, 20])
        self.counts[f"fault {get_role(node)} {kind}"] += 1
        if kind == "pause":
            self.cluster.send_signal(node, signal.SIGSTOP)
            time.sleep(duration_s)
            self.cluster.send_signal(node, signal.SIGCONT)
        else:
            self.cluster.stop_nodes(node, signal_number=signal.SIGTERM if kind == "terminate" else signal.SIGKILL)
            if kind == "replace_disk" and get_role(node) != "scan":
                self.cluster.replace_disk(node)
            time.sleep(duration_s)
            self.cluster.start_nodes(node)
        if not wait_until(lambda: self.cluster.is_ready(node), 90, 0.3):
            self.violations.append(f"{node} is not ready 90 s after {kind}, at {get_time()}")

    def inject_publisher_fault(self, generator: random.Random) -> None:
        with self.publisher_lock:
            self.inject_fault(self.cluster.publishers, generator)
        self.stop_event.wait(2 + generator.random() * 10)

    def rotate_keys(self, generator: random.Random) -> None:
        key_directory = self.cluster.directory / "keys/owner"

        def run_owner_command(command: str) -> None:
            if not wait_until(
                lambda: not self.run_command("owner", command, "--keys", key_directory).returncode, 90, 1
            ):
                self.violations.append(f"O12: {command} failed until {get_time()}")

        self.stop_event.wait(generator.random() * 10)
        run_owner_command("rotate-signing-key")
        run_owner_command("publish")
        with self.publisher_lock:
            for node in generator.sample(self.cluster.publishers, len(self.cluster.publishers)):
                self.cluster.stop_nodes(node, signal_number=signal.SIGTERM)
                shutil.copy(key_directory / "signing.key", self.cluster.directory / node)
                self.cluster.start_and_wait(node, timeout_seconds=90)
        self.submit_edits({"rotated": generator.randbytes(8)}, generator, 0)
        run_owner_command("retire-signing-keys")
        run_owner_command("publish")
        self.counts["rotation"] += 1

    def check_record(self) -> None:
        def get_state(key: str, version: int) -> int | None:
            return next((state for written, state in reversed(self.writes[key]) if written <= version), None)

        times, versions = zip(*sorted(self.acknowledgments), strict=True)
        max_versions = list(itertools.accumulate(versions, max))
        print(
            "longest intervals between edits:",
            sorted((round(b - a, 1), a) for a, b in itertools.pairwise(times[1:]))[-3:],
        )
        for key, started_s, version, state in self.lookups:
            if state != get_state(key, version):
                self.violations.append(f"B2: wrong value of {key} in version {version}")
            if version < max_versions[bisect.bisect_left(times, started_s - 60) - 1]:
                self.violations.append(f"B3: the lookup at {started_s} has version {version}")
        export_file = self.cluster.root_directory / "export.jsonl"
        self.run_command("export", export_file, "--config", self.cluster.editor_config).check_returncode()
        states = {
            row["key"]: hash(row["value"].encode() if "value" in row else base64.b64decode(row["value_base64"]))
            for row in map(json.loads, export_file.read_bytes().split(b"\n")[:-1])
        }
        keys = {*states, *self.writes} - {"initial"}
        self.violations += [
            f"B9: the final {key} is wrong" for key in keys if states.get(key) != get_state(key, 1 << 62)
        ]

    def check_nodes(self) -> None:
        is_undisturbed = not (OPTIONS.faults or OPTIONS.rotations)
        self.violations += list_crashed_nodes(self.cluster)
        for node in self.cluster.list_nodes():
            is_unfaulted = get_operator_id(node) in range(1, 6)
            if (
                is_unfaulted
                and get_role(node) == "scan"
                and (self.cluster.read_metric(node, "tpir_scan_matrix_loads_total") or 0) > 1
            ):
                self.violations.append(f"{node} has reloaded its matrix")
            if is_undisturbed and "not accepting edits" in self.cluster.read_log(node):
                self.violations.append(f"{node} has ended a session")


def run_random_geometries(cluster: Cluster) -> Verdict:
    options = ("--max-value-bytes", MAX_VALUE_BYTES, "--shards", OPTIONS.shard_count)
    create_small_cluster(cluster, [{"key": "initial", "value": "value"}], *options)
    cluster.start_and_wait()
    run, bindings = Run(cluster), import_bindings(cluster.root_directory / "wheel")
    if OPTIONS.lie:
        start_liars(cluster, (6, 7), OPTIONS.lie)
        cluster.client_config = cluster.directory / "client-with-liars.toml"
    config_path = cluster.write_client_config("reader", has_floor=False)
    clients = [bindings.Client.from_config_file(str(config_path)) for _ in range(2)]
    actions = [
        run.create_editor("bulk-", [17, 200, 2000], 3),
        run.create_editor("small-", [1, 1, 16], 0.3),
        run.create_editor("hot-", [1], 0.3),
        run.change_layout,
        *(run.create_reader(client, bindings.RefusalError) for client in clients + clients[:1]),
        *([run.rotate_keys] if OPTIONS.rotations else []),
    ]
    if OPTIONS.faults:
        actions.append(run.inject_publisher_fault)
        actions.append(lambda generator: run.inject_fault(cluster.list_nodes(6), generator))
        actions.append(lambda generator: run.inject_fault(cluster.list_nodes(7), generator))
    with repeat_actions(actions, OPTIONS.seed, run.stop_event, run.violations):
        time.sleep(OPTIONS.duration_s)
    run.check_record()
    run.check_nodes()
    print(*run.violations[:25], *sorted(run.counts.items()), sep="\n")
    return bool(run.violations), f"{len(run.violations)} violations in {len(run.lookups)} lookups"


run_scenario(run_random_geometries, Cluster())
