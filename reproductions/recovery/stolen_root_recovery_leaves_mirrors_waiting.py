"""F441: after the runbook's recovery from a stolen root key, no mirror starts and every lookup is refused.

Promises: O13, B5. The thief's root document delegates to a signing key of its own, and the mirrors take a version of that key.

Cause: no document of the owner names that key, so Store::open and HighWaterMark::open fail with UnknownSigningKey, and
retry_until_key_is_known waits without limit. The runbook has such a node erased with its high-water mark.

--control publishes the thief's document, but no forged version.
"""

import shutil
import tempfile
from pathlib import Path

from fixture.cluster import run_scenario
from fixture.deployment import KEY_OPTIONS, Deployment
from fixture.scenario import IS_CONTROL, Verdict, wait_until

RECOVERY_TIMEOUT_SECONDS = 60


def create_forgery(deployment: Deployment) -> int:
    """Runs a copy of the stopped deployment with a new signing key. Keeps `thief` and `forged-mirror`; returns the version."""
    genuine_directory = deployment.directory
    with tempfile.TemporaryDirectory() as directory:
        deployment.directory = Path(shutil.copytree(genuine_directory, Path(directory) / "copy"))
        deployment.editor_config = deployment.directory / "owner/editor.toml"
        try:
            deployment.run_command("owner", "rotate-signing-key", *KEY_OPTIONS)
            for name in deployment.publishers:
                for file_name in ("deployment.toml", "signing.key"):
                    deployment.copy_file(f"owner/{file_name}", f"{name}/{file_name}")
            deployment.start_and_wait()
            version = [deployment.put_record("dose", "500 mg") for _ in range(3)][-1]
            deployment.wait_for_mirrors(version)
        finally:
            deployment.stop_nodes(*deployment.processes)
            copy_directory, deployment.directory = deployment.directory, genuine_directory
            deployment.editor_config = genuine_directory / "owner/editor.toml"
        shutil.copytree(copy_directory / "mirror-7", genuine_directory / "forged-mirror")
        shutil.copytree(copy_directory / "owner", genuine_directory / "thief")
    return version


def erase_if_waiting(deployment: Deployment, name: str) -> None:
    def is_waiting() -> bool:
        return "waiting for a newer root document" in deployment.read_log(name)

    wait_until(lambda: is_waiting() or deployment.is_ready(name), RECOVERY_TIMEOUT_SECONDS)
    if is_waiting():
        deployment.terminate_nodes(name)
        (deployment.directory / name / "data.high-water-mark").unlink()
        deployment.replace_disk(name, loses_mark=False)
        deployment.start_nodes(name)


def run_recovery(deployment: Deployment) -> Verdict:
    deployment.create_files(3)
    deployment.start_and_wait()
    version = deployment.put_record("dose", "5 mg")
    deployment.wait_for_mirrors(version)
    deployment.stop_nodes(*deployment.processes)
    forged_version = create_forgery(deployment)
    deployment.start_and_wait()
    deployment.wait_for_mirrors(version + 100)
    deployment.run_command("owner", "publish", "--keys", "thief")
    if not IS_CONTROL:
        deployment.terminate_nodes("mirror-7")
        shutil.rmtree(deployment.directory / "mirror-7")
        (deployment.directory / "forged-mirror").rename(deployment.directory / "mirror-7")
        deployment.start_nodes("mirror-7")
        deployment.wait_for_mirrors(forged_version)

    deployment.run_command("owner", "rotate-root-key", *KEY_OPTIONS, "--new-root-key", "new-root.key")
    names = list(deployment.processes)
    deployment.terminate_nodes(*names)
    for name in names:
        deployment.copy_file("owner/deployment.toml", f"{name}/deployment.toml")
    for path in deployment.directory.glob("*/*.root"):
        path.unlink()
    deployment.start_nodes(*names)
    for name in deployment.mirrors:
        erase_if_waiting(deployment, name)

    def look_up_record() -> tuple[int, str | None] | None:
        deployment.start_nodes(*deployment.list_exited_nodes())
        return deployment.try_get_record("dose")

    record = wait_until(look_up_record, RECOVERY_TIMEOUT_SECONDS, 1)
    ready_count = sum(map(deployment.is_ready, deployment.mirrors))
    message = f"lookup: {record}; {ready_count} mirrors are ready; {deployment.read_log('mirror-1').splitlines()[-1]}"
    return record is None or record[1] != "5 mg", message


run_scenario(run_recovery, Deployment())
