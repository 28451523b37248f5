"""K17: anonymous reports from several clients make a server advise readers to avoid two honest operators.

Each loopback connection counts as a client. With --control, all reports use one connection.
"""

from cluster_support import IS_CONTROL, Cluster, Http2Connection, SetupError, connect_tls, run_scenario

REPORT_COUNT = 30
# The protocol version, and a list of two operators.
REPORT = bytes([2, 2, 1, 2])


def send_reports(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_local("--synthetic", "100x100")
    cluster.start_nodes()
    address = cluster.get_address("scan-3-r0-s0")
    connections = [Http2Connection(address) for _ in range(1 if IS_CONTROL else REPORT_COUNT)]
    with connect_tls(address, "http/1.1") as reader:
        for index in range(REPORT_COUNT):
            connections[index % len(connections)].post("/v1/report", REPORT)
        reader.sendall(b"POST /v1/head HTTP/1.1\r\nhost: tpir.invalid\r\ncontent-length: 0\r\n\r\n")
        headers = [line for line in reader.recv(1 << 16).split(b"\r\n") if line.startswith(b"tpir-advice")]
    if not headers:
        raise SetupError("the head reply has no advice header")
    return b"suspect" in headers[0], headers[0].decode()


run_scenario(send_reports)
