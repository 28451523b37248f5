"""Step 1 of "If versions were forged" makes the forgery permanent if a replica is still catching up after some downtime.

Promises: O12, B2, B9; the runbook's "in any order". No disk is lost or restored, so step 5 does not apply. No publisher holds
the forgery when step 1 begins. Afterwards lookups return the forged value, and an acknowledged import is gone.

Cause: once the other replicas have stopped, Sources::catch_up_until (crates/owner/publisher/src/catch_up.rs) takes any mirror's
head that is at least the committed version. `find-manifest` prints that head without comparing it with the Raft log.

Needs root, tc and a network namespace of its own. --control lets the replica catch up before step 1.
"""

import base64
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from deployment_fixture import IS_CONTROL, Deployment, SetupError, log_message, run_scenario, wait_until
from forgery_recovery_needs_seven_mirrors import retire_stolen_key, wait_for_mirrors

LAGGING_REPLICA = "publisher-2"
RECORD_COUNT, VALUE_BYTES = 40_000, 3000


def create_forgery(deployment: Deployment) -> int:
    """Runs a copy of the stopped deployment, and keeps its mirror 7 as `forged-mirror`. Returns the forged version."""
    genuine_directory, version = deployment.directory, 0
    with tempfile.TemporaryDirectory() as directory:
        deployment.directory = Path(shutil.copytree(genuine_directory, Path(directory) / "copy"))
        try:
            deployment.start_deployment()
            while version < 1000:
                deployment.restart_node(wait_until(deployment.find_leader, 30))
                version = deployment.put_record("dose", "500 mg")
            wait_for_mirrors(deployment, version)
        finally:
            deployment.stop_nodes(*deployment.processes, signal_number=signal.SIGKILL)
            copy_directory, deployment.directory = deployment.directory, genuine_directory
        shutil.copytree(copy_directory / "mirror-7", genuine_directory / "forged-mirror")
    return version


def limit_reply_rate(ports: list[int]) -> None:
    """Makes a copy of the table from `ports` take about 20 s. A production table takes minutes."""
    commands = [
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 50mbit quantum 65536",
    ]
    commands += [
        f"filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1" for port in ports
    ]
    for command in commands:
        subprocess.run(["tc", *command.split()], check=True)


def run_procedure(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    wait_for_mirrors(deployment, deployment.put_record("dose", "5 mg"))
    deployment.stop_nodes(*deployment.processes, signal_number=signal.SIGKILL)
    forged_version = create_forgery(deployment)
    deployment.start_deployment()

    deployment.stop_nodes(LAGGING_REPLICA)
    with open(deployment.directory / "feed.jsonl", "w") as file:
        for index in range(RECORD_COUNT):
            value = base64.b64encode(os.urandom(VALUE_BYTES)).decode()
            print(json.dumps({"key": f"guide-{index}", "value_base64": value}), file=file)
    deployment.run_command("import", "feed.jsonl", "--config", "owner/editor.toml", timeout_seconds=300)
    wait_for_mirrors(deployment, deployment.put_record("other", "value"))
    deployment.stop_nodes("mirror-7")
    shutil.rmtree(deployment.directory / "mirror-7")
    (deployment.directory / "forged-mirror").rename(deployment.directory / "mirror-7")
    deployment.start_nodes("mirror-7")
    wait_for_mirrors(deployment, forged_version)

    limit_reply_rate([deployment.base_port, deployment.base_port + 1])
    deployment.start_nodes(LAGGING_REPLICA)
    if IS_CONTROL:
        deployment.wait_for_readiness(LAGGING_REPLICA, timeout_seconds=120)
    elif not wait_until(lambda: any((deployment.directory / LAGGING_REPLICA / "data").glob("staging-*")), 30, 0.01):
        raise SetupError(f"{LAGGING_REPLICA} did not start to copy the table")
    versions = [deployment.read_metric(name, "tpir_publisher_version") for name in deployment.publishers]
    log_message("before step 1, the replicas have versions", versions)
    if max(versions) >= forged_version:
        raise SetupError("a publisher adopted the forgery before the procedure")
    deployment.stop_nodes("publisher-0", "publisher-1")
    time.sleep(5)
    retirement_version = retire_stolen_key(deployment)
    # Seven mirrors and one replica now copy the table from the limited ports.
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)

    def try_edit() -> int | None:
        deployment.start_nodes(*deployment.list_exited_nodes())
        return deployment.put_record("last", "value", timeout_seconds=5)

    if not wait_until(try_edit, 90):
        raise SetupError(deployment.last_error)
    dose, guide = (wait_until(lambda key=key: deployment.get_record(key), 60) for key in ("dose", "guide-0"))
    if dose is None or guide is None:
        raise SetupError(deployment.last_error)
    return dose[1] != "5 mg" or guide[1] is None, (
        f"forged version {forged_version}; retired at {retirement_version}; dose: {dose}; "
        f"the imported record exists: {guide[1] is not None}"
    )


run_scenario(run_procedure, publisher_count=3)
