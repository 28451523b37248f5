"""One host's nodes: their set-up, start, readiness and stop."""

import contextlib
import http.client
import json
import re
import resource
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

import text_table
from bundle import Bundle
from processes import ProcessTable, wait_until
from topology import Node, StepError

DESIRED_OPEN_FILE_LIMIT = 1 << 20
DEFAULT_MAX_CONNECTIONS = 20_000
# A generator needs these for the lookups in progress, beside the idle connections that the servers keep.
SPARE_OPEN_FILE_COUNT = 4000
NETWORK_SETTINGS = {"net/ipv4/tcp_tw_reuse": "1", "net/ipv4/ip_local_port_range": "32768 65535"}
LOG_TAIL_BYTES = 20_000


class Host:
    def __init__(self, bundle: Bundle, index: int, output_directory: Path, data_directory: Path) -> None:
        self.bundle, self.topology, self.index = bundle, bundle.topology, index
        self.role = self.topology.host_roles[index]
        self.nodes = [node for node in self.topology.nodes if node.host_index == index]
        self.output_directory, self.data_directory = output_directory.resolve(), data_directory.resolve()
        self.output_directory.mkdir(parents=True, exist_ok=True)
        self.processes = ProcessTable(self.data_directory / "processes")
        self.is_editor = index == 0

    def get_config_path(self, node: Node) -> Path:
        return self.data_directory / node.name / "config.toml"

    def get_import_path(self, name: str) -> Path:
        return self.data_directory / f"{name}.jsonl"

    def check_generator_limits(self) -> None:
        """Browsers never close a connection, so the generators together hold as many as all servers keep."""
        size, open_file_limit = self.topology.size, raise_open_file_limit()
        connection_count = 0.0
        for node in self.topology.list_nodes("relay") + self.topology.list_nodes("scan"):
            limits = size.settings.get(node.role, {}).get("node", {}).get("limits", {})
            max_connections = limits.get("max_connections", DEFAULT_MAX_CONNECTIONS)
            # A server derives this bound from its own limit, and evicts idle connections from 7/8 of it.
            connection_count += min(max_connections, open_file_limit * 3 / 4 - 256) * 7 / 8
        required_count = round(connection_count / size.generator_count) + SPARE_OPEN_FILE_COUNT
        if open_file_limit < required_count:
            raise StepError(
                f"the limit on open files is {open_file_limit}, and a generator needs {required_count}; "
                "raise generator_count, or lower node.limits.max_connections in the size file's settings"
            )
        for name, value in NETWORK_SETTINGS.items():
            try:
                Path("/proc/sys", name).write_text(value)
            except OSError as error:
                print(f"warning: cannot set {name} to {value}: {error}")

    def start_nodes(self) -> None:
        """Creates what the data directory lacks, including the table, and starts each node that is not running."""
        for node in self.nodes:
            # A directory without its marker may be incomplete.
            marker = self.data_directory / f"{node.name}.created"
            if not marker.exists():
                self.create_node_data(node)
                marker.touch()
            if not self.processes.find_process(node.name):
                self.start_node(node)

    def create_node_data(self, node: Node) -> None:
        config = self.get_config_path(node)
        shutil.rmtree(config.parent, ignore_errors=True)
        shutil.copytree(self.bundle.get_node_directory(node), config.parent)
        if self.is_editor:
            path, started_at = self.get_import_path("table"), time.monotonic()
            text_table.write_table(path, self.bundle.corpus, self.topology.size)
            print(f"wrote the records in {time.monotonic() - started_at:.0f} s", flush=True)
            options = ["--config", config, "--editor-config", self.bundle.editor_config, "--import", path]
            self.bundle.run_tpir("table", "create", *options)
            path.unlink()
            print(f"created the table after {time.monotonic() - started_at:.0f} s", flush=True)
        elif node.role in ("publisher", "mirror"):
            self.bundle.run_tpir("node", "init", node.role, "--config", config)

    def write_imports(self, seed: int) -> None:
        """Generators get the release too, to check the answers for its keys."""
        corpus, size = self.bundle.corpus, self.topology.size
        if self.is_editor or self.role == "generator":
            text_table.write_release(self.get_import_path("release"), corpus, size, seed)
        if self.is_editor:
            text_table.write_growth(self.get_import_path("growth"), corpus, size, seed)

    def start_node(self, node: Node) -> None:
        command = [self.bundle.binary, node.role, "--config", self.get_config_path(node)]
        self.processes.start_process(node.name, node.role, command)

    def list_unready(self) -> list[str]:
        """Returns the names of the nodes that are not ready. A generator is ready once a lookup succeeds."""
        if self.role == "generator":
            command = [str(self.bundle.binary), "get", "guide/0000000", "--config", str(self.bundle.client_config)]
            return ["lookups"] if subprocess.run(command, capture_output=True).returncode else []
        return [node.name for node in self.nodes if not is_node_ready(node)]

    def wait_until_ready(self, timeout_seconds: float) -> None:
        def has_settled() -> bool:
            if self.processes.find_process("start"):
                time.sleep(1)
                return False
            for node in self.nodes:
                if not self.processes.find_process(node.name):
                    name = node.name if self.processes.get_log_path(node.name).exists() else "start"
                    raise StepError(f"{node.name} is not running: {self.processes.read_log_tail(name, 500)}")
            if self.list_unready():
                time.sleep(1)
                return False
            return True

        if not wait_until(has_settled, timeout_seconds):
            names = ["start"] if self.processes.find_process("start") else self.list_unready()
            raise StepError(f"not ready after {timeout_seconds} s: {', '.join(names)}")

    def stop_processes(self) -> None:
        # A step in the background could start a node again, so it is stopped first.
        for name in ("start", "run"):
            self.processes.stop_process(name)
        for name in self.processes.list_processes():
            self.processes.stop_process(name)

    def save_log_tails(self) -> None:
        for path in self.processes.directory.glob("*.log"):
            (self.output_directory / path.name).write_text(self.processes.read_log_tail(path.stem, LOG_TAIL_BYTES))

    def describe_hardware(self) -> dict[str, Any]:
        fields = dict(re.findall(r"^(model name|flags)\s*: (.*)$", Path("/proc/cpuinfo").read_text(), re.MULTILINE))
        kernels = set()
        for node in self.nodes:
            with self.processes.get_log_path(node.name).open(errors="replace") as log:
                kernels |= {json.loads(line)["kernel"] for line in log if '"kernel selected"' in line}
        return {
            "cpu": fields.get("model name", "unknown"),
            "has_gfni": "gfni" in fields.get("flags", "").split(),
            "kernels": sorted(kernels),
            "open_file_limit": resource.getrlimit(resource.RLIMIT_NOFILE)[1],
        }


def raise_open_file_limit() -> int:
    """Raises the hard limit if that is permitted, and the soft limit to it. Returns the result."""
    if resource.getrlimit(resource.RLIMIT_NOFILE)[1] < DESIRED_OPEN_FILE_LIMIT:
        with contextlib.suppress(ValueError, OSError):
            resource.setrlimit(resource.RLIMIT_NOFILE, (DESIRED_OPEN_FILE_LIMIT, DESIRED_OPEN_FILE_LIMIT))
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    return limit


def fetch_monitoring_page(node: Node, path: str) -> str | None:
    """Returns `None` unless the node replies with status 200."""
    connection = http.client.HTTPConnection("127.0.0.1", node.metrics_port, timeout=3)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.read().decode() if response.status == 200 else None
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


def is_node_ready(node: Node) -> bool:
    return fetch_monitoring_page(node, "/readyz") is not None
