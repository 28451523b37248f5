"""F644, O9 and O12: a mirror that was absent from the migration never migrates once the signing key has been rotated.

The runbook says "The absent mirror migrates when it starts", tells a migrated deployment to rotate both keys, and says that
"operators change no file". Cause: open_mirror_store (crates/core/migration/src/download.rs) waits for a table that verifies,
and nothing fetches a newer root document meanwhile.

--control rotates no key.
"""

import os
import re

from deployment_fixture import IS_CONTROL, TPIR, Deployment, SetupError, run_scenario, wait_until


def repeat_command(deployment: Deployment, *arguments: str) -> None:
    if not wait_until(lambda: not deployment.run_command(*arguments, check=False).returncode, 30, 1):
        deployment.run_command(*arguments)


def migrate_without_last_mirror(deployment: Deployment) -> None:
    deployment.stop_nodes(*deployment.processes)
    deployment.binary = TPIR
    deployment.start_nodes(*deployment.publishers[1:])
    repeat_command(deployment, "migrate", "publisher", "--config", "publisher-0/config.toml")
    deployment.start_nodes("publisher-0", *deployment.mirrors[:-1], *deployment.scan_servers[:-1])
    arguments = ("table", "recover", "--config", "publisher-0/config.toml")
    pattern = re.compile(r"operators \[7\].*--accept-loss-after (\d+)", re.DOTALL)
    match = wait_until(lambda: pattern.search(deployment.run_command(*arguments, check=False).stdout), 60)
    if not match:
        raise SetupError("no leader waits for operator 7 alone")
    deployment.run_command(*arguments, "--accept-loss-after", match[1])
    deployment.wait_for_readiness(*deployment.processes)


def rotate_keys(deployment: Deployment) -> None:
    root_options = ("--keys", "owner", "--root-key", "root.key")
    deployment.run_command("owner", "rotate-root-key", "--keys", "owner", "--new-root-key", "root.key")
    deployment.run_command("owner", "rotate-signing-key", *root_options)
    deployment.run_command("owner", "publish", "--keys", "owner")
    for name in deployment.publishers:
        deployment.copy_file("owner/signing.key", f"{name}/signing.key")
        deployment.restart_node(name)
    deployment.put_record("dose", "5 mg")
    repeat_command(deployment, "owner", "retire-signing-keys", *root_options)
    repeat_command(deployment, "owner", "publish", "--keys", "owner")


def run_migration(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    migrate_without_last_mirror(deployment)
    if not IS_CONTROL:
        rotate_keys(deployment)
    for _ in range(2):
        deployment.start_nodes("mirror-7")
        if wait_until(lambda: deployment.is_ready("mirror-7"), 30):
            return False, "the absent mirror has migrated"
        deployment.stop_nodes("mirror-7")
    return True, f"the mirror is not ready after two starts: {deployment.read_log('mirror-7')[-500:]}"


run_scenario(run_migration, binary=os.environ["TPIR_0_1_0"], publisher_count=3)
