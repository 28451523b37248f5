"""Starts the nodes of a local tpir cluster as child processes, and calls its command-line interface."""

import ctypes
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

TPIR = os.environ.get("TPIR", "tpir")
BASE_PORT = int(os.environ.get("BASE_PORT", "11000"))
CLONE_NEWNET = 0x40000000
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class SetupError(Exception):
    """A precondition of the scenario does not hold."""


def wait_until(predicate, timeout_seconds, interval_seconds=0.1):
    """Returns the first truthy result of `predicate`, or None after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval_seconds)
    return None


def require_condition(condition, message):
    if not condition:
        raise SetupError(message)
    return condition


def run_tpir(*arguments, timeout_seconds=60):
    """Returns the completed process. A timeout has the exit code 124."""
    command = [TPIR, *map(str, arguments)]
    try:
        return subprocess.run(command, capture_output=True, text=True, errors="replace", timeout=timeout_seconds)
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess(command, 124, "", f"no result within {timeout_seconds} s")


class Cluster:
    """Uses the 44 ports from `base_port`."""

    def __init__(self, create_arguments=("--synthetic", "2000x500"), replica_count=3, base_port=BASE_PORT):
        self.root_directory = Path(tempfile.mkdtemp(prefix="tpir-"))
        self.directory = self.root_directory / "cluster"
        self.processes, self.environments, self.group_ids, self.mount_points = {}, {}, {}, []
        result = run_tpir(
            "cluster",
            "up",
            "--dir",
            self.directory,
            "--no-start",
            "--base-port",
            base_port,
            "--device",
            "cpu",
            *create_arguments,
            timeout_seconds=300,
        )
        require_condition(result.returncode == 0, f"cluster up failed: {result.stderr}")
        self.publishers = [f"publisher-{index}" for index in range(replica_count)]
        self.mirrors = [f"mirror-{operator}" for operator in range(1, 8)]
        self.scan_servers = [f"scan-{operator}-r0-s0" for operator in range(1, 8)]
        self.editor_config = self.directory / "editor.toml"
        self.client_config = self.directory / "client.toml"
        if replica_count != 3:
            self.add_replicas(replica_count, base_port)

    def add_replicas(self, replica_count, base_port):
        ports = [base_port + 2 * index if index < 3 else base_port + 35 + 2 * index for index in range(replica_count)]
        for index in range(3, replica_count):
            node_directory = self.directory / f"publisher-{index}"
            shutil.copytree(self.directory / "publisher-1", node_directory)
            text = (node_directory / "config.toml").read_text().replace("replica_index = 1", f"replica_index = {index}")
            text = text.replace(f':{ports[1]}"', f':{ports[index]}"').replace(
                f':{ports[1] + 1}"', f':{ports[index] + 1}"'
            )
            (node_directory / "config.toml").write_text(text)
        line = "publishers = " + json.dumps([f"127.0.0.1:{port}" for port in ports])
        for path in [*self.directory.rglob("deployment.toml"), *self.directory.rglob("editor.toml")]:
            path.write_text(re.sub(r"^publishers = \[[^\]]*\]", line, path.read_text(), flags=re.MULTILINE))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in list(self.processes):
            self.processes[name].kill()
        for mount_point in self.mount_points:
            subprocess.run(["fsfreeze", "--unfreeze", mount_point], capture_output=True)
        for process in self.processes.values():
            process.wait()
        for mount_point in reversed(self.mount_points):
            subprocess.run(["umount", mount_point], capture_output=True)
        if os.environ.get("KEEP_DIRECTORY"):
            print(f"kept {self.root_directory}", file=sys.stderr)
        else:
            shutil.rmtree(self.root_directory, ignore_errors=True)

    def get_config_path(self, name):
        return self.directory / name / "config.toml"

    def get_data_directory(self, name):
        return self.directory / name / "data"

    def read_setting(self, name, setting):
        return re.search(rf'^{setting} = "(.*)"', self.get_config_path(name).read_text(), re.MULTILINE)[1]

    def replace_setting(self, name, setting, value):
        path = self.get_config_path(name)
        text, count = re.subn(rf"^{setting} = .*$", f"{setting} = {value}", path.read_text(), flags=re.MULTILINE)
        path.write_text(text if count else f"{setting} = {value}\n{text}")

    def start_nodes(self, *names):
        for name in names or self.publishers + self.mirrors + self.scan_servers:
            with open(self.directory / name / "node.log", "ab") as log_file:
                command = [TPIR, name.split("-")[0], "--config", self.get_config_path(name)]
                environment = {**os.environ, **self.environments.get(name, {})}
                self.processes[name] = subprocess.Popen(
                    command, stdout=log_file, stderr=log_file, env=environment, group=self.group_ids.get(name)
                )

    def stop_nodes(self, *names, signal_number=signal.SIGKILL):
        for name in names:
            self.processes[name].send_signal(signal_number)
        for name in names:
            self.processes[name].wait(60)

    def restart_mirrors_with_deployment(self, source_path: Path) -> None:
        for name in self.mirrors:
            self.stop_nodes(name)
            (self.directory / name / "deployment.toml").write_text(source_path.read_text())
            self.start_nodes(name)

    def is_running(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def replace_disk(self, name):
        """Gives the stopped node `name` an empty data directory and no high-water mark, as the runbook describes."""
        shutil.rmtree(self.get_data_directory(name))
        for path in (self.directory / name).glob("data.high-water-mark*"):
            path.unlink()
        result = run_tpir("node", "init", name.split("-")[0], "--config", self.get_config_path(name))
        require_condition(result.returncode == 0, f"node init failed: {result.stderr}")

    def mount_ext4(self, mount_point, size_mib):
        """Mounts a new ext4 volume on a loop device. Needs root. Returns the path of its image."""
        image_path = self.root_directory / f"volume-{len(self.mount_points)}.img"
        Path(mount_point).mkdir(exist_ok=True)
        with open(image_path, "wb") as image_file:
            image_file.truncate(size_mib << 20)
        for command in (
            ["mkfs.ext4", "-q", "-m", "0", "-b", "4096", image_path],
            ["mount", "-o", "loop", image_path, mount_point],
        ):
            result = subprocess.run(command, capture_output=True, text=True)
            require_condition(result.returncode == 0, f"{command[0]} failed: {result.stderr}")
        self.mount_points.append(str(mount_point))
        return image_path

    def read_log(self, name):
        return (self.directory / name / "node.log").read_text(errors="replace")

    def fetch_monitoring_path(self, name, path):
        """Returns the body of a 200 reply, or None."""
        try:
            return (
                HTTP_OPENER.open(f"http://{self.read_setting(name, 'metrics_listen')}{path}", timeout=2).read().decode()
            )
        except (OSError, urllib.error.URLError):
            return None

    def is_ready(self, name):
        return self.fetch_monitoring_path(name, "/readyz") is not None

    def read_metric(self, name, metric):
        match = re.search(
            rf"^{metric}(?:{{.*}})? (\S+)$", self.fetch_monitoring_path(name, "/metrics") or "", re.MULTILINE
        )
        return match and float(match[1])

    def find_leader(self):
        return next((name for name in self.publishers if self.read_metric(name, "tpir_publisher_is_leader")), None)

    def wait_until_ready(self, *names, timeout_seconds=60):
        names = names or self.publishers + self.mirrors + self.scan_servers
        require_condition(
            wait_until(lambda: all(map(self.is_ready, names)), timeout_seconds),
            f"not ready within {timeout_seconds} s: {[name for name in names if not self.is_ready(name)]}",
        )

    def put_record(self, key, value, *arguments, timeout_seconds=30):
        """Returns the acknowledged version, or None."""
        result = run_tpir(
            "put",
            key,
            "--value",
            value,
            "--json",
            "--config",
            self.editor_config,
            *arguments,
            timeout_seconds=timeout_seconds,
        )
        self.last_error = (result.stdout + result.stderr).strip()
        return json.loads(result.stdout)["version"] if result.returncode == 0 else None

    def put_records(self, prefix, record_count):
        for index in range(record_count):
            version = self.put_record(f"{prefix}-{index}", f"value of {prefix}-{index}")
            require_condition(version, f"put {prefix}-{index} failed: {self.last_error}")
        return version

    def look_up_record(self, key, *arguments):
        return run_tpir("get", key, "--config", self.client_config, *arguments, timeout_seconds=40)


def run_scenario(scenario):
    """`scenario(is_control)` returns whether the bug showed, and a description."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, description = scenario("--control" in sys.argv[1:])
    except Exception as error:
        print(f"SETUP FAILED: {error!r}")
        sys.exit(2)
    print(("BUG: " if has_bug else "OK: ") + description)
    sys.exit(1 if has_bug else 0)


class EditClient:
    """Calls the edit API over HTTP/1.1. Not thread-safe."""

    def __init__(self, cluster, timeout_seconds=25):
        self.addresses = [cluster.read_setting(name, "listen") for name in cluster.publishers]
        self.token = re.search(r'^token = "(.*)"', cluster.editor_config.read_text(), re.MULTILINE)[1]
        self.context = ssl.create_default_context(cafile=cluster.directory / "keys/owner/ca.crt")
        self.context.check_hostname = False
        self.context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.timeout_seconds, self.replica_index, self.connection = timeout_seconds, 0, None

    def send_request(self, path, body=None, headers=None):
        """Sends one request. Returns the status (0 for a network error) and the body. Changes replica after a 5xx."""
        try:
            self.connection = self.connection or http.client.HTTPSConnection(
                self.addresses[self.replica_index], context=self.context, timeout=self.timeout_seconds
            )
            headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json", **(headers or {})}
            self.connection.request("GET" if body is None else "POST", path, body and json.dumps(body), headers)
            response = self.connection.getresponse()
            status, text = response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            status, text = 0, repr(error)
        if status == 0 or status >= 500:
            self.connection.close()
            self.connection, self.replica_index = None, (self.replica_index + 1) % len(self.addresses)
        return status, text

    def apply_operations(self, operations, idempotency_key, timeout_seconds):
        """Retries until the edit is acknowledged, and returns its version. Returns None after `timeout_seconds`."""

        def try_edit():
            self.last_reply = self.send_request(
                "/v1/edits", {"operations": operations}, {"Idempotency-Key": idempotency_key}
            )
            return self.last_reply[0] == 200 and json.loads(self.last_reply[1])["version"]

        return wait_until(try_edit, timeout_seconds, 0.05)


DISK_FAULT_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Sleeps for the number of milliseconds in the file $FSYNC_DELAY_FILE. */
static void delay_fsync(void) {
    const char *path = getenv("FSYNC_DELAY_FILE");
    FILE *file = path ? fopen(path, "r") : NULL;
    int delay_ms = 0;
    if (file) { if (fscanf(file, "%d", &delay_ms) != 1) delay_ms = 0; fclose(file); }
    if (delay_ms) usleep(delay_ms * 1000);
}
int fsync(int fd) { delay_fsync(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { delay_fsync(); return syscall(SYS_fdatasync, fd); }

/* Reads of the first 512 bytes of the inode $BAD_SECTOR_INODE fail with EIO. */
static int is_bad_sector(int fd, off_t offset) {
    const char *inode = getenv("BAD_SECTOR_INODE");
    struct stat status;
    return inode && offset >= 0 && offset < 512 && !fstat(fd, &status) && S_ISREG(status.st_mode) && status.st_ino == strtoull(inode, NULL, 10);
}
ssize_t pread64(int fd, void *buffer, size_t count, off_t offset) {
    if (is_bad_sector(fd, offset)) { errno = EIO; return -1; }
    return syscall(SYS_pread64, fd, buffer, count, offset);
}
ssize_t read(int fd, void *buffer, size_t count) {
    if (getenv("BAD_SECTOR_INODE") && is_bad_sector(fd, lseek(fd, 0, SEEK_CUR))) { errno = EIO; return -1; }
    return syscall(SYS_read, fd, buffer, count);
}
"""


def build_disk_fault_library(directory):
    """Compiles DISK_FAULT_SOURCE with cc, and returns the path for LD_PRELOAD."""
    library_path = Path(directory) / "disk_faults.so"
    result = subprocess.run(
        ["cc", "-shared", "-fPIC", "-O1", "-x", "c", "-", "-o", library_path],
        input=DISK_FAULT_SOURCE,
        capture_output=True,
        text=True,
    )
    require_condition(result.returncode == 0, f"cc failed: {result.stderr}")
    return str(library_path)


def enter_network_namespace():
    """Moves this process to a new network namespace that has only loopback. Needs root."""
    require_condition(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "cannot create a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def block_connections(cluster, links):
    """Replaces the rules of the current namespace. For each (source, target) of `links`, drops what the node `source`
    sends to the listener of the node `target`. `source` must have its own entry in `cluster.group_ids`."""
    rules = "".join(
        f"meta skgid {cluster.group_ids[source]} tcp dport {cluster.read_setting(target, 'listen').split(':')[1]} drop;"
        for source, target in links
    )
    script = f"table inet faults\ndelete table inet faults\ntable inet faults {{ chain output {{ type filter hook output priority 0; {rules} }}; }}\n"
    result = subprocess.run(["nft", "-f", "-"], input=script, capture_output=True, text=True)
    require_condition(result.returncode == 0, f"nft failed: {result.stderr}")


def limit_bandwidth(packet_filter, megabits_per_second):
    """Makes the packets of the current namespace that match the nft expression `packet_filter` share one rate."""
    rule = f'{packet_filter} meta priority set "1:2"'
    commands = [
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb default 0",
        f"tc class add dev lo parent 1: classid 1:2 htb rate {megabits_per_second}mbit quantum 1500",
        f"tc qdisc add dev lo parent 1:2 bfifo limit {max(70_000, 10_000 * megabits_per_second)}",
        f"nft 'table inet shaping {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}'",
    ]
    for command in commands:
        result = subprocess.run(command, shell=True, capture_output=True, text=True)
        require_condition(result.returncode == 0, f"{command}: {result.stderr}")


def count_limited_bytes():
    """Returns the bytes that have passed the limit of `limit_bandwidth`."""
    text = subprocess.run(["tc", "-s", "class", "show", "dev", "lo"], capture_output=True, text=True).stdout
    return int(text.split("Sent ")[1].split()[0])
