"""The readers and editors. Each appends what it sent and received to the record."""

import base64
import itertools
import json
import os
import random
import subprocess
import threading
import time
import uuid
from concurrent.futures import Future
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from fixture.cluster import Cluster
from fixture.edit_api import EditClient
from fixture.scenario import require_condition, start_thread

from table import EDITED_KEY_COUNT, KEYS, MARKER_WORDS, RECORD_COUNT, TERMS, generate_text, get_edited_key

Event = dict[str, Any]
EDIT_TIMEOUT_SECONDS = 240


class Recorder:
    def __init__(self, path: Path) -> None:
        self.file, self.lock = path.open("w", buffering=1), threading.Lock()
        self.stop_event = threading.Event()
        self.edits: list[Event] = []

    def write_event(self, kind: str, **fields: Any) -> None:
        with self.lock:
            self.file.write(json.dumps({"kind": kind, **fields}) + "\n")


@dataclass
class ReaderSpec:
    name: str
    # cli, previous (the previous release's command line), node, chromium or firefox.
    program: str
    # relay, direct, or relay-only (`direct_fallback = false`).
    path: str
    pause_seconds: float
    # Readers with the same floor name share a floor file. None stands for a new reader in each process.
    floor: str | None = None
    # A tapped reader has one thread, so that each request belongs to one operation.
    is_tapped: bool = False
    thread_count: int = 1
    # The process is killed and started again after this many operations.
    restart_interval: int = 0


class Reader:
    def __init__(self, spec: ReaderSpec, group_id: int, command: list[str], recorder: Recorder) -> None:
        self.spec, self.group_id, self.command, self.recorder = spec, group_id, command, recorder
        self.process: subprocess.Popen[str] | None = None
        self.futures: dict[int, Future[Event]] = {}
        self.request_ids, self.lock = itertools.count(), threading.Lock()

    def start_process(self) -> None:
        if self.spec.program in ("cli", "previous"):
            return
        self.process = process = subprocess.Popen(
            self.command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1, group=self.group_id
        )
        output = require_condition(process.stdout, "no pipe")
        require_condition(output.readline(), f"{self.spec.name} did not start")

        def read_results() -> None:
            for result in map(json.loads, output):
                self.futures.pop(result.pop("id")).set_result(result)

        start_thread(read_results)

    def stop_process(self) -> None:
        if self.process and self.process.stdin:
            self.process.stdin.close()
            self.process.wait(60)

    def call_process(self, request: Event) -> Event:
        assert self.process and self.process.stdin
        with self.lock:
            request_id = next(self.request_ids)
            future = self.futures[request_id] = Future()
            self.process.stdin.write(json.dumps(request | {"id": request_id}) + "\n")
        return future.result(150)

    def call_command_line(self, request: Event) -> Event:
        binary, *options = self.command
        options += ["--min-version", str(request["min_version"])] if request["min_version"] else []
        started_at = time.monotonic()
        result = subprocess.run(
            [binary, request["operation"], request["argument"], "--json", *options],
            capture_output=True,
            text=True,
            group=self.group_id,
            env=os.environ | {"TOKIO_WORKER_THREADS": "2"},
        )
        times = {"started_at": started_at, "ended_at": time.monotonic(), "exit_code": result.returncode}
        if not result.stdout.startswith("{"):
            return times | {"status": "refused", "code": "exception", "reason": result.stderr}
        reply = json.loads(result.stdout)
        if "hits" in reply:
            reply |= {"status": "found", "hits": [[hit["key"], hit["title"]] for hit in reply["hits"]]}
        if reply.get("value_base64") is not None:
            reply["value"] = base64.b64decode(reply.pop("value_base64")).decode("latin1")
        return times | reply | {"stderr": result.stderr}

    def draw_request(self, generator: random.Random) -> Event:
        """The operation and the class are independent of the time and the faults, so they can be compared."""
        is_page = self.spec.program in ("chromium", "firefox")
        operation = generator.choices(["get", "search", "link"], [6, 3, 2 * is_page])[0]
        if operation == "search":
            classes = TERMS | {"marker": generator.choice(MARKER_WORDS)}
        else:
            edited_key = get_edited_key(
                generator.randrange(len(MARKER_WORDS) + 1), generator.randrange(EDITED_KEY_COUNT)
            )
            classes = KEYS | {"edited": edited_key, "uniform": f"guide/{generator.randrange(RECORD_COUNT)}"}
        name = generator.choice(list(classes))
        if not self.spec.is_tapped and generator.random() < 0.7:
            name = "marker" if operation == "search" else "edited"
        sets_min_version = operation == "get" and not is_page and not self.spec.is_tapped and generator.random() < 0.1
        min_version = self.recorder.edits[-1]["version"] if sets_min_version and self.recorder.edits else None
        return {"operation": operation, "class": name, "argument": classes[name], "min_version": min_version}

    def run_operation(self, request: Event) -> None:
        result = self.call_process(request) if self.process else self.call_command_line(request)
        self.recorder.write_event("read", client=self.spec.name, **request, **result)

    def run_operations(self, seed: str) -> None:
        generator = random.Random(seed)
        for index in itertools.count(1):
            self.run_operation(self.draw_request(generator))
            if self.recorder.stop_event.wait(self.spec.pause_seconds * generator.uniform(0.7, 1.3)):
                return
            if self.process and self.spec.restart_interval and index % self.spec.restart_interval == 0:
                self.process.kill()
                self.process.wait()
                self.start_process()


def run_api_editor(cluster: Cluster, recorder: Recorder, editor_index: int, seed: str) -> None:
    """Owns its keys and repeats each request until it is acknowledged, so the record determines every version."""
    client, generator, word = EditClient(cluster, 8), random.Random(seed), MARKER_WORDS[editor_index]
    own_edits: list[Event] = []
    marker_index = 0
    while not recorder.stop_event.wait(generator.uniform(0.1, 0.6)):
        if own_edits and generator.random() < 0.1:
            edit = generator.choice(own_edits)
            status, reply = send_edit(client, edit["operations"], edit["idempotency_key"])
            recorder.write_event("repeat", expected_version=edit["version"], status=status, reply=reply)
            continue
        operations: list[Event] = []
        for key in (get_edited_key(editor_index, index) for index in generator.sample(range(EDITED_KEY_COUNT), 3)):
            put = {"op": "put", "key": key, "value": generate_text(generator, generator.choice([20, 300, 3000]))}
            operations.append(put if generator.random() < 0.8 else {"op": "delete", "key": key})
        if generator.random() < 0.4:
            operations.append({"op": "delete", "key": f"marker/{word}/{marker_index}", "if_present": True})
            marker_index += 1
            key, title = f"marker/{word}/{marker_index}", f"{word} r{marker_index}"
            operations.append({"op": "put", "key": key, "title": title, "value": "v", "if_absent": True})
        edit = {"operations": operations, "idempotency_key": uuid.uuid4().hex, "started_at": time.monotonic()}
        status, reply = send_edit(client, operations, edit["idempotency_key"])
        require_condition(status == 200, f"an edit got status {status}: {reply}")
        edit |= {"ended_at": time.monotonic(), "version": reply["version"], "is_version_exact": True}
        own_edits.append(edit)
        recorder.edits.append(edit)
        recorder.write_event("edit", **edit)


def send_edit(client: EditClient, operations: list[Event], idempotency_key: str) -> tuple[int, Event]:
    headers = {"Idempotency-Key": idempotency_key}
    return client.call_leader("/v1/edits", {"operations": operations}, headers, EDIT_TIMEOUT_SECONDS)


def run_command_line_editor(cluster: Cluster, recorder: Recorder, binaries: list[str], seed: str) -> None:
    """A failed command may have applied its edit, so after a repetition the edit's first version is unknown."""
    generator = random.Random(seed)
    while not recorder.stop_event.wait(generator.uniform(0.5, 1.5)):
        key = get_edited_key(len(MARKER_WORDS), generator.randrange(EDITED_KEY_COUNT))
        value, binary, started_at = generate_text(generator, 100), generator.choice(binaries), time.monotonic()
        command = [binary, "put", key, "--value", value, "--json", "--config", str(cluster.editor_config)]
        failure_count = 0
        while (result := subprocess.run(command, capture_output=True, text=True)).returncode:
            failure_count += 1
            can_repeat = result.returncode == 3 and time.monotonic() < started_at + EDIT_TIMEOUT_SECONDS
            require_condition(can_repeat, f"`put` exited with {result.returncode}: {result.stderr}")
            time.sleep(0.5)
        recorder.write_event(
            "edit",
            operations=[{"op": "put", "key": key, "value": value}],
            started_at=started_at,
            ended_at=time.monotonic(),
            version=json.loads(result.stdout)["version"],
            is_version_exact=failure_count == 0,
        )
