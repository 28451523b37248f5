"""C23, O7, B5: scan servers whose seed is a DNS name with several addresses may never find each other.

Each operator has two shards. Its descriptor lists one endpoint, a DNS name with the addresses of both, as the runbook
says ("add the replica to that endpoint's DNS name"). The default seed is that name. `connect_socket` picks one random
address, and `Membership::monitor_peer` keeps that connection for ever, even when the reply shows that it leads to the
server itself. If both servers have dialed themselves, neither learns of the other, and both stay unready until one is
restarted. The shards of three operators are restarted, one operator at a time, until that happens (at most 12 times).

With --control the descriptor lists one name for each server. Needs unshare(1), for a private hosts file.
"""

import signal
import subprocess
import time

from cluster_support import BASE_PORT, IS_CONTROL, SetupError, enter_namespaces, run_scenario, run_tpir, wait_until

OPERATOR_IDS = range(1, 8)
MAX_RESTART_COUNT = 12
DISCOVERY_TIMEOUT = 8
FINAL_TIMEOUT = 70


def create_deployment(cluster):
    root, hosts = cluster.directory, ["127.0.0.1 localhost"]
    for operator in OPERATOR_IDS:
        domain, port = f"operator-{operator}.example", BASE_PORT + 10 * operator
        hosts += [
            f"127.0.{operator}.{shard + 1} {name}.{domain}" for shard in (0, 1) for name in ("scan", f"scan-{shard}")
        ]
        names = ("scan-0", "scan-1") if IS_CONTROL else ("scan",)
        run_tpir(
            "operator",
            "init",
            "--keys",
            root / f"keys-{operator}",
            "--id",
            operator,
            "--name",
            domain,
            "--mirror",
            f"127.0.0.1:{port}",
            "--endpoint",
            ",".join(f"{name}.{domain}:{port + 2}" for name in names),
        )
    (root / "hosts").write_text("\n".join(hosts) + "\n")
    subprocess.run(["mount", "--bind", root / "hosts", "/etc/hosts"], check=True)
    run_tpir(
        "owner",
        "init",
        "--keys",
        root / "owner",
        "--publisher",
        ",".join(f"127.0.0.1:{BASE_PORT + 2 * index}" for index in range(3)),
        *(root / f"keys-{operator}/descriptor.toml" for operator in OPERATOR_IDS),
    )
    cluster.client_config = root / "owner/client.toml"

    def create_node(name, keys, host, port, *options):
        run_tpir(
            "node",
            "create",
            name.split("-")[0],
            "--keys",
            root / keys,
            "--dir",
            root / name,
            "--deployment",
            root / "owner/deployment.toml",
            "--listen",
            f"{host}:{port}",
            "--metrics-listen",
            f"{host}:{port + 1}",
            *options,
        )
        return root / name / "config.toml"

    for index in range(3):
        config = create_node(f"publisher-{index}", "owner", "127.0.0.1", BASE_PORT + 2 * index, "--replica", index)
        if index == 0:
            run_tpir(
                "table",
                "create",
                "--config",
                config,
                "--editor-config",
                root / "owner/editor.toml",
                "--synthetic",
                "2000x256",
            )
        else:
            run_tpir("node", "init", "publisher", "--config", config)
    for operator in OPERATOR_IDS:
        port, keys = BASE_PORT + 10 * operator, f"keys-{operator}"
        run_tpir("node", "init", "mirror", "--config", create_node(f"mirror-{operator}", keys, "127.0.0.1", port))
        for shard in (0, 1):
            create_node(
                f"scan-{operator}-{shard}",
                keys,
                f"127.0.{operator}.{shard + 1}",
                port + 2,
                "--shard",
                shard,
                "--shards",
                2,
                "--threads",
                1,
                "--device",
                "cpu",
                "--advertise",
                f"scan-{shard}.operator-{operator}.example:{port + 2}",
            )


def run(cluster):
    create_deployment(cluster)
    cluster.start_nodes(cluster.list_nodes(("publisher", "mirror")))

    def start_shards(operator):
        for name in cluster.list_nodes(f"scan-{operator}"):
            cluster.start_node(name)
            if not wait_until(lambda: cluster.get_metric(name, "tpir_scan_version"), 30):
                raise SetupError(f"{name} has not loaded the table")
            time.sleep(0.3)

    def list_unready(operators):
        return [
            operator for operator in operators if not all(map(cluster.is_ready, cluster.list_nodes(f"scan-{operator}")))
        ]

    for operator in OPERATOR_IDS:
        start_shards(operator)
    wait_until(lambda: not list_unready(OPERATOR_IDS), DISCOVERY_TIMEOUT)
    print(f"after the first start, unready operators: {list_unready(OPERATOR_IDS)}", flush=True)
    for restart_index in range(MAX_RESTART_COUNT):
        unready = list_unready(OPERATOR_IDS)
        if len(unready) >= 3:
            break
        operator = min(set(OPERATOR_IDS) - set(unready))
        for name in cluster.list_nodes(f"scan-{operator}"):
            cluster.stop_node(name, signal.SIGKILL)
        start_shards(operator)
        wait_until(lambda: not list_unready([operator]), DISCOVERY_TIMEOUT)
        print(
            f"restart {restart_index + 1} (operator {operator}): unready operators {list_unready(OPERATOR_IDS)}",
            flush=True,
        )
    wait_until(lambda: not list_unready(OPERATOR_IDS), FINAL_TIMEOUT, 1)
    unready, refusal = list_unready(OPERATOR_IDS), cluster.look_up()
    if any(process.poll() is not None for process in cluster.processes.values()):
        raise SetupError("a node has exited")
    return bool(unready), (
        f"with every process running and loaded, operators {unready} are unready after up to "
        f"{FINAL_TIMEOUT} s; lookup: {refusal or 'succeeded'}"
    )


enter_namespaces("--mount")
run_scenario(run)
