"""F248: a mirror that has counted a forged acknowledgment reports no head even after "If versions were forged" has retired its key.

Promises: O12, B5; replication.md's "Acknowledgments of a retired key are ignored". Operator 7 offers a forged fork for ten
seconds. No other mirror takes the table, but each stores its acknowledgment. Four mirrors restart before the procedure.

Cause: CatchUp::new (crates/operator/mirror/src/replica.rs) copies the acknowledged version into HeadClaims, where it never falls.
A mirror with a genuine table does not exit in step 3.

--control restarts those mirrors after the procedure instead.
"""

import signal
import time

from deployment_fixture import IS_CONTROL, Deployment, SetupError, log_message, run_scenario, wait_until
from forged_scan_replica_silences_mirror import create_forgery
from forgery_recovery_needs_seven_mirrors import retire_stolen_key, wait_for_mirrors

RESTARTED_MIRRORS = ("mirror-1", "mirror-2", "mirror-3", "mirror-7")
RECOVERY_TIMEOUT_SECONDS = 60
LEASE_SECONDS = 30


def swap_mirror_directory(deployment: Deployment, source: str, destination: str) -> None:
    deployment.stop_nodes("mirror-7", "scan-7")
    (deployment.directory / "mirror-7").rename(deployment.directory / destination)
    (deployment.directory / source).rename(deployment.directory / "mirror-7")
    deployment.start_nodes("mirror-7", "scan-7")


def run_procedure(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    wait_for_mirrors(deployment, deployment.put_record("dose", "5 mg"))
    deployment.stop_nodes(*deployment.processes, signal_number=signal.SIGKILL)
    forged_version = create_forgery(deployment)
    deployment.start_deployment()
    wait_for_mirrors(deployment, deployment.put_record("leaflet", "text"))
    swap_mirror_directory(deployment, "forged-mirror", "genuine-mirror")
    time.sleep(10)
    swap_mirror_directory(deployment, "genuine-mirror", "forged-mirror")
    if IS_CONTROL:
        retire_stolen_key(deployment)
    deployment.stop_nodes(*RESTARTED_MIRRORS)
    deployment.start_nodes(*RESTARTED_MIRRORS)
    if not IS_CONTROL:
        time.sleep(2)
        retire_stolen_key(deployment)
    version = deployment.put_record("other", "value")
    if version is None or version >= forged_version:
        raise SetupError(f"the edit after the procedure has version {version}; expected less than {forged_version}")
    time.sleep(LEASE_SECONDS)
    record = wait_until(lambda: deployment.get_record("dose"), RECOVERY_TIMEOUT_SECONDS, 1)
    log_message("lookup:", record or deployment.last_error[:200], "exited:", deployment.list_exited_nodes())
    unready_names = [name for name in deployment.mirrors if not deployment.is_ready(name)]
    return (
        record is None,
        f"forged version {forged_version}; put: {version}; lookup: {record}; not ready: {unready_names}",
    )


run_scenario(run_procedure, publisher_count=3)
