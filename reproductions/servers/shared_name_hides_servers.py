"""F302, F303, C23, O7, O16: scan servers that advertise one DNS name are a single server to a new replica and to `owner suspend`.

Each operator has two shards behind one DNS name, which is its only endpoint and which both advertise. They find each other.

Default: operator 1 adds a replica of each shard in turn, with the runbook's command, which advertises the replica's own
name. One of them never becomes ready. Cause: `Membership::monitor_peer` discards a resolved seed as an alias unless it gives
this server's own `peer_address`. The replica keeps one connection to the shared name, and so sees one shard.

--suspend: `tpir owner suspend 3` exits with 0, and only half of the scan servers name operator 3. Cause: `list_scan_servers`
treats each name as one server.

With --control each server advertises a name of its own. Needs unshare(1), for a private hosts file.
"""

import re
import subprocess
import sys
import time

from cluster_support import (
    BASE_PORT,
    IS_CONTROL,
    Cluster,
    SetupError,
    connect_tls,
    enter_namespaces,
    run_scenario,
    run_tpir,
    wait_until,
)

OPERATOR_IDS = range(1, 8)
MAX_START_COUNT = 8
DISCOVERY_TIMEOUT = 75


def create_node(cluster: Cluster, name: str, keys: str, host: str, port: int, *options: object) -> object:
    root = cluster.directory
    run_tpir(
        *("node", "create", name.split("-")[0], "--keys", root / keys, "--dir", root / name),
        *("--deployment", root / "owner/deployment.toml"),
        *("--listen", f"{host}:{port}", "--metrics-listen", f"{host}:{port + 1}", *options),
    )
    return root / name / "config.toml"


def create_scan_server(cluster: Cluster, operator: int, index: int, host_name: str) -> str:
    name, port = f"scan-{operator}-{index}", BASE_PORT + 10 * operator + 2
    create_node(
        *(cluster, name, f"keys-{operator}", f"127.0.{operator}.{index + 1}", port),
        *("--shard", index % 2, "--shards", 2, "--threads", 1, "--device", "cpu"),
        *("--advertise", f"{host_name}.operator-{operator}.example:{port}"),
    )
    return name


def create_deployment(cluster: Cluster) -> None:
    root, hosts = cluster.directory, ["127.0.0.1 localhost"]
    for operator in OPERATOR_IDS:
        domain, port = f"operator-{operator}.example", BASE_PORT + 10 * operator
        hosts += [f"127.0.{operator}.{index + 1} scan.{domain}" for index in range(2)]
        hosts += [f"127.0.{operator}.{index + 1} scan-{index}.{domain}" for index in range(2 + MAX_START_COUNT)]
        run_tpir(
            *("operator", "init", "--keys", root / f"keys-{operator}", "--id", operator, "--name", domain),
            *("--mirror", f"127.0.0.1:{port}", "--endpoint", f"scan.{domain}:{port + 2}"),
        )
    (root / "hosts").write_text("\n".join(hosts) + "\n")
    subprocess.run(["mount", "--bind", root / "hosts", "/etc/hosts"], check=True)
    publishers = ",".join(f"127.0.0.1:{BASE_PORT + 2 * index}" for index in range(3))
    descriptors = [root / f"keys-{operator}/descriptor.toml" for operator in OPERATOR_IDS]
    run_tpir("owner", "init", "--keys", root / "owner", "--publisher", publishers, *descriptors)
    cluster.client_config, cluster.editor_config = root / "owner/client.toml", root / "owner/editor.toml"
    for index in range(3):
        port = BASE_PORT + 2 * index
        config = create_node(cluster, f"publisher-{index}", "owner", "127.0.0.1", port, "--replica", index)
        if index == 0:
            options = ("--editor-config", cluster.editor_config, "--synthetic", "2000x256")
            run_tpir("table", "create", "--config", config, *options)
        else:
            run_tpir("node", "init", "publisher", "--config", config)
    for operator in OPERATOR_IDS:
        config = create_node(cluster, f"mirror-{operator}", f"keys-{operator}", "127.0.0.1", BASE_PORT + 10 * operator)
        run_tpir("node", "init", "mirror", "--config", config)
        for index in range(2):
            create_scan_server(cluster, operator, index, f"scan-{index}" if IS_CONTROL else "scan")


def fetch_advice(cluster: Cluster, name: str) -> str:
    with connect_tls(cluster.get_address(name), "http/1.1") as connection:
        connection.sendall(b"POST /v1/head HTTP/1.1\r\nhost: tpir.invalid\r\ncontent-length: 0\r\n\r\n")
        headers = re.findall(rb"advice: ?([^\r]*)", connection.recv(1 << 16))
    if not headers:
        raise SetupError(f"{name} sent no advice header")
    return headers[0].decode()


def suspend_operator(cluster: Cluster) -> tuple[bool, str]:
    config, names = cluster.directory / "publisher-0/config.toml", cluster.list_nodes("scan")
    run_tpir("owner", "suspend", 3, "--for", "12h", "--config", config)
    advising_count = sum("suspect" in fetch_advice(cluster, name) for name in names)
    return advising_count < len(
        names
    ), f"the command exited with 0; {advising_count} of {len(names)} servers name a suspect"


def add_replicas(cluster: Cluster) -> tuple[bool, str]:
    for index in range(2, 2 + MAX_START_COUNT):
        name = create_scan_server(cluster, 1, index, f"scan-{index}")
        cluster.start_node(name)
        if not wait_until(lambda: cluster.get_metric(name, "tpir_scan_version"), 30):
            raise SetupError(f"{name} has not loaded the table")
        if not wait_until(lambda: cluster.is_ready(name), DISCOVERY_TIMEOUT):
            are_ready = cluster.is_ready("scan-1-0") and cluster.is_ready("scan-1-1")
            return (
                True,
                f"new replica {index - 1} is unready after {DISCOVERY_TIMEOUT} s; both shards ready: {are_ready}",
            )
        cluster.stop_node(name)
    return False, f"all {MAX_START_COUNT} new replicas became ready"


def run(cluster: Cluster) -> tuple[bool, str]:
    create_deployment(cluster)
    cluster.start_nodes()
    time.sleep(3)
    if refusal := cluster.look_up():
        raise SetupError(f"the first lookup was refused: {refusal}")
    return suspend_operator(cluster) if "--suspend" in sys.argv else add_replicas(cluster)


enter_namespaces("--mount")
run_scenario(run)
