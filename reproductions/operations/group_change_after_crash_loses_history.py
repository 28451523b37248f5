"""Changing the number of replicas after an unclean stop erases the history of the newest acknowledged edits.

Promises: E18, O10. No disk is lost. "Change the publisher group" is followed while the replicas are down after a crash.

Cause: History::start_insertion (crates/owner/publisher/src/history/store.rs) commits with Durability::None and relies on
raft.redb until the next compaction or clean exit, but the runbook has the owner delete every raft.redb.

--control stops the replicas with SIGTERM. A fix in the runbook alone makes the control the documented procedure.
"""

import re

from deployment_fixture import *


def run_group_change(deployment):
    deployment.create_files()
    deployment.start_deployment()
    versions = [deployment.put_record("dose", f"{index} mg") for index in range(10)]
    if None in versions:
        raise SetupError(deployment.last_error)
    time.sleep(5)
    deployment.stop_nodes(*deployment.publishers, signal_number=signal.SIGTERM if IS_CONTROL else signal.SIGKILL)

    setting = "publishers = " + json.dumps([deployment.format_address(index) for index in range(5)])
    for path in [*deployment.directory.glob("*/deployment.toml"), deployment.directory / "owner/editor.toml"]:
        path.write_text(re.sub(r"publishers = \[.*?\]", setting, path.read_text(), flags=re.DOTALL))
    for name in deployment.publishers:
        (deployment.directory / name / "data/raft.redb").unlink()
    for index in (3, 4):
        deployment.publishers.append(f"publisher-{index}")
        deployment.create_node("publisher", f"publisher-{index}", "owner", index, "--replica", index)
        deployment.initialize_node(f"publisher-{index}")
    deployment.start_nodes(*deployment.publishers)
    for name in deployment.mirrors:
        deployment.restart_node(name)
    deployment.wait_for_readiness(*deployment.publishers)

    reply = json.loads(deployment.run_command("history", "dose", "--json", "--config", "owner/editor.toml").stdout)
    undo = deployment.run_command(
        "put", "dose", "--as-before", versions[-1], "--config", "owner/editor.toml", check=False
    )
    log_message("put --as-before:", undo.returncode, undo.stderr.strip())
    edit_count = len(reply["edits"])
    return edit_count < len(
        versions
    ), f"the history has {edit_count} of {len(versions)} acknowledged edits; gaps: {reply['gaps']}"


run_scenario(run_group_change, publisher_count=3)
