"""Removing replicas by the runbook loses the history of edits that are acknowledged while the replicas are being stopped.

Promises: O10, E18. The owner makes an edit, waits until the replica that stays has it and is ready, and stops the three
replicas in index order, two seconds apart. An editor keeps working.

Cause: the replicas that leave are a majority, and acknowledge edits after the runbook's check. Release 0.3.0's runbook
lacks the comparison of the stopped replicas' versions, which this script makes.

--control stops the replica that stays last.
"""

import json
import time

from fixture.cluster import run_scenario
from fixture.deployment import Deployment
from fixture.scenario import IS_CONTROL, SetupError, Verdict, wait_until


def run_shrink(deployment: Deployment) -> Verdict:
    deployment.create_files(3)
    deployment.start_and_wait()
    version = deployment.put_record("dose", "500 mg")
    if not wait_until(lambda: deployment.read_version("publisher-0") >= version, 20):
        raise SetupError(f"publisher-0 lacks version {version}")
    deployment.wait_until_ready("publisher-0")
    first_name, *other_names = sorted(deployment.publishers, reverse=IS_CONTROL)
    deployment.terminate_nodes(first_name)
    version = deployment.put_record("dose", "5 mg")
    for name in other_names:
        time.sleep(2)
        deployment.terminate_nodes(name)
    newest_name = max(deployment.publishers, key=lambda name: deployment.find_stored_position(name)[0])
    if newest_name != "publisher-0":
        deployment.copy_file(f"{newest_name}/data/history.redb", "publisher-0/data")
    deployment.publishers = ["publisher-0"]
    deployment.write_publishers()
    (deployment.directory / "publisher-0/data/raft.redb").unlink()
    for name in deployment.mirrors:
        deployment.restart_node(name)
    deployment.start_nodes("publisher-0")
    deployment.wait_until_ready("publisher-0")
    history = json.loads(deployment.run_command("history", "dose", "--json", "--config", "owner/editor.toml").stdout)
    versions = [edit["version"] for edit in history["edits"]]
    return (
        version not in versions,
        f"version {version} was acknowledged; the history has {versions}, gaps {history['gaps']}",
    )


run_scenario(run_shrink, Deployment())
