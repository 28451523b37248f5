"""F150: no alert fires while two of five replicas are cut off from the others, and `tpir status` reports no margin.

Promise: O19. Runs `$PROMETHEUS` (default: prometheus) with the checkout's alerts.yml; needs nft and its own network
namespace. --control stops the two replicas instead.
"""

import json
import os
import subprocess
import time
import urllib.request

from deployment_fixture import IS_CONTROL, Deployment, SetupError, run_scenario, wait_until

ALERT_NAME = "TpirPublisherHasNoMargin"


def list_active_alerts(address: str) -> list[str]:
    """Includes the pending alerts, so that the test need not wait for their `for` periods."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    reply = json.load(opener.open(f"http://{address}/api/v1/alerts", timeout=10))
    return sorted({alert["labels"]["alertname"] for alert in reply["data"]["alerts"]})


def start_prometheus(deployment: Deployment, address: str) -> None:
    targets = [f"127.0.0.1:{deployment.metrics_ports[name]}" for name in deployment.publishers]
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [os.path.join(os.environ["TPIR_CHECKOUT"], "deploy/prometheus/alerts.yml")],
        "scrape_configs": [
            {"job_name": "tpir", "static_configs": [{"targets": targets, "labels": {"service": "publisher"}}]}
        ],
    }
    (deployment.directory / "prometheus.yml").write_text(json.dumps(config))
    command = [
        os.environ.get("PROMETHEUS", "prometheus"),
        "--config.file=prometheus.yml",
        f"--web.listen-address={address}",
    ]
    deployment.processes["prometheus"] = subprocess.Popen(command, cwd=deployment.directory, stderr=subprocess.DEVNULL)


def observe_alerts(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    address = deployment.format_address(99)
    start_prometheus(deployment, address)
    if deployment.put_record("dose", "5 mg") is None:
        raise SetupError(deployment.last_error)
    followers = [name for name in deployment.publishers if name != deployment.find_leader()][:2]
    if IS_CONTROL:
        deployment.stop_nodes(*followers)
    else:
        ports = ", ".join(str(deployment.base_port + deployment.publishers.index(name)) for name in followers)
        rules = f"table inet fault {{\nchain input {{\ntype filter hook input priority 0;\ntcp dport {{ {ports} }} drop\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    if not wait_until(lambda: deployment.run_status().returncode == 5, 40, 1):
        raise SetupError("tpir status does not exit with 5")
    time.sleep(15)
    is_active = wait_until(lambda: ALERT_NAME in list_active_alerts(address), 45, 1)
    return (
        not is_active,
        f"status exits with {deployment.run_status().returncode}; active alerts: {list_active_alerts(address)}",
    )


run_scenario(observe_alerts)
