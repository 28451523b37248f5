"""F442: after "Every publisher and mirror disk lost", every publisher and mirror of the new deployment exits at each start.

Promises: O11, O4. The high-water mark and its .root file survive, since the documents put them on another volume. The runbook
must name them.

Cause: HighWaterMark::open and RootState::attach_file fail on another table's file, even beside an empty data directory.

The script deletes the files that the runbook's procedure names. --control deletes all of them.
"""

from fixture.cluster import run_scenario
from fixture.deployment import Deployment
from fixture.scenario import CHECKOUT, IS_CONTROL, Verdict, wait_until

RUNBOOK = (CHECKOUT / "docs/runbook.md").read_text()
PROCEDURE = RUNBOOK.split("## Restore after a total loss\n")[1].split("\n## ")[0]


def run_recreation(deployment: Deployment) -> Verdict:
    directory = deployment.directory
    deployment.create_files(3)
    deployment.start_and_wait()
    deployment.put_record("dose", "5 mg")
    deployment.try_get_record("dose")
    deployment.run_command("export", "backup.jsonl", "--config", "owner/editor.toml")
    deployment.terminate_nodes(*deployment.processes)
    for name in ["owner", *deployment.publishers, *deployment.mirrors]:
        (directory / name).rename(directory / f"previous-{name}")

    deployment.create_owner_keys()
    if "`floor_file`" not in PROCEDURE and not IS_CONTROL:
        deployment.copy_file("previous-owner/client.floor", "owner/client.floor")
    for name in deployment.publishers + deployment.mirrors:
        deployment.create_node(name)
    for name in deployment.scan_servers:
        deployment.copy_file("owner/deployment.toml", name)
    for name in [] if IS_CONTROL or "high-water mark" in PROCEDURE else deployment.publishers + deployment.mirrors:
        for path in (directory / f"previous-{name}").glob("data.high-water-mark*"):
            path.rename(directory / name / path.name)
    deployment.create_table("--import", "backup.jsonl", "--from-export")
    deployment.start_nodes(*deployment.publishers, *deployment.mirrors, *deployment.scan_servers)
    record = wait_until(lambda: deployment.try_get_record("dose"), 25)
    exited_names = deployment.list_exited_nodes()
    errors = [deployment.read_log(name).splitlines()[-1] for name in exited_names[-1:]] or deployment.last_error[:300]
    return record is None, f"lookup: {record}; {len(exited_names)} nodes have exited; {errors}"


run_scenario(run_recreation, Deployment())
