"""Removing replicas by the runbook loses the history of edits that are acknowledged while the replicas are being stopped.

Promises: O10, E18. The owner makes an edit, waits until the replica that stays has it and is ready, and stops the three
replicas in index order, two seconds apart. An editor keeps working.

Cause: the replicas that leave are a majority, and acknowledge edits after the runbook's check. Release 0.3.0's runbook
lacks the comparison of the stopped replicas' versions, which this script makes.

--control stops the replica that stays last.
"""

import json
import re
import shutil
import time

from deployment_fixture import IS_CONTROL, Deployment, SetupError, run_scenario, wait_until


def run_shrink(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    version = deployment.put_record("dose", "500 mg")
    if not wait_until(lambda: deployment.read_metric("publisher-0", "tpir_publisher_version") >= version, 20):
        raise SetupError(f"publisher-0 lacks version {version}")
    deployment.wait_for_readiness("publisher-0")
    first_name, *other_names = sorted(deployment.publishers, reverse=IS_CONTROL)
    deployment.stop_nodes(first_name)
    if (version := deployment.put_record("dose", "5 mg")) is None:
        raise SetupError(deployment.last_error)
    for name in other_names:
        time.sleep(2)
        deployment.stop_nodes(name)

    def find_version(name: str) -> int:
        result = deployment.run_command("owner", "find-manifest", "--keys", "owner", "--data-directory", f"{name}/data")
        return int(result.stdout.split(":")[0])

    if (newest_name := max(deployment.publishers, key=find_version)) != "publisher-0":
        shutil.copy(deployment.directory / newest_name / "data/history.redb", deployment.directory / "publisher-0/data")
    setting = f'publishers = ["{deployment.format_address(0)}"]'
    for path in [*deployment.directory.glob("*/deployment.toml"), deployment.directory / "owner/editor.toml"]:
        path.write_text(re.sub(r"publishers = \[[^\]]*\]", setting, path.read_text()))
    (deployment.directory / "publisher-0/data/raft.redb").unlink()
    for name in deployment.mirrors:
        deployment.restart_node(name)
    deployment.start_nodes("publisher-0")
    deployment.wait_for_readiness("publisher-0")
    history = json.loads(deployment.run_command("history", "dose", "--json", "--config", "owner/editor.toml").stdout)
    versions = [edit["version"] for edit in history["edits"]]
    return (
        version not in versions,
        f"version {version} was acknowledged; the history has {versions}, gaps {history['gaps']}",
    )


run_scenario(run_shrink, publisher_count=3)
