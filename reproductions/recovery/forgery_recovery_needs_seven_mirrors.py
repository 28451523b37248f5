"""After "If versions were forged", lookups and edits do not resume while one operator's mirror is down.

Promises: O12, B5, R4; the runbook's "Lookups stop from step 3 to step 4". Operator 7 serves a forgery and then goes offline.
Six honest operators and all five replicas run, and no disk is lost.

Cause: the retirement disowns both slots of each mirror's high-water mark (HighWaterMark::open), so no mirror is intact. Step 4 is
a cold start, after which MirrorTally::has_quorum needs three intact mirrors or all seven. Only a leader makes them intact.

--control leaves operator 7 running.
"""

import shutil
import signal
import tempfile
import time
from pathlib import Path

from deployment_fixture import IS_CONTROL, Deployment, SetupError, log_message, run_scenario, wait_until

KEY_OPTIONS = ("--keys", "owner")
RECOVERY_TIMEOUT_SECONDS = 90


def create_forgery(deployment: Deployment) -> int:
    """Runs a copy of the stopped deployment, and keeps its mirror 7 as `forged-mirror`. Returns the forged version."""
    genuine_directory = deployment.directory
    with tempfile.TemporaryDirectory() as directory:
        deployment.directory = Path(shutil.copytree(genuine_directory, Path(directory) / "copy"))
        try:
            deployment.start_deployment()
            version = [deployment.put_record("dose", "500 mg") for _ in range(3)][-1]
            wait_for_mirrors(deployment, version)
        finally:
            deployment.stop_nodes(*deployment.processes, signal_number=signal.SIGKILL)
            copy_directory, deployment.directory = deployment.directory, genuine_directory
        shutil.copytree(copy_directory / "mirror-7", genuine_directory / "forged-mirror")
    return version


def wait_for_mirrors(deployment: Deployment, version: int) -> None:
    def has_version(name: str) -> bool:
        return (deployment.read_metric(name, "tpir_mirror_version") or 0) >= version

    if not wait_until(lambda: all(map(has_version, deployment.mirrors)), 80):
        raise SetupError(f"the mirrors did not reach version {version}")


def retire_stolen_key(deployment: Deployment) -> int:
    """Runs steps 1 to 4, and returns the retirement version."""
    deployment.stop_nodes(*deployment.publishers)
    arguments = ("owner", "find-manifest", *KEY_OPTIONS, "--data-directory")
    positions = [deployment.run_command(*arguments, f"{name}/data").stdout.strip() for name in deployment.publishers]
    position = max(positions, key=lambda text: int(text.split(":")[0]))
    deployment.run_command("owner", "rotate-signing-key", *KEY_OPTIONS)
    deployment.run_command("owner", "retire-signing-keys", *KEY_OPTIONS, "--manifest", position)
    deployment.run_command("owner", "publish", *KEY_OPTIONS, "--force", check=False)
    # Like the systemd units, this restarts a node three seconds after step 3 made it exit.
    for _ in range(3):
        time.sleep(3)
        deployment.start_nodes(*deployment.list_exited_nodes())
    for name in deployment.publishers:
        for file_name in ("deployment.toml", "signing.key"):
            deployment.copy_file(f"owner/{file_name}", f"{name}/{file_name}")
    deployment.start_nodes(*deployment.publishers)
    return int(position.split(":")[0])


def run_procedure(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    version = deployment.put_record("dose", "5 mg")
    wait_for_mirrors(deployment, version)
    deployment.stop_nodes(*deployment.processes, signal_number=signal.SIGKILL)
    forged_version = create_forgery(deployment)
    deployment.start_deployment()
    wait_for_mirrors(deployment, version + 100)
    time.sleep(1)
    deployment.stop_nodes("mirror-7")
    shutil.rmtree(deployment.directory / "mirror-7")
    (deployment.directory / "forged-mirror").rename(deployment.directory / "mirror-7")
    deployment.start_nodes("mirror-7")
    wait_for_mirrors(deployment, forged_version)
    if not IS_CONTROL:
        deployment.stop_nodes("mirror-7", "scan-7")
    if retire_stolen_key(deployment) >= forged_version:
        raise SetupError(f"a publisher has reached the forged version {forged_version}")

    def look_up_record() -> tuple[int, str | None] | None:
        deployment.start_nodes(*deployment.list_exited_nodes())
        return deployment.get_record("dose")

    record = wait_until(look_up_record, RECOVERY_TIMEOUT_SECONDS, 1)
    log_message("lookup:", record or deployment.last_error[:200])
    version = deployment.put_record("other", "value", timeout_seconds=15)
    stall = deployment.run_command("table", "recover", "--config", "publisher-0/config.toml", check=False).stdout
    return record is None or record[
        1
    ] != "5 mg" or version is None, f"lookup: {record}; put: {version}; {stall.strip()}"


if __name__ == "__main__":
    run_scenario(run_procedure)
