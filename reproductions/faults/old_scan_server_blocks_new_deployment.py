"""After the runbook's recovery from the loss of every disk, lookups stay refused although every node has the new deployment.

Promises: O4 ("nodes start in any order"), B5, O11.

Scan servers have no disk, so they survive the loss. The owner creates a new deployment from the export and the operators'
descriptors. Each operator starts its mirror, and then restarts its scan server with the new deployment file. In between,
the old scan server has reported its version of the old table, for which the mirror now waits.
With --control, the scan servers are stopped before the mirrors start.
"""

import re
import shutil
import subprocess
import time

from tpir_cluster import TPIR, Cluster, create_records, require_condition, run_scenario, wait_until


def run_tpir(*arguments: object) -> None:
    result = subprocess.run([TPIR, *map(str, arguments)], capture_output=True, text=True, timeout=120)
    require_condition(result.returncode == 0, f"tpir {arguments[:2]} exited with {result.returncode}: {result.stderr}")


def run_recovery_from_export(is_control: bool) -> tuple[bool, str]:
    with Cluster(create_records()) as cluster:
        cluster.start_nodes()
        for index in range(20):
            require_condition(cluster.put_record(f"key-{index}", "edited"), "an edit failed")
        export_file, owner_directory = cluster.root_directory / "export.jsonl", cluster.root_directory / "new-owner"
        run_tpir("export", export_file, "--config", cluster.editor_config)
        time.sleep(1)
        for node in cluster.publishers + cluster.mirrors + (cluster.scan_servers if is_control else []):
            node.stop_process()

        addresses = ",".join(f"127.0.0.1:{node.port}" for node in cluster.publishers)
        run_tpir(
            "owner",
            "init",
            "--keys",
            owner_directory,
            "--publisher",
            addresses,
            *sorted(cluster.directory.glob("keys/operator-*/descriptor.toml")),
        )
        deployment_file = owner_directory / "deployment.toml"
        for node in cluster.publishers + cluster.mirrors:
            shutil.rmtree(node.directory)
            keys = (
                ["--keys", cluster.directory / f"keys/operator-{node.operator}"]
                if node.operator
                else ["--keys", owner_directory, "--replica", cluster.publishers.index(node)]
            )
            run_tpir(
                "node",
                "create",
                node.role,
                *keys,
                "--deployment",
                deployment_file,
                "--dir",
                node.directory,
                "--listen",
                f"127.0.0.1:{node.port}",
                "--metrics-listen",
                node.metrics_address,
            )
            if node is cluster.publishers[0]:
                run_tpir(
                    "table",
                    "create",
                    "--config",
                    node.config_file,
                    "--editor-config",
                    owner_directory / "editor.toml",
                    "--import",
                    export_file,
                )
            else:
                run_tpir("node", "init", node.role, "--config", node.config_file)
        for node in cluster.mirrors + cluster.publishers:
            node.start_process()
        time.sleep(5)
        for node in cluster.scan_servers:
            node.stop_process()
            shutil.copy(deployment_file, node.directory)
            node.start_process()

        run_tpir("put", "after-recovery", "--value", "value", "--config", owner_directory / "editor.toml")
        wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 45)
        reply = cluster.run_lookup("key-0", owner_directory / "client.toml")
        messages = re.findall(r'"message":"([^"]*)"', (cluster.mirrors[0].directory / "node.log").read_text())
        summary = f"{sum(node.is_ready() for node in cluster.mirrors)} of 7 mirrors are ready; the lookup: {reply}; mirror 1 last logged {messages[-2:]}"
        if reply["status"] == "refused":
            for node in cluster.mirrors:
                node.stop_process()
            cluster.start_nodes()
            summary += f"; after another restart of the mirrors: {cluster.run_lookup('key-0', owner_directory / 'client.toml')['status']}"
        return reply["status"] == "refused", summary


run_scenario(run_recovery_from_export)
