"""B5, O19: one large edit request stops a scan server for good if its mirror's link needs over 25 s for the version.

Three scan servers reach their mirrors at LINK_BYTES_PER_SECOND, which is enough to load the table and to follow ordinary
edits. One valid request then replaces 10,000 records in one version, whose delta takes over 25 s on that link. The scan
servers give up after 25 s, and request the same delta again, for ever. They lose their leases and stay unready, although
a restart would load the table in about 40 s.

Cause: `Feed::poll_mirror` puts `MESSAGE_TIMEOUT` on the whole reply instead of on a pause in it, a reply holds at least one
whole version (up to 256 MiB of rows), and a failed poll never falls back to a load.

With --control the request replaces 100 records.
"""

import base64
import http.client
import json
import os
import time
import tomllib

from cluster_support import BASE_PORT, IS_CONTROL, DelayProxy, SetupError, connect_tls, run_scenario, wait_until

LINK_BYTES_PER_SECOND = 1_250_000
RECORD_COUNT = 100 if IS_CONTROL else 10_000
SERVERS = [f"scan-{operator}-r0-s0" for operator in (1, 2, 3)]
RECOVERY_TIMEOUT = 130


def replace_records(cluster):
    operations = [
        {"op": "put", "key": f"key-{index}", "value_base64": base64.b64encode(os.urandom(200)).decode()}
        for index in range(RECORD_COUNT)
    ]
    headers = {
        "Authorization": "Bearer " + tomllib.loads(cluster.editor_config.read_text())["token"],
        "Content-Type": "application/json",
        "Idempotency-Key": "replacement",
    }
    for name in cluster.list_nodes("publisher"):
        connection = http.client.HTTPConnection("tpir.invalid")
        connection.sock = connect_tls(cluster.get_address(name), "http/1.1")
        connection.sock.settimeout(60)
        try:
            connection.request("POST", "/v1/edits", json.dumps({"operations": operations}), headers)
            response = connection.getresponse()
            body = response.read()
        except OSError as error:
            body = repr(error)
            continue
        if response.status == 200:
            return json.loads(body)["version"]
    raise SetupError(f"no publisher applied the request: {body}")


def run(cluster):
    cluster.create_local("--synthetic", "70000x1024", "--row-bytes", 16384)
    proxies = []
    for operator, name in enumerate(SERVERS, 1):
        port = BASE_PORT + 90 + operator
        proxies.append(DelayProxy(port, cluster.get_address(f"mirror-{operator}")))
        cluster.edit_config(
            name, lambda text: text.replace("[scan]\n", f'[scan]\nmirror_address = "127.0.0.1:{port}"\n')
        )
        proxies[-1].bytes_per_second = LINK_BYTES_PER_SECOND
    started_at = time.monotonic()
    cluster.start_nodes()
    print(f"all nodes were ready after {time.monotonic() - started_at:.0f} s", flush=True)
    version = replace_records(cluster)

    def is_current(name):
        return cluster.is_ready(name) and cluster.get_metric(name, "tpir_scan_version") >= version

    wait_until(lambda: all(map(is_current, SERVERS)), RECOVERY_TIMEOUT, 1)
    stalled = [name for name in SERVERS if not is_current(name)]
    print((cluster.directory / SERVERS[0] / "node.log").read_text().splitlines()[-1])
    return bool(stalled), (
        f"up to {RECOVERY_TIMEOUT} s after version {version}, {stalled} do not serve it; "
        f"lookup: {cluster.look_up() or 'succeeded'}"
    )


run_scenario(run)
