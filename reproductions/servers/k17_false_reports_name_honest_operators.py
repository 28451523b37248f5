"""K17: anonymous reports from several clients make a server advise readers to avoid two honest operators.

Each loopback connection counts as a client. With --control, all reports use one connection.
"""

import http.client
import ssl

from fixture.cluster import Cluster, run_scenario
from fixture.scenario import IS_CONTROL, Verdict, require_condition

REPORT_COUNT = 30
# The protocol version, and a list of two operators.
REPORT = bytes([2, 2, 1, 2])


def send_request(connection: http.client.HTTPSConnection, path: str, body: bytes) -> str | None:
    """Returns the reply's advice."""
    connection.request("POST", path, body)
    response = connection.getresponse()
    response.read()
    require_condition(response.status == 200, f"{path} returned status {response.status}")
    return response.getheader("tpir-advice")


def send_reports(cluster: Cluster) -> Verdict:
    cluster.create_local("--synthetic", "100x100")
    cluster.start_and_wait()
    name = "scan-3-r0-s0"
    context = ssl.create_default_context(cafile=cluster.directory / name / "ca.crt")
    context.check_hostname = False
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    reader, *connections = (
        http.client.HTTPSConnection(cluster.read_setting(name, "listen"), timeout=10, context=context)
        for _ in range(1 + (1 if IS_CONTROL else REPORT_COUNT))
    )
    for connection in (reader, *connections):
        connection.connect()
    for index in range(REPORT_COUNT):
        send_request(connections[index % len(connections)], "/v1/report", REPORT)
    advice = require_condition(send_request(reader, "/v1/head", b""), "the head reply has no advice header")
    return "suspect" in advice, advice


run_scenario(send_reports, Cluster())
