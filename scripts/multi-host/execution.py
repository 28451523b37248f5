"""One host's part in a scenario. Hosts share nothing but the start time, so each follows the same fixed schedule."""

import dataclasses
import gzip
import itertools
import json
import math
import signal
import threading
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from histograms import reduce_history, summarize_phases
from host import Host, is_node_ready
from processes import sleep_until, wait_until
from results import RunParameters
from sampling import read_counters, sample_host
from scenarios import FAILING_OPERATOR_IDS, SCENARIOS, Action
from toml_files import write_toml
from topology import CONTROL_PORT, StepError

EDITS_PER_HOUR, STALL_SHARE = 30_000, 0.02
READY_TIMEOUT_SECONDS = 120
VIOLATION_FIELDS = ("wrong", "stale", "lost", "backward", "applied_twice")


class Execution:
    def __init__(self, host: Host, parameters: RunParameters) -> None:
        self.host, self.parameters = host, parameters
        self.scenario, self.timeline = SCENARIOS[parameters.scenario], parameters.timeline
        # Entries are appended as they occur, so that they survive a power loss.
        self.journal_path = host.output_directory / f"{parameters.name}.jsonl"
        self.journal_lock = threading.Lock()

    def record_entry(self, kind: str, content: Any) -> None:
        with self.journal_lock, self.journal_path.open("a") as journal:
            journal.write(json.dumps({kind: content}) + "\n")

    def get_second(self) -> float:
        return round(time.time() - self.parameters.start_at, 2)

    def run_scenario(self) -> None:
        host, topology = self.host, self.host.topology
        header = {"parameters": dataclasses.asdict(self.parameters), "size": dataclasses.asdict(topology.size)}
        self.record_entry("host", {**header, "index": host.index, **host.describe_hardware()})
        tasks: list[Callable[[], None]] = [self.record_samples]
        actions = self.scenario.plan_actions(topology, self.timeline)
        for node in host.nodes:
            tasks.append(lambda node=node: self.apply_actions([a for a in actions if a.node == node]))  # type: ignore[misc]
        if host.role == "generator":
            tasks.append(self.generate_load)
        if host.role == "relay" and self.scenario.is_control:
            tasks.append(self.serve_control)
        if host.is_editor and self.scenario.import_name:
            tasks.append(self.import_records)
        with ThreadPoolExecutor(len(tasks)) as executor:
            for future in [executor.submit(task) for task in tasks]:
                if error := future.exception():
                    self.record_entry("error", str(error) if isinstance(error, StepError) else repr(error))
        for node in host.nodes:
            if not host.processes.find_process(node.name):
                self.record_entry("error", f"{node.name} has exited: {host.processes.read_log_tail(node.name, 500)}")
        self.record_entry("end", self.get_second())

    def record_samples(self) -> None:
        initial_counters = read_counters(self.host)
        checks_network = self.host.role == "fault-target" and self.scenario.host_fault == "partition"
        for sample in sample_host(self.host, self.parameters.start_at, self.timeline.end, checks_network):
            self.record_entry("sample", sample)
        self.record_entry("counters", read_counters(self.host) - initial_counters)

    def apply_actions(self, actions: list[Action]) -> None:
        processes = self.host.processes
        for action in sorted(actions, key=lambda action: action.second):
            sleep_until(self.parameters.start_at + action.second)
            node, started_second = action.node, self.get_second()
            if action.kind in ("pause", "resume"):
                processes.send_signal(node.name, signal.SIGSTOP if action.kind == "pause" else signal.SIGCONT)
            elif action.kind in ("kill", "terminate"):
                processes.stop_process(node.name, signal.SIGKILL if action.kind == "kill" else signal.SIGTERM)
            else:
                self.host.start_node(node)
                if not wait_until(lambda node=node: is_node_ready(node), READY_TIMEOUT_SECONDS):  # type: ignore[misc]
                    raise StepError(f"{node.name} is not ready {READY_TIMEOUT_SECONDS} s after its start")
            times = {"start": started_second, "end": self.get_second()}
            self.record_entry("action", {"kind": action.kind, "name": node.name, "role": node.role, **times})

    def run_process(self, name: str, role: str, arguments: list[object]) -> tuple[int, str]:
        """Runs tpir until it exits, and returns its exit code and its last line of output."""
        log_path = self.host.processes.get_log_path(name)
        log_path.unlink(missing_ok=True)
        exit_code = self.host.processes.start_process(name, role, [self.host.bundle.binary, *arguments]).wait()
        lines = log_path.read_text(errors="replace").splitlines() or [""]
        return exit_code, lines[-1]

    def serve_control(self) -> None:
        config = self.host.get_config_path(self.host.nodes[0])
        arguments = ["bench-control", "--role", "relay", "--config", config, "--port", CONTROL_PORT]
        self.host.processes.start_process("control", "control", [self.host.bundle.binary, *arguments])
        sleep_until(self.parameters.start_at + self.timeline.end + 2)
        self.host.processes.stop_process("control")

    def import_records(self) -> None:
        name, options = str(self.scenario.import_name), ["--config", self.host.bundle.editor_config, "--json"]
        commands: dict[str, list[object]] = {"import": ["import", self.host.get_import_path(name), *options]}
        if name == "growth":
            commands["relayout"] = ["table", "relayout", *options]
        sleep_until(self.parameters.start_at + self.timeline.event_start)
        for kind, arguments in commands.items():
            started_second = self.get_second()
            exit_code, line = self.run_process(kind, "editor", arguments)
            if exit_code:
                raise StepError(f"the {kind} exited with {exit_code}: {line}")
            if kind == "import" and json.loads(line)["added"] + json.loads(line)["changed"] == 0:
                raise StepError("the import changed nothing; run the step `write-imports` with another --seed")
            times = {"start": started_second, "end": self.get_second()}
            self.record_entry("action", {"kind": kind, "name": name, "role": "editor", **times})

    def generate_load(self) -> None:
        """Each generator edits only records that it has inserted, so it can check all of its answers by itself."""
        history_path = self.host.data_directory / f"{self.parameters.name}.history.jsonl"
        arguments = ["bench", *self.list_load_options(), "--history", history_path, "--json"]
        exit_code, line = self.run_process("bench", "generator", arguments)
        # Exit code 1 is a violation, which the report describes.
        if exit_code not in (0, 1):
            raise StepError(f"the generator exited with {exit_code}: {line}")
        report = json.loads(line)
        violation_count = sum(report[name] for name in VIOLATION_FIELDS)
        fields = {name: report[name] for name in ("checked", "unchecked", "examples", "refusal_reasons")}
        tallies = {second: tally.to_json() for second, tally in reduce_history(history_path).items()}
        edit_count = report["edits"]["acknowledged"]
        self.record_entry("load", {**fields, "violations": violation_count, "edits": edit_count, "tallies": tallies})
        self.record_entry("phases", summarize_phases(history_path, self.timeline.event))
        if not violation_count:
            history_path.unlink()

    def list_load_options(self) -> list[object]:
        size, scenario, timeline = self.host.topology.size, self.scenario, self.timeline
        generator_rate = self.parameters.peak_rate / (size.generator_count - size.spare_generator_count)
        rates = [generator_rate * scenario.get_rate_factor(timeline, second) for second in range(timeline.end)]
        stage_seconds = math.gcd(*(len(list(group)) for _, group in itertools.groupby(rates)))
        options: list[object] = ["--config", self.write_client_config(), "--browser"]
        options += ["--editor-config", self.host.bundle.editor_config, "--max-keys", size.max_key_count]
        options += ["--rate", ",".join(map(str, rates[::stage_seconds])), "--duration", stage_seconds, "--warmup", 0]
        options += ["--start-at", self.parameters.start_at, "--edits-per-hour", EDITS_PER_HOUR / size.generator_count]
        options += ["--control-port", CONTROL_PORT] if scenario.is_control else ["--stall-share", STALL_SHARE]
        if scenario.corrupt_share:
            options += ["--corrupt-operators", ",".join(map(str, FAILING_OPERATOR_IDS))]
            options += ["--corrupt-share", scenario.corrupt_share]
            options += ["--corrupt-intervals", f"{timeline.event_start}..{timeline.event_end}"]
        if scenario.import_name == "release":
            options += ["--concurrent-import", self.host.get_import_path("release")]
        return options

    def write_client_config(self) -> Path:
        config = tomllib.loads(self.host.bundle.client_config.read_text())
        del config["relay_urls"][max(1, round(len(config["relay_urls"]) * self.scenario.relay_share)) :]
        path = self.host.data_directory / "client.toml"
        write_toml(path, config)
        return path


def cancel_scenario(host: Host) -> None:
    for name in ("run", "bench", "control", "import", "relayout"):
        host.processes.stop_process(name)
    for node in host.nodes:
        host.processes.send_signal(node.name, signal.SIGCONT)
    for path in host.output_directory.glob("*.jsonl"):
        path.unlink()


def collect_results(host: Host, timeout_seconds: float) -> None:
    """Waits for the scenario in progress, and leaves its journal and the logs' tails in the output directory."""
    if not wait_until(lambda: not host.processes.find_process("run"), timeout_seconds):
        raise StepError(f"the scenario still runs after {timeout_seconds} s; collect again")
    host.save_log_tails()
    errors = []
    for path in host.output_directory.glob("*.jsonl"):
        text = path.read_text()
        path.with_suffix(".jsonl.gz").write_bytes(gzip.compress(text.encode()))
        path.unlink()
        errors += [json.loads(line)["error"] for line in text.splitlines() if line.startswith('{"error"')]
    if errors:
        raise StepError("; ".join(errors))
