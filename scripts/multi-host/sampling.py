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
BUSY_INDICES, STOLEN_INDEX = (0, 1, 2, 5, 6), 7
CONNECT_TIMEOUT_SECONDS = 0.5


def read_cpu_seconds(host: Host) -> dict[tuple[str, int], float]:
    """Returns the CPU time of each process by its role and id, and the totals `host` and `stolen` with id 0."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [fields[1:] for fields in map(str.split, Path("/proc/stat").read_text().splitlines()) if fields[0] in names]
    ticks_per_second = os.sysconf("SC_CLK_TCK")
    seconds = {(process.role, process.pid): process.cpu_seconds for process in host.processes.list_processes().values()}
    seconds["host", 0] = sum(int(row[index]) for row in rows for index in BUSY_INDICES) / ticks_per_second
    seconds["stolen", 0] = sum(int(row[STOLEN_INDEX]) for row in rows) / ticks_per_second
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
    """Returns the counters of the host's relay or scan servers, without the labels that name the node."""
    counters: Counter[str] = Counter()
    for node in host.nodes:
        page = fetch_monitoring_page(node, "/metrics") if node.role in ("relay", "scan") else None
        for name, labels, value in re.findall(r"^tpir_(\w+)_total\{(.*)\} (\d+)$", page or "", re.MULTILINE):
            values = [
                value for label, value in re.findall(r'(\w+)="(.*?)"', labels) if label not in ("role", "operator")
            ]
            counters[":".join([node.role, name, *values])] += int(value)
    return counters
