"""F246: after "If versions were forged", an operator with a second scan replica stays down, and three such operators stop all lookups.

Promises: O12, B5; the runbook's "Lookups stop from step 3 to step 4". Every node runs. Operators 1 to 4 have added a scan replica
by the runbook, so their descriptors do not list it.

Cause: `owner publish` reaches only the listed endpoints, and the mirror exits before its other scan servers have polled the new
root document. Such a server reports the forged version to the restarted mirror (Replica::record_scan_server_version), and
HeadClaims::held_version never falls. The mirror reports no head until the genuine table passes a number that the thief chose.

--control stops the added replicas before step 3 and starts them after step 4.
"""

import shutil
import signal
import tempfile
import time
from pathlib import Path

from deployment_fixture import IS_CONTROL, Deployment, SetupError, log_message, run_scenario, wait_until
from forgery_recovery_needs_seven_mirrors import retire_stolen_key, wait_for_mirrors

ADDED_REPLICAS = {f"scan-{operator_id}b": operator_id for operator_id in range(1, 5)}
RECOVERY_TIMEOUT_SECONDS = 90


def create_forgery(deployment: Deployment) -> int:
    """Runs a copy of the stopped deployment, and keeps its mirror 7 as `forged-mirror`. Returns the forged version."""
    genuine_directory, version = deployment.directory, 0
    with tempfile.TemporaryDirectory() as directory:
        deployment.directory = Path(shutil.copytree(genuine_directory, Path(directory) / "copy"))
        try:
            deployment.start_deployment()
            while version < 500:
                deployment.restart_node(wait_until(deployment.find_leader, 30))
                version = deployment.put_record("dose", "500 mg")
            wait_for_mirrors(deployment, version)
        finally:
            deployment.stop_nodes(*deployment.processes, signal_number=signal.SIGKILL)
            copy_directory, deployment.directory = deployment.directory, genuine_directory
        shutil.copytree(copy_directory / "mirror-7", genuine_directory / "forged-mirror")
    return version


def run_procedure(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    version = deployment.put_record("dose", "5 mg")
    wait_for_mirrors(deployment, version)
    deployment.stop_nodes(*deployment.processes, signal_number=signal.SIGKILL)
    forged_version = create_forgery(deployment)
    deployment.start_deployment()
    for name, operator_id in ADDED_REPLICAS.items():
        options = ("--threads", 1, "--advertise", deployment.format_address(30 + operator_id))
        deployment.create_node("scan", name, f"operator-{operator_id}", 30 + operator_id, *options)
    deployment.start_nodes(*ADDED_REPLICAS)
    deployment.wait_for_readiness(*ADDED_REPLICAS)
    wait_for_mirrors(deployment, version + 100)
    deployment.stop_nodes("mirror-7")
    shutil.rmtree(deployment.directory / "mirror-7")
    (deployment.directory / "forged-mirror").rename(deployment.directory / "mirror-7")
    deployment.start_nodes("mirror-7")
    wait_for_mirrors(deployment, forged_version)
    time.sleep(2)
    if IS_CONTROL:
        deployment.stop_nodes(*ADDED_REPLICAS)
    if retire_stolen_key(deployment) >= forged_version:
        raise SetupError(f"a publisher has reached the forged version {forged_version}")
    if IS_CONTROL:
        deployment.start_nodes(*ADDED_REPLICAS)

    def look_up_record() -> tuple[int, str | None] | None:
        deployment.start_nodes(*deployment.list_exited_nodes())
        return deployment.get_record("dose")

    version = deployment.put_record("other", "value")
    record = wait_until(look_up_record, RECOVERY_TIMEOUT_SECONDS, 1)
    log_message("lookup:", record or deployment.last_error[:200])
    unready_names = [name for name in deployment.mirrors if not deployment.is_ready(name)]
    for name in unready_names:
        log_message(name, [line for line in deployment.read_log(name).splitlines() if "a scan server has" in line][-1:])
    return record is None or record[1] != "5 mg" or bool(unready_names), (
        f"forged version {forged_version}; put: {version}; lookup: {record}; not ready: {unready_names}"
    )


if __name__ == "__main__":
    run_scenario(run_procedure, publisher_count=3)
