"""One edit request within the documented limits stops all edits if the links between publishers have 40 Mbit/s.

Promises: R4 (edits work with a connected majority and five mirrors), E8 (a request may replace 96 MiB).
Cause: the request becomes one Raft entry that holds the replaced records, and every append has the same 30 s timeout
whatever its size (RPC_TIMEOUT in crates/owner/publisher/src/raft/network.rs). The leader cancels both transfers shortly
before they end, and starts them again without limit. Heartbeats use other connections, so it stays the leader.

With --control, the same records are deleted in ten requests over the same links.
"""

import http.client
import json
import ssl
import time
import tomllib

from local_cluster import (
    BASE_PORT,
    IS_CONTROL,
    PUBLISHERS,
    RateLimiter,
    require_success,
    run_main,
    start_cluster,
    start_proxy,
)

RECORD_COUNT, VALUE_BYTES = 10_000, 9000
UPLINK_BYTES_PER_SECOND = 5_000_000
TIMEOUT_SECONDS = 130


def get_listen_port(cluster, node_name):
    return int(cluster.read_config(node_name)["node"]["listen"].rsplit(":", 1)[1])


def limit_publisher_uplinks(cluster):
    """Sends each publisher's requests to the others through one rate limiter. Returns the limiters by node name."""
    limiters = {name: RateLimiter(UPLINK_BYTES_PER_SECOND) for name in PUBLISHERS}
    proxy_ports = iter(range(BASE_PORT + 80, BASE_PORT + 100))
    for name in PUBLISHERS:
        cluster.stop_node(name)
        path = cluster.directory / name / "deployment.toml"
        text = path.read_text()
        for peer_name in set(PUBLISHERS) - {name}:
            port, proxy_port = get_listen_port(cluster, peer_name), next(proxy_ports)
            start_proxy(proxy_port, port, limiters[name])
            text = text.replace(f':{port}"', f':{proxy_port}"')
        path.write_text(text)
    require_success(cluster.start_nodes())
    return limiters


def delete_records(cluster, leader, indices):
    """Returns the HTTP status and the reply of one request."""
    config = tomllib.loads(cluster.editor_config.read_text())
    context = ssl.create_default_context(cadata=config["owner_ca_certificate_pem"])
    context.check_hostname = False
    connection = http.client.HTTPSConnection("127.0.0.1", get_listen_port(cluster, leader), context=context, timeout=60)
    body = json.dumps({"operations": [{"op": "delete", "key": f"key-{index}"} for index in indices]})
    connection.request(
        "POST", "/v1/edits", body, {"Authorization": f"Bearer {config['token']}", "Content-Type": "application/json"}
    )
    response = connection.getresponse()
    return response.status, response.read().decode()


def check_edits():
    with start_cluster("--synthetic", f"{RECORD_COUNT}x{VALUE_BYTES}") as cluster:
        limiters = limit_publisher_uplinks(cluster)
        require_success(cluster.run_editor("put", "before-request", "--value", "text"))
        leader, started_at = cluster.wait_for_leader(), time.monotonic()
        operation_count = RECORD_COUNT // 10 if IS_CONTROL else RECORD_COUNT
        for first_index in range(0, RECORD_COUNT, operation_count):
            print(delete_records(cluster, leader, range(first_index, first_index + operation_count)))
        while True:
            result = cluster.run_editor("put", "after-request", "--value", "text")
            elapsed_seconds = time.monotonic() - started_at
            if result.returncode == 0 or elapsed_seconds > TIMEOUT_SECONDS:
                break
        outcome = "a put was acknowledged" if result.returncode == 0 else "no put was acknowledged"
        message = (
            f"{outcome} {elapsed_seconds:.0f} s after the request; {leader} has sent "
            f"{limiters[leader].total_bytes // 10**6} MB to its followers; leader: {cluster.find_leader()}"
        )
        return result.returncode != 0, message


run_main(check_edits)
