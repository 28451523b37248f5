"""An IP link between the servers' network namespace and the readers', with a delay and a bottleneck at each scan server."""

import fcntl
import heapq
import itertools
import multiprocessing
import os
import select
import struct
import subprocess
import time
from dataclasses import dataclass

from cluster_support import Cluster, wait_until

SERVER_HOST, READER_HOST = "10.77.0.1", "10.77.0.2"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
MAX_PACKET_BYTES = 1500
MAX_BATCH_PACKET_COUNT = 64


@dataclass(frozen=True)
class LinkShape:
    round_trip_seconds: float
    # Of each scan server, towards the readers.
    bytes_per_second: float
    # A packet that would wait longer is dropped.
    max_queue_seconds: float


def open_tunnel(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN | IFF_NO_PI))
    return descriptor


def read_packets(descriptor: int) -> list[bytes]:
    packets: list[bytes] = []
    try:
        while len(packets) < MAX_BATCH_PACKET_COUNT:
            packets.append(os.read(descriptor, MAX_PACKET_BYTES))
    except BlockingIOError:
        pass
    return packets


def relay_packets(server_tunnel: int, reader_tunnel: int, shape: LinkShape, shaped_ports: list[int]) -> None:
    idle_times = {port.to_bytes(2, "big"): 0.0 for port in shaped_ports}
    pending: list[tuple[float, int, int, bytes]] = []
    sequence = itertools.count()
    while True:
        timeout = max(0.0005, pending[0][0] - time.monotonic()) if pending else None
        for source in select.select([server_tunnel, reader_tunnel], [], [], timeout)[0]:
            target = reader_tunnel if source == server_tunnel else server_tunnel
            for packet in read_packets(source):
                sent_at = now = time.monotonic()
                source_port = packet[20:22]
                if source == server_tunnel and source_port in idle_times:
                    sent_at = max(now, idle_times[source_port]) + len(packet) / shape.bytes_per_second
                    if sent_at > now + shape.max_queue_seconds:
                        continue
                    idle_times[source_port] = sent_at
                heapq.heappush(pending, (sent_at + shape.round_trip_seconds / 2, next(sequence), target, packet))
        while pending and pending[0][0] <= time.monotonic():
            os.write(*heapq.heappop(pending)[2:])


def start_link(cluster: Cluster, shape: LinkShape, shaped_ports: list[int]) -> list[str]:
    """Returns the command prefix that runs a program on the readers' side, where loopback addresses cross the link."""
    holder = cluster.processes["namespace"] = subprocess.Popen(["unshare", "--net", "sleep", "3600"])
    namespace_path = f"/proc/{holder.pid}/ns/net"
    wait_until(lambda: os.readlink(namespace_path) != os.readlink("/proc/self/ns/net"), 10)
    # The descriptor keeps the namespace, and thus its tunnel, until the relay has exited.
    os.open(namespace_path, os.O_RDONLY)
    prefix = f"nsenter --target {holder.pid} --net"
    tunnels = open_tunnel("server"), open_tunnel("reader")
    for command in (
        "ip link set lo up",
        f"ip link set reader netns {holder.pid}",
        f"ip address add {SERVER_HOST}/24 dev server",
        "ip link set server txqueuelen 20000 up",
        f"{prefix} ip address add {READER_HOST}/24 dev reader",
        f"{prefix} ip link set reader txqueuelen 20000 up",
        "sysctl --quiet net.ipv4.conf.server.route_localnet=1",
        f"{prefix} sysctl --quiet net.ipv4.conf.reader.route_localnet=1",
        f"{prefix} ip route add 127.0.0.0/8 dev reader",
    ):
        subprocess.run(command.split(), check=True)
    arguments = (*tunnels, shape, shaped_ports)
    relay = multiprocessing.get_context("fork").Process(target=relay_packets, args=arguments, daemon=True)
    relay.start()
    # A relay that waits for a core would add a delay and bursts of its own.
    os.setpriority(os.PRIO_PROCESS, relay.pid or 0, -15)
    return prefix.split()
