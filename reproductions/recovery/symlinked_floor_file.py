"""Versions go backwards between two configurations that share one floor file through a symbolic link.

Promises: B4, C11 ("processes sharing `floor_file`"). No operator lies: two lag by one version, and then two others crash.

Cause: FloorFile::replace_content (crates/client/client/src/native/floor_file.rs) renames a new file over the configured path.
That replaces the link and leaves its target at the old version. The lock file is also named after the link.

--control names the target in both configurations.
"""

import re

from deployment_fixture import *


def write_client_config(deployment, name, floor_file):
    text = re.sub(
        r"^floor_file = .*\n", "", (deployment.directory / "owner/client.toml").read_text(), flags=re.MULTILINE
    )
    (deployment.directory / name).write_text(f'floor_file = "{floor_file}"\n{text}')


def run_readers(deployment):
    deployment.create_files()
    deployment.start_deployment()
    write_client_config(deployment, "direct.toml", "shared-floor.toml")
    write_client_config(deployment, "linked.toml", "shared-floor.toml" if IS_CONTROL else "link.toml")
    (deployment.directory / "link.toml").symlink_to("shared-floor.toml")
    old_version = deployment.put_record("dose", "old")
    time.sleep(1)
    deployment.get_record("dose", "direct.toml")
    for name in ("mirror-6", "mirror-7"):
        deployment.processes[name].send_signal(signal.SIGSTOP)
    new_version = deployment.put_record("dose", "new")
    time.sleep(4)
    first_result = deployment.get_record("dose", "linked.toml")
    if first_result is None and not IS_CONTROL and "link" in deployment.last_error:
        return False, f"the link is refused: {deployment.last_error}"
    if not old_version or first_result != (new_version, "new"):
        raise SetupError(f"the first lookup returned {first_result}, expected version {new_version}")
    deployment.stop_nodes("scan-1", "scan-2", signal_number=signal.SIGKILL)
    second_result = deployment.get_record("dose", "direct.toml", timeout_seconds=4)
    return second_result is not None and second_result[0] < new_version, (
        f"first: {first_result}; second: {second_result}; the link remains: {(deployment.directory / 'link.toml').is_symlink()}"
    )


run_scenario(run_readers, publisher_count=1)
