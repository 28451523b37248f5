"""Runs a local cluster, its readers and its editors through the fault scenarios, and writes the record."""

import argparse
import json
import random
import re
import shutil
import subprocess
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

from fixture.cluster import Cluster
from fixture.network_faults import replace_rules
from fixture.scenario import BASE_PORT, log_message, require_condition, start_thread

from faults import FaultInjector, list_plaintext_ports, list_scenarios
from table import EDITED_KEY_COUNT, MARKER_WORDS, generate_records, get_edited_key
from workload import Reader, ReaderSpec, Recorder, run_api_editor, run_command_line_editor

SOURCE_DIRECTORY = Path(__file__).resolve().parent
RELAYS = ["relay-0", "relay-1"]
PAGE_PORTS = {"relay": BASE_PORT + 400, "direct": BASE_PORT + 401}
FIRST_NODE_GROUP_ID, FIRST_READER_GROUP_ID = 5000, 6000
READER_SPECS = [
    ReaderSpec("cli-relay-tapped", "cli", "relay", 0.1, "cli-relay-tapped", is_tapped=True),
    ReaderSpec("cli-direct-tapped", "cli", "direct", 0.15, "cli-direct-tapped", is_tapped=True),
    ReaderSpec("cli-relay-only-tapped", "cli", "relay-only", 0.4, is_tapped=True),
    ReaderSpec("node-relay-tapped", "node", "relay", 0.03, "node-relay-tapped", is_tapped=True),
    ReaderSpec("node-direct-tapped", "node", "direct", 0.03, "node-direct-tapped", is_tapped=True),
    ReaderSpec("chromium-relay-tapped", "chromium", "relay", 0.4, "chromium-relay-tapped", is_tapped=True),
    ReaderSpec("firefox-direct-tapped", "firefox", "direct", 1, "firefox-direct-tapped", is_tapped=True),
    ReaderSpec("cli-relay-new", "cli", "relay", 0.6, thread_count=3),
    ReaderSpec("cli-direct-new", "cli", "direct", 0.6, thread_count=3),
    ReaderSpec("cli-relay-only-new", "cli", "relay-only", 0.6, thread_count=2),
    ReaderSpec("cli-relay-shared", "cli", "relay", 0.5, "cli-shared"),
    ReaderSpec("cli-direct-shared", "cli", "direct", 0.5, "cli-shared"),
    ReaderSpec("previous-shared", "previous", "direct", 0.5, "cli-shared"),
    ReaderSpec("previous-new", "previous", "direct", 0.6, thread_count=2),
    ReaderSpec("node-relay", "node", "relay", 0.1, "node-shared", thread_count=6),
    ReaderSpec("node-direct", "node", "direct", 0.15, "node-shared", thread_count=4),
    ReaderSpec("node-relay-only", "node", "relay-only", 0.15, "node-relay-only", thread_count=4),
    ReaderSpec("node-relay-only-sequential", "node", "relay-only", 0.2, "node-relay-only-sequential"),
    ReaderSpec("node-restarted", "node", "relay", 0.3, "node-restarted", restart_interval=25),
    ReaderSpec("firefox-relay", "firefox", "relay", 2, "firefox-relay"),
    ReaderSpec("chromium-direct", "chromium", "direct", 2, "chromium-direct"),
    ReaderSpec("chromium-relay-idle", "chromium", "relay", 22, "chromium-relay-idle"),
]


def write_reader_config(cluster: Cluster, spec: ReaderSpec) -> str:
    text = (cluster.directory / ("client-direct.toml" if spec.path == "direct" else "client.toml")).read_text()
    text = re.sub(r"(floor_file|direct_fallback) = .*\n", "", text)
    text = (f'floor_file = "{spec.floor}.floor"\n' if spec.floor else "") + text
    path = cluster.directory / f"client-{spec.name}.toml"
    path.write_text(("direct_fallback = false\n" if spec.path == "relay-only" else "") + text)
    return str(path)


def create_readers(cluster: Cluster, recorder: Recorder, options: argparse.Namespace) -> list[Reader]:
    readers = []
    for index, spec in enumerate(spec for spec in READER_SPECS if re.search(options.readers, spec.name)):
        config_path = write_reader_config(cluster, spec)
        if spec.program in ("cli", "previous"):
            command = [cluster.binary if spec.program == "cli" else options.previous, "--config", config_path]
        else:
            target = config_path if spec.program == "node" else f"http://127.0.0.1:{PAGE_PORTS[spec.path]}/"
            command = ["node", str(SOURCE_DIRECTORY / "reader.mjs"), options.web, spec.program, target]
        readers.append(Reader(spec, FIRST_READER_GROUP_ID + index, command, recorder))
        recorder.write_event("reader", **vars(spec))
    return readers


def start_pages(cluster: Cluster, web_directory: str) -> None:
    for path, port in PAGE_PORTS.items():
        config_path = write_reader_config(cluster, ReaderSpec(f"page-{path}", "page", path, 0))
        options = ["--config", config_path, "--listen", f"127.0.0.1:{port}", "--assets", f"{web_directory}/dist/site"]
        cluster.helper_processes.append(subprocess.Popen([cluster.binary, "web", "serve", *options]))


def start_tap(cluster: Cluster, readers: list[Reader], output_directory: Path) -> subprocess.Popen[str]:
    """Redirects each tapped reader's connections to its own address of the tap."""
    targets = [{"node": "origin", "port": port} for port in PAGE_PORTS.values()]
    for name in cluster.scan_servers + RELAYS:
        targets += [{"node": name, "port": port} for port in list_plaintext_ports(cluster, name)]
    for name in cluster.scan_servers:
        targets.append({"node": name, "port": cluster.get_port(name), "directory": str(cluster.directory / name)})
    listeners, rules, ports = [], [], ",".join(str(target["port"]) for target in targets)
    for index, reader in enumerate((reader for reader in readers if reader.spec.is_tapped), 1):
        listeners += [target | {"client": reader.spec.name, "address": f"127.0.1.{index}"} for target in targets]
        rules.append(f"meta skgid {reader.group_id} tcp dport {{{ports}}} dnat to 127.0.1.{index}")
    replace_rules("tap", "nat", rules)
    listeners_path = cluster.root_directory / "listeners.json"
    listeners_path.write_text(json.dumps(listeners))
    command: list[str | Path] = [
        sys.executable,
        SOURCE_DIRECTORY / "tap.py",
        listeners_path,
        output_directory / "traffic.jsonl",
    ]
    with (output_directory / "tap.log").open("w") as log_file:
        tap = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log_file, text=True)
    cluster.helper_processes.append(tap)
    require_condition(tap.stdout and tap.stdout.readline(), "the tap did not start")
    return tap


def record_final_state(cluster: Cluster, recorder: Recorder, readers: list[Reader], nodes: list[str]) -> None:
    export_path = cluster.root_directory / "export.jsonl"
    version = json.loads(cluster.run_as_editor("export", export_path, "--json").stdout)["version"]
    recorder.write_event("export", version=version, records=list(map(json.loads, export_path.read_text().splitlines())))
    keys = [get_edited_key(e, k) for e in range(len(MARKER_WORDS) + 1) for k in range(EDITED_KEY_COUNT)]
    for reader in (reader for reader in readers if reader.spec.name in ("cli-relay-new", "cli-direct-new")):
        for key in keys:
            reader.run_operation({"operation": "get", "class": "edited", "argument": key, "min_version": version})
    for name in nodes:
        recorder.write_event(
            "node",
            name=name,
            log=cluster.read_log(name),
            metrics=cluster.fetch_monitoring_path(name, "/metrics") or "",
            exit_codes=cluster.unexpected_exit_codes[name],
            files=sorted(path.name for path in (cluster.directory / name).iterdir()),
        )


def record_run(cluster: Cluster, options: argparse.Namespace) -> None:
    recorder, generator = Recorder(options.output / "record.jsonl"), random.Random(options.seed)
    layout = ("--replicas", 2, "--shards", options.shards, "--scan-threads", 1, "--relays", len(RELAYS))
    arguments = ("--dir", cluster.directory, "--no-start", "--base-port", BASE_PORT, "--device", "cpu", *layout)
    cluster.run_command("cluster", "up", *arguments, "--import", cluster.write_records(generate_records()))
    cluster.publishers, cluster.mirrors, cluster.scan_servers = (
        sorted(path.name for path in cluster.directory.glob(f"{role}-*")) for role in ("publisher", "mirror", "scan")
    )
    nodes = cluster.list_nodes() + RELAYS
    cluster.group_ids = {name: FIRST_NODE_GROUP_ID + index for index, name in enumerate(nodes)}
    for name in nodes:
        cluster.environments[name]["TOKIO_WORKER_THREADS"] = "2"
        if name in cluster.scan_servers + RELAYS:
            path = cluster.get_config_path(name)
            path.write_text(path.read_text().replace("[node]\n", '[node]\nlog_filter = "warn,tpir=trace"\n'))
    start_pages(cluster, options.web)
    cluster.start_and_wait(*nodes)
    readers = create_readers(cluster, recorder, options)
    injector = FaultInjector(cluster, RELAYS, start_tap(cluster, readers, options.output), recorder)

    def run_recorded(function: Callable[..., None], *arguments: object) -> None:
        try:
            function(*arguments)
        except Exception:
            recorder.write_event("error", message=traceback.format_exc())
            traceback.print_exc()

    def run_scenarios() -> None:
        injector.save_backups(cluster.publishers + cluster.mirrors, "backup")
        started_at = time.monotonic()
        time.sleep(options.quiet_seconds)
        recorder.write_event("quiet", started_at=started_at, ended_at=time.monotonic())
        for scenario in list_scenarios(injector, generator):
            if re.search(options.scenarios, scenario.name):
                injector.run_scenario(scenario)

    for reader in readers:
        reader.start_process()
    binaries = [cluster.binary, options.previous]
    tasks: list[tuple[Any, ...]] = [(run_command_line_editor, cluster, recorder, binaries, f"{options.seed}-put")]
    tasks += [
        (run_api_editor, cluster, recorder, index, f"{options.seed}-{index}") for index in range(len(MARKER_WORDS))
    ]
    for reader in readers:
        seeds = (f"{options.seed}-{reader.spec.name}-{index}" for index in range(reader.spec.thread_count))
        tasks += [(reader.run_operations, seed) for seed in seeds]
    threads = [start_thread(run_recorded, *task) for task in tasks]
    log_message("the load has started")
    time.sleep(5)
    run_recorded(run_scenarios)
    recorder.stop_event.set()
    for thread in threads:
        thread.join()
    run_recorded(record_final_state, cluster, recorder, readers, nodes)
    for reader in readers:
        reader.stop_process()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="a new directory for the record")
    parser.add_argument("--previous", required=True, help="the previous release's binary")
    parser.add_argument("--web", default=str(SOURCE_DIRECTORY.parents[1] / "web"), help="web/ after its build.sh")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--quiet-seconds", type=float, default=120, help="the time before the first fault")
    parser.add_argument("--scenarios", default="", help="a regular expression that selects scenarios by name")
    parser.add_argument("--readers", default="", help="the same for readers; check such a record with --skip-doctoring")
    return parser.parse_args()


if __name__ == "__main__":
    run_options, local_cluster = parse_options(), Cluster()
    run_options.output.mkdir(parents=True)
    try:
        record_run(local_cluster, run_options)
    finally:
        for log_path in local_cluster.directory.glob("*.log"):
            shutil.copy(log_path, run_options.output)
        local_cluster.close()
