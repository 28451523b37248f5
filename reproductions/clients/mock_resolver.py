"""Name servers on loopback addresses, and commands that use them. Needs root and a private network namespace."""

import socket
import subprocess
import threading
from collections.abc import Callable
from pathlib import Path

from client_test_support import Cluster

TYPE_A = b"\x00\x01"
LOOPBACK_ANSWER = b"\xc0\x0c\x00\x01\x00\x01\x00\x00\x00\x3c\x00\x04\x7f\x00\x00\x01"


def start_name_server(address: str, is_answered: Callable[[bytes], bool]) -> None:
    """Resolves a name to 127.0.0.1 if `is_answered` holds for the question, and otherwise stays silent."""
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind((address, 53))

    def serve_queries() -> None:
        while True:
            query, sender = server.recvfrom(512)
            question = query[12 : query.index(b"\0", 12) + 5]
            if is_answered(question):
                answer = LOOPBACK_ANSWER if question[-4:-2] == TYPE_A else b""
                server.sendto(
                    query[:2] + b"\x81\x80\0\1\0" + bytes([bool(answer)]) + bytes(4) + question + answer, sender
                )

    threading.Thread(target=serve_queries, daemon=True).start()


def write_named_config(cluster: Cluster) -> Path:
    """Returns a client configuration in which operator N has the host name scan.operator-N.test."""
    endpoints = {operator_id: cluster.get_endpoints(operator_id)[0] for operator_id in range(1, 8)}
    names = {
        endpoint: endpoint.replace("127.0.0.1", f"scan.operator-{operator_id}.test")
        for operator_id, endpoint in endpoints.items()
    }
    return Path(cluster.write_client_config("named", names))


def run_with_name_servers(
    cluster: Cluster, addresses: list[str], command: list[str]
) -> subprocess.CompletedProcess[str]:
    """Replaces /etc/resolv.conf in a private mount namespace. The resolver keeps its default timeouts."""
    path = cluster.directory / "resolv.conf"
    path.write_text("".join(f"nameserver {address}\n" for address in addresses))
    wrapper = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/resolv.conf && exec "$@"', str(path)]
    return subprocess.run(wrapper + command, capture_output=True, text=True, timeout=150)
