"""Promises B5, C13, L11: lookups succeed while five operators are honest and reachable.

The operators' names have an A and an AAAA record. The reader has no IPv6 route and a round trip of 300 ms. Every lookup
of the Node.js client is refused as `unavailable`, while `tpir get` succeeds with the same configuration. The control
has a round trip of 200 ms. Needs root, /dev/net/tun and `unshare`. Run it in its own network namespace.
"""

import asyncio
import fcntl
import json
import os
import struct
import subprocess
import threading
from pathlib import Path

from client_test_support import IS_CONTROL, TPIR, build_node_command, run_main, start_cluster

ROUND_TRIP_SECONDS = 0.2 if IS_CONTROL else 0.3
LOCAL_ADDRESS, REMOTE_ADDRESS, UNROUTED_IPV6_ADDRESS = "10.77.0.1", "10.77.0.2", "fd77::2"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
LOOKUP_COUNT = 5

NODE_SOURCE = """
const client = await createClient(await loadConfig(parameters[0]));
const outcomes = [];
for (let index = 0; index < Number(parameters[1]); index++) {
  outcomes.push(await client.get("guide", { acceptsLateResult: true }).then((result) => result.status, (error) => error.code));
}
console.log(JSON.stringify(outcomes));
process.exit(0);
"""


def start_delayed_link(ports: list[int]) -> None:
    """Makes each of `ports` on 127.0.0.1 reachable at REMOTE_ADDRESS, with every IP packet delayed."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"delay0", IFF_TUN | IFF_NO_PI))
    subprocess.run(["ip", "address", "add", f"{LOCAL_ADDRESS}/24", "dev", "delay0"], check=True)
    subprocess.run(["ip", "link", "set", "delay0", "up"], check=True)
    loop = asyncio.new_event_loop()

    def reflect_packet() -> None:
        packet = os.read(descriptor, 1 << 16)
        if packet[0] >> 4 == 4:
            # Swapping the addresses preserves the IP and TCP checksums.
            swapped = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
            loop.call_later(ROUND_TRIP_SECONDS / 2, os.write, descriptor, swapped)

    async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            while data := await reader.read(1 << 16):
                writer.write(data)
        except OSError:
            pass
        writer.close()

    tasks: list[asyncio.Future[tuple[None, None]]] = []

    async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        upstream_reader, upstream_writer = await asyncio.open_connection(
            "127.0.0.1", writer.get_extra_info("sockname")[1]
        )
        tasks.append(asyncio.gather(copy_stream(reader, upstream_writer), copy_stream(upstream_reader, writer)))

    loop.add_reader(descriptor, reflect_packet)
    for port in ports:
        loop.run_until_complete(asyncio.start_server(forward_connection, LOCAL_ADDRESS, port))
    threading.Thread(target=loop.run_forever, daemon=True).start()


def run_with_hosts_file(hosts_path: Path, command: list[str]) -> subprocess.CompletedProcess[str]:
    """Replaces /etc/hosts in a private mount namespace."""
    wrapper = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', str(hosts_path)]
    return subprocess.run(wrapper + command, capture_output=True, text=True, timeout=170)


def check_behavior() -> tuple[bool, str]:
    with start_cluster(advertises_endpoints=False) as cluster:
        cluster.put_record("guide", "text")
        endpoints = [cluster.get_endpoints(operator_id)[0] for operator_id in range(1, 8)]
        ports = [int(endpoint.split(":")[1]) for endpoint in endpoints]
        names = [f"scan.operator-{operator_id}.test" for operator_id in range(1, 8)]
        start_delayed_link(ports)
        hosts_path = cluster.directory / "hosts"
        hosts_path.write_text("".join(f"{REMOTE_ADDRESS} {name}\n{UNROUTED_IPV6_ADDRESS} {name}\n" for name in names))
        replacements = {endpoint: f"{name}:{port}" for endpoint, name, port in zip(endpoints, names, ports)}
        config_path = cluster.write_client_config("named", replacements)
        native = run_with_hosts_file(hosts_path, [TPIR, "get", "guide", "--config", str(config_path)])
        if native.stdout != "text":
            raise RuntimeError(f"tpir get exited with {native.returncode}: {native.stderr}")
        outcomes = json.loads(
            run_with_hosts_file(hosts_path, build_node_command(NODE_SOURCE, config_path, LOOKUP_COUNT)).stdout
        )
    summary = f"at a round trip of {ROUND_TRIP_SECONDS} s, tpir get found the record and Node.js returned {outcomes}"
    return outcomes != ["found"] * LOOKUP_COUNT, summary


run_main(check_behavior)
