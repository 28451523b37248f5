"""Starts a local tpir cluster as separate processes, injects faults into them, and calls the edit API."""

import contextlib
import http.client
import importlib
import json
import os
import queue
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import urllib.request
import uuid
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TPIR = os.environ.get("TPIR", "tpir")
TPIR_HARNESS = os.environ.get("TPIR_HARNESS", "tpir-harness")
BASE_PORT = int(os.environ.get("BASE_PORT", "10000"))


class SetupError(Exception):
    """The scenario could not be established, so the run has no verdict."""


def wait_until(predicate, timeout_s, interval_s=0.1):
    deadline_s = time.monotonic() + timeout_s
    while time.monotonic() < deadline_s:
        if predicate():
            return True
        time.sleep(interval_s)
    return False


def require_condition(condition, message):
    if not condition:
        raise SetupError(message)


class Node:
    def __init__(self, directory, name, role, operator=None):
        self.name, self.role, self.operator = name, role, operator
        self.directory = directory / name
        self.config_file = self.directory / "config.toml"
        config = tomllib.loads(self.config_file.read_text())
        self.port = int(config["node"]["listen"].rpartition(":")[2])
        self.metrics_address = config["node"]["metrics_listen"]
        match = re.fullmatch(r"scan-\d+(?:-r(\d+))?(?:-s(\d+))?", name)
        self.replica_index, self.shard_index = (int(group or 0) for group in match.groups()) if match else (None, None)
        self.process, self.group_id, self.unexpected_exit_codes = None, None, []

    def start_process(self):
        if self.is_running():
            return
        if self.process:
            self.unexpected_exit_codes.append(self.process.returncode)
        with (self.directory / "node.log").open("ab") as log_file:
            self.process = subprocess.Popen(
                [TPIR, self.role, "--config", self.config_file],
                stdout=log_file,
                stderr=log_file,
                group=self.group_id,
                env=os.environ | {"TOKIO_WORKER_THREADS": "2"},
            )

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def send_signal(self, signal_number):
        if self.is_running():
            self.process.send_signal(signal_number)

    def stop_process(self, signal_number=signal.SIGKILL):
        if self.process:
            if self.process.poll() is not None:
                self.unexpected_exit_codes.append(self.process.returncode)
            self.send_signal(signal_number)
            self.send_signal(signal.SIGCONT)
            self.process.wait(60)
            self.process = None

    def replace_disk(self) -> None:
        shutil.rmtree(self.directory / "data")
        (self.directory / "data").mkdir()
        for path in self.directory.glob("data.high-water-mark*"):
            path.unlink()

    def fetch_text(self, path):
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(f"http://{self.metrics_address}{path}", timeout=1).read().decode()
        except (OSError, http.client.HTTPException):
            return None

    def is_ready(self):
        return self.fetch_text("/readyz") is not None

    def fetch_metric(self, name):
        match = re.search(rf"^{name}(?:{{.*}})? (\S+)$", self.fetch_text("/metrics") or "", re.MULTILINE)
        return match and float(match[1])

    def add_setting(self, section, line):
        text = self.config_file.read_text()
        self.config_file.write_text(text.replace(f"[{section}]\n", f"[{section}]\n{line}\n", 1))


class Cluster:
    """A cluster in a temporary directory. `records` are the JSON objects of its initial table."""

    def __init__(self, records, shard_count=1, replica_count=1, options=()):
        self.root_directory = Path(tempfile.mkdtemp(prefix="tpir-"))
        self.directory = self.root_directory / "cluster"
        self.nodes, self.helper_processes = [], []
        table_file = self.root_directory / "table.jsonl"
        table_file.write_text("".join(json.dumps(record) + "\n" for record in records))
        arguments = [
            "cluster",
            "up",
            "--dir",
            self.directory,
            "--no-start",
            "--import",
            table_file,
            "--shards",
            shard_count,
            "--replicas",
            replica_count,
            "--base-port",
            BASE_PORT,
            "--scan-threads",
            1,
            "--device",
            "cpu",
            *options,
        ]
        result = subprocess.run([TPIR, *map(str, arguments)], capture_output=True, text=True, timeout=300)
        require_condition(result.returncode == 0, f"cluster up failed: {result.stderr}")
        processes = tomllib.loads((self.directory / "cluster.toml").read_text())["processes"]
        self.nodes = [Node(self.directory, entry["name"], entry["role"], entry.get("operator")) for entry in processes]
        self.publishers, self.mirrors, self.scan_servers = (
            self.list_nodes(role=role) for role in ("publisher", "mirror", "scan")
        )
        self.editor_config = self.directory / "editor.toml"
        self.client_config = self.write_client_config("no-floor")
        editor = tomllib.loads(self.editor_config.read_text())
        self.token, self.tls_context = (
            editor["token"],
            ssl.create_default_context(cadata=editor["owner_ca_certificate_pem"]),
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.helper_processes:
            process.kill()
            process.wait()
        for node in self.nodes:
            node.stop_process()
        if not os.environ.get("KEEP_CLUSTER"):
            shutil.rmtree(self.root_directory, ignore_errors=True)

    def list_nodes(self, *operators, role=None):
        return [
            node for node in self.nodes if (not operators or node.operator in operators) and role in (None, node.role)
        ]

    def write_client_config(self, name, has_floor=False, source="client.toml"):
        text = re.sub(r"floor_file = .*\n", "", (self.directory / source).read_text())
        path = self.directory / f"client-{name}.toml"
        path.write_text((f'floor_file = "{name}.floor"\n' if has_floor else "") + text)
        return path

    def start_nodes(self, nodes=None, timeout_s=60):
        for node in nodes or self.nodes:
            node.start_process()
        is_ready = wait_until(lambda: all(node.is_ready() for node in nodes or self.nodes), timeout_s)
        require_condition(is_ready, f"not ready: {[node.name for node in nodes or self.nodes if not node.is_ready()]}")

    def start_liars(self, operators, lie, first_port):
        """Start lying proxies, and return their process and a client configuration that uses them."""
        ports = ",".join(str(first_port + index) for index in range(len(operators)))
        process = subprocess.Popen(
            [
                TPIR_HARNESS,
                "lie",
                "--dir",
                self.directory,
                "--operators",
                ",".join(map(str, operators)),
                "--lie",
                lie,
                "--ports",
                ports,
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        self.helper_processes.append(process)
        require_condition(process.stdout.readline(), "the lying proxies did not start")
        name = f"liars-{first_port}-{'-'.join(map(str, operators))}"
        path = self.directory / f"client-{name}.toml"
        return process, path if path.exists() else self.write_client_config(name, source="client-with-liars.toml")

    def send_api_request(self, publisher, path, body=None, headers=(), timeout_s=25):
        """Return (status, reply). The status is -1 if no request was sent and 0 if the reply was lost."""
        connection = http.client.HTTPConnection("tpir.invalid")
        try:
            tcp_socket = socket.create_connection(("127.0.0.1", publisher.port), 1)
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sock = self.tls_context.wrap_socket(tcp_socket, server_hostname="tpir.invalid")
        except OSError:
            return -1, {}
        try:
            connection.sock.settimeout(timeout_s)
            headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json", **dict(headers)}
            connection.request(
                "GET" if body is None else "POST", path, None if body is None else json.dumps(body).encode(), headers
            )
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException, ValueError):
            return 0, {}
        finally:
            connection.close()

    def call_leader(self, path, body=None, headers=(), timeout_s=60):
        deadline_s = time.monotonic() + timeout_s
        while time.monotonic() < deadline_s:
            for publisher in self.publishers:
                status, reply = self.send_api_request(publisher, path, body, headers)
                if status not in (-1, 0, 429, 503, 504):
                    return status, reply
            time.sleep(0.1)
        return 0, {}

    def put_record(self, key, value, timeout_s=60, **fields):
        """Return the acknowledged version, or None."""
        body = {"operations": [{"op": "put", "key": key, "value": value, **fields}]}
        return self.call_leader("/v1/edits", body, {"Idempotency-Key": uuid.uuid4().hex}, timeout_s)[1].get("version")

    def run_lookup(self, key, config_file=None, options=()):
        """Run `tpir get --json`, and return its reply with `elapsed_s`."""
        started_s = time.monotonic()
        command = [TPIR, "get", key, "--json", "--config", config_file or self.client_config, *map(str, options)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=200)
        require_condition(result.stdout.startswith("{"), f"tpir get exited with {result.returncode}: {result.stderr}")
        return json.loads(result.stdout) | {"elapsed_s": round(time.monotonic() - started_s, 2)}

    def run_lookups(self, key, lookup_count, config_file=None, options=(), concurrency=4):
        with ThreadPoolExecutor(concurrency) as executor:
            return list(executor.map(lambda _: self.run_lookup(key, config_file, options), range(lookup_count)))


def create_records(record_count=500):
    return [
        {"key": f"key-{index}", "value": f"value {index}", "title": f"Guide {index}"} for index in range(record_count)
    ]


def run_scenario(scenario):
    """Call scenario(is_control), which returns (has_bug, summary), and exit with 1, 0, or 2 for a failed set-up."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, summary = scenario("--control" in sys.argv[1:])
    except (SetupError, OSError, subprocess.SubprocessError) as error:
        print(f"SETUP FAILED: {error}")
        sys.exit(2)
    print(("BUG: " if has_bug else "OK: ") + summary)
    sys.exit(int(has_bug))


class TcpProxy:
    """Forwards a loopback port. `delay_s` delays replies; `rejection_count` connections are reset before any byte."""

    def __init__(self, listen_port, target_port):
        self.address, self.target_port = f"127.0.0.1:{listen_port}", target_port
        self.listener = socket.create_server(("127.0.0.1", listen_port))
        self.delay_s, self.rejection_count, self.is_silent = 0, 0, False
        self.open_sockets, self.dropped_sockets = [], set()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client_socket, _ = self.listener.accept()
            try:
                if self.rejection_count > 0:
                    self.rejection_count -= 1
                    raise ConnectionRefusedError
                server_socket = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client_socket.close()
                continue
            self.open_sockets += [client_socket, server_socket]
            for source, destination in ((client_socket, server_socket), (server_socket, client_socket)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.SimpleQueue()
                threading.Thread(
                    target=self.receive_chunks, args=(source, chunks, source is server_socket), daemon=True
                ).start()
                threading.Thread(target=self.send_chunks, args=(destination, chunks), daemon=True).start()

    def drop_connections(self, is_silent):
        """End the open connections, with or without telling their peers. New connections are not affected."""
        for open_socket in list(self.open_sockets):
            with contextlib.suppress(OSError):
                self.dropped_sockets.add(open_socket) if is_silent else open_socket.shutdown(socket.SHUT_RDWR)

    def receive_chunks(self, source, chunks, is_reply):
        chunk = None
        while chunk != b"":
            try:
                chunk = source.recv(1 << 16)
            except OSError:
                chunk = b""
            chunks.put((time.monotonic() + (self.delay_s if is_reply else 0), chunk))

    def send_chunks(self, destination, chunks):
        with contextlib.suppress(OSError):
            while True:
                due_s, chunk = chunks.get()
                time.sleep(max(0, due_s - time.monotonic()))
                while self.is_silent:
                    time.sleep(0.05)
                if destination in self.dropped_sockets:
                    continue
                if not chunk:
                    return destination.shutdown(socket.SHUT_RDWR)
                destination.sendall(chunk)


@contextlib.contextmanager
def run_edits(cluster, interval_s=0.12):
    """Edit records at about the production rate of 8 a second. Yields the list of acknowledged versions."""
    stop_event, versions = threading.Event(), []

    def edit_records():
        while not stop_event.wait(interval_s):
            if version := cluster.put_record(f"key-{100 + len(versions) % 100}", uuid.uuid4().hex, timeout_s=5):
                versions.append(version)

    thread = threading.Thread(target=edit_records, daemon=True)
    thread.start()
    try:
        yield versions
    finally:
        stop_event.set()
        thread.join(40)


def enter_network_namespace():
    """Run this script again in a new network namespace, where it may add nftables rules. Needs root."""
    if not os.environ.get("TPIR_IN_NAMESPACE"):
        require_condition(
            subprocess.run(["unshare", "-n", "nft", "list", "ruleset"]).returncode == 0,
            "unshare -n and nft are required",
        )
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"TPIR_IN_NAMESPACE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def block_connections(sources, destinations):
    """Drop the packets that `sources`, which need a `group_id`, send to the listeners of `destinations`."""
    group_ids, ports = (
        ",".join(str(node.group_id) for node in sources),
        ",".join(str(node.port) for node in destinations),
    )
    rules = f"table inet faults {{\nchain output {{\ntype filter hook output priority 0;\nmeta skgid {{ {group_ids} }} tcp dport {{ {ports} }} drop\n}}\n}}"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def import_bindings(cluster):
    """Import the Python package from the wheel that bindings/build.sh wrote in TPIR_CHECKOUT."""
    wheels = sorted(Path(os.environ.get("TPIR_CHECKOUT", ".")).glob("bindings/dist/tpir-*.whl"))
    require_condition(wheels, "TPIR_CHECKOUT has no bindings/dist/tpir-*.whl")
    zipfile.ZipFile(wheels[-1]).extractall(cluster.root_directory / "wheel")
    sys.path.insert(0, str(cluster.root_directory / "wheel"))
    return importlib.import_module("tpir")


def replace_address(config_file, old_port, new_address):
    config_file.write_text(config_file.read_text().replace(f'"127.0.0.1:{old_port}"', f'"{new_address}"'))


def route_through_proxy(cluster, node, listen_port):
    """Make `cluster.client_config` and the advertisement of the stopped scan server `node` name a new proxy."""
    proxy = TcpProxy(listen_port, node.port)
    replace_address(cluster.client_config, node.port, proxy.address)
    old_line = f'public_address = "127.0.0.1:{node.port}"'
    node.config_file.write_text(node.config_file.read_text().replace(old_line, f'public_address = "{proxy.address}"'))
    return proxy
