"""F1239: `table create --editor-config` makes an `admin` token with limits from release 0.4.0 unrestricted and permanent.

Promises: E24, E25. The owner issues `admin` again with a key prefix and an expiry time, loses every disk, and restores
an export with that editor's file. It needs TPIR_0_4_0.

Cause: the limits are only in the table, and a token of release 0.4.0 lacks the suffix `-limited`.

--control issues the token with the current release.
"""

import shutil
import time

from fixture.cluster import run_scenario
from fixture.deployment import Deployment
from fixture.scenario import IS_CONTROL, TPIR, Verdict, require_condition, require_variable

LIFETIME_SECONDS = 20
OWNER_OPTIONS = ("--config", "publisher-0/config.toml")
PUT_ARGUMENTS = ("put", "dose", "--value", "5000 mg", "--config", "limited.toml")


def restore_with_limited_token(deployment: Deployment) -> Verdict:
    deployment.binary = TPIR if IS_CONTROL else require_variable("TPIR_0_4_0")
    deployment.create_files(1)
    stores = deployment.publishers + deployment.mirrors
    deployment.start_and_wait(*stores)
    deployment.put_record("dose", "5 mg")
    deployment.run_as_editor("export", "backup.jsonl")
    deployment.run_command("editor", "revoke", "admin", *OWNER_OPTIONS)
    limits = ("--prefix", "es/", "--expires-in", f"{LIFETIME_SECONDS}s")
    deployment.run_command("editor", "add", "admin", "--output", "limited.toml", *limits, *OWNER_OPTIONS)
    require_condition(deployment.run_command(*PUT_ARGUMENTS, check=False).returncode == 3, "the put was not refused")

    deployment.stop_nodes(*stores)
    for name in stores:
        shutil.rmtree(deployment.get_data_directory(name))
        for path in (deployment.directory / name).glob("data.high-water-mark*"):
            path.unlink()
    deployment.binary = TPIR
    options = ("--editor-config", "limited.toml", "--import", "backup.jsonl", "--from-export")
    if deployment.run_command("table", "create", *OWNER_OPTIONS, *options, check=False).returncode:
        require_condition("limited.toml" in deployment.last_error, deployment.last_error)
        return False, f"`table create` refused the file: {deployment.last_error}"
    for name in deployment.mirrors:
        deployment.initialize_node(name)
    deployment.start_and_wait()
    time.sleep(LIFETIME_SECONDS)
    exit_code = deployment.run_command(*PUT_ARGUMENTS, check=False).returncode
    return exit_code == 0, f"after the expiry, the put outside the prefix exits with {exit_code}"


run_scenario(restore_with_limited_token, Deployment())
