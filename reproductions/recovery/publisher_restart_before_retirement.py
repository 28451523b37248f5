"""F445: if the publishers restart between steps 1 and 3 of "If versions were forged", step 3 disowns every copy of the table.

Promises: O12, B5, B9. Their hosts lose power while the owner signs offline, and the enabled units start them again. The owner
stops them again and continues. No version is forged, and the new leader's epoch suffices without any edit.

The runbook then has the owner repeat the steps, which needs `find-manifest` to read a disowned table.

--control leaves the publishers stopped.
"""

import time

from deployment_fixture import IS_CONTROL, Deployment, log_message, run_scenario, wait_until
from forgery_recovery_needs_seven_mirrors import KEY_OPTIONS, wait_for_mirrors

FIND_ARGUMENTS = ("owner", "find-manifest", *KEY_OPTIONS, "--data-directory")


def retire_keys_at_head(deployment: Deployment) -> bool:
    """Returns whether step 1 has found the publishers' heads."""
    results = [deployment.run_command(*FIND_ARGUMENTS, f"{name}/data", check=False) for name in deployment.publishers]
    if any(result.returncode for result in results):
        log_message("step 1:", results[0].stderr)
        return False
    position = max((result.stdout for result in results), key=lambda text: int(text.split(":")[0])).strip()
    deployment.run_command("owner", "retire-signing-keys", *KEY_OPTIONS, "--manifest", position)
    return True


def publish_retirement(deployment: Deployment) -> None:
    deployment.run_command("owner", "publish", *KEY_OPTIONS, "--force")
    time.sleep(3)
    for name in deployment.publishers:
        for file_name in ("deployment.toml", "signing.key"):
            deployment.copy_file(f"owner/{file_name}", f"{name}/{file_name}")
    deployment.start_nodes(*deployment.publishers)


def run_procedure(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    version = deployment.put_record("dose", "5 mg")
    wait_for_mirrors(deployment, version)
    deployment.stop_nodes(*deployment.publishers)
    deployment.run_command("owner", "rotate-signing-key", *KEY_OPTIONS)
    assert retire_keys_at_head(deployment)
    expected_value = "5 mg" if IS_CONTROL else "6 mg"
    if not IS_CONTROL:
        deployment.start_nodes(*deployment.publishers)
        wait_for_mirrors(deployment, deployment.put_record("dose", expected_value))
        deployment.stop_nodes(*deployment.publishers)
        publish_retirement(deployment)
        for _ in range(10):
            deployment.start_nodes(*deployment.list_exited_nodes())
            time.sleep(1)
        deployment.stop_nodes(*deployment.publishers)
        if not retire_keys_at_head(deployment):
            return True, "step 1 cannot be repeated"
    publish_retirement(deployment)

    def look_up_record() -> tuple[int, str | None] | None:
        deployment.start_nodes(*deployment.list_exited_nodes())
        return deployment.get_record("dose")

    record = wait_until(look_up_record, 60, 1)
    if record is None or record[1] != expected_value:
        return True, f"lookup: {record}"
    return False, f"lookup: {record}; an edit got version {deployment.put_record('dose', '7 mg')}"


run_scenario(run_procedure, publisher_count=3)
