"""Measures a host once a second during a load, and its nodes' counters before and after."""

import os
import re
import socket
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from host import Host, fetch_monitoring_page
from processes import sleep_until
from topology import PUBLISHER_PORT

# Indices among the numbers of a CPU's line in /proc/stat.
STATE_INDICES = {"host": (0, 1, 2, 5, 6), "kernel": (2, 5, 6), "disk": (4,), "stolen": (7,)}
CONNECT_TIMEOUT_SECONDS = 0.5
NODE_LABELS = {"relay": ("role",), "scan": ("role", "operator")}
COUNTER_PATTERN = r"^tpir_(\w+)_(?:total|bucket)\{(.*)\} (\d+)$"


def read_cpu_seconds(host: Host) -> dict[tuple[str, int], float]:
    """Returns the CPU time of each process by its role and id, and the totals of `STATE_INDICES` with id 0."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [fields[1:] for fields in map(str.split, Path("/proc/stat").read_text().splitlines()) if fields[0] in names]
    ticks_per_second = os.sysconf("SC_CLK_TCK")
    seconds = {(process.role, process.pid): process.cpu_seconds for process in host.processes.list_processes().values()}
    for state, indices in STATE_INDICES.items():
        seconds[state, 0] = sum(int(row[index]) for row in rows for index in indices) / ticks_per_second
    return seconds


def can_reach_owner(host: Host) -> bool:
    try:
        socket.create_connection((host.bundle.host_names[0], PUBLISHER_PORT), CONNECT_TIMEOUT_SECONDS).close()
    except OSError:
        return False
    return True


def sample_host(host: Host, start_at: int, seconds: int, checks_network: bool) -> Iterator[dict[str, Any]]:
    sleep_until(start_at)
    previous = read_cpu_seconds(host)
    for second in range(seconds):
        is_cut_off = checks_network and not can_reach_owner(host)
        sleep_until(start_at + second + 1)
        current, cores = read_cpu_seconds(host), dict[str, float]()
        for (role, pid), cpu_seconds in current.items():
            cores[role] = round(cores.get(role, 0) + cpu_seconds - previous.get((role, pid), 0), 2)
        previous = current
        yield {"second": second, "cores": cores, "is_cut_off": is_cut_off}


def read_counters(host: Host) -> Counter[str]:
    """Returns the counters and histogram buckets of the host's relay or scan servers, without the labels that name the node."""
    counters: Counter[str] = Counter()
    for node in host.nodes:
        page = fetch_monitoring_page(node, "/metrics") if node.role in NODE_LABELS else None
        for name, labels, value in re.findall(COUNTER_PATTERN, page or "", re.MULTILINE):
            pairs = re.findall(r'(\w+)="(.*?)"', labels)
            values = [value for label, value in pairs if label not in NODE_LABELS[node.role]]
            counters[":".join([node.role, name, *values])] += int(value)
    return counters
