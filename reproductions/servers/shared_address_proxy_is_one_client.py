"""F305, C16: behind a load balancer in 100.64.0.0/10, readers' reports never name a liar.

A scan server gets 10 reports a second, each on its own connection, all from the address of a TCP load balancer. The
documents count only a public address as one client. RFC 6598's range is not public, and cloud load balancers, Kubernetes
networks and VPNs use it.

Cause: `ClientId::identify_connection` exempts only `is_private()`, loopback and link-local addresses. The delay meters and
the link limiter need ten such ids too.

With --control the load balancer has an address in 10.0.0.0/8. Needs unshare(1) and iproute2.
"""

import re
import socket
import ssl
import subprocess
import time

from cluster_support import IS_CONTROL, Cluster, SetupError, enter_namespaces, run_scenario

PROXY_ADDRESS = "10.64.0.1" if IS_CONTROL else "100.64.0.1"
REPORT_COUNT = 100
REPORT_OF_OPERATOR_3 = bytes([2, 1, 3])


def post_request(address: tuple[str, int], path: str, body: bytes) -> bytes:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    stream = socket.create_connection(address, 10, source_address=(PROXY_ADDRESS, 0))
    with context.wrap_socket(stream, server_hostname="tpir.invalid") as connection:
        head = f"POST {path} HTTP/1.1\r\nhost: tpir.invalid\r\ncontent-length: {len(body)}\r\n\r\n"
        connection.sendall(head.encode() + body)
        reply = connection.recv(1 << 16)
    if not reply.startswith(b"HTTP/1.1 200"):
        raise SetupError(f"{path} replied {reply[:300]!r}")
    return reply


def run(cluster: Cluster) -> tuple[bool, str]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["ip", "address", "add", f"{PROXY_ADDRESS}/32", "dev", "lo"], check=True)
    cluster.create_local("--synthetic", "100x100")
    cluster.start_nodes()
    address = cluster.get_address("scan-1-r0-s0")
    for _ in range(REPORT_COUNT):
        post_request(address, "/v1/report", REPORT_OF_OPERATOR_3)
        time.sleep(0.1)
    advice = re.findall(rb"advice: ?([^\r]*)", post_request(address, "/v1/head", b""))[0].decode()
    return "suspect" not in advice, f"after {REPORT_COUNT} reports through {PROXY_ADDRESS}, the advice is {advice!r}"


enter_namespaces("--net")
run_scenario(run)
