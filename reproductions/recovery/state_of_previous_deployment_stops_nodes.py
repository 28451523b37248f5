"""F442: after "Every publisher and mirror disk lost", every publisher and mirror of the new deployment exits at each start.

Promises: O11, O4. The high-water mark and its .root file survive, since the documents put them on another volume. The runbook
must name them.

Cause: HighWaterMark::open and RootState::attach_file fail on another table's file, even beside an empty data directory.

The script deletes the files that the runbook's paragraph names. --control deletes all of them.
"""

from pathlib import Path

from deployment_fixture import IS_CONTROL, OPERATOR_IDS, Deployment, run_scenario, wait_until

RUNBOOK = (Path(__file__).parents[2] / "docs/runbook.md").read_text()
PROCEDURE = RUNBOOK.split("**Every publisher and mirror disk lost:**")[1].split("\n\n")[0]


def run_recreation(deployment: Deployment) -> tuple[bool, str]:
    directory = deployment.directory
    deployment.create_files()
    deployment.start_deployment()
    deployment.put_record("dose", "5 mg")
    deployment.get_record("dose")
    deployment.run_command("export", "backup.jsonl", "--config", "owner/editor.toml")
    deployment.stop_nodes(*deployment.processes)
    for name in ["owner", *deployment.publishers, *deployment.mirrors]:
        (directory / name).rename(directory / f"previous-{name}")

    addresses = ",".join(map(deployment.format_address, range(deployment.publisher_count)))
    descriptors = [f"operator-{operator_id}/descriptor.toml" for operator_id in OPERATOR_IDS]
    deployment.run_command("owner", "init", "--keys", "owner", "--publisher", addresses, *descriptors)
    if "`floor_file`" not in PROCEDURE and not IS_CONTROL:
        deployment.copy_file("previous-owner/client.floor", "owner/client.floor")
    for index, name in enumerate(deployment.publishers):
        deployment.create_node("publisher", name, "owner", index, "--replica", index)
    for operator_id in OPERATOR_IDS:
        deployment.create_node("mirror", f"mirror-{operator_id}", f"operator-{operator_id}", 10 + operator_id)
        deployment.copy_file("owner/deployment.toml", f"scan-{operator_id}/deployment.toml")
    for name in [] if IS_CONTROL or "high-water mark" in PROCEDURE else deployment.publishers + deployment.mirrors:
        for path in (directory / f"previous-{name}").glob("data.high-water-mark*"):
            path.rename(directory / name / path.name)
    options = ("--config", "publisher-0/config.toml", "--editor-config", "owner/editor.toml")
    deployment.run_command("table", "create", *options, "--import", "backup.jsonl", "--from-export")
    for name in deployment.publishers[1:] + deployment.mirrors:
        deployment.initialize_node(name)
    deployment.start_nodes(*deployment.publishers, *deployment.mirrors, *deployment.scan_servers)
    record = wait_until(lambda: deployment.get_record("dose"), 25)
    exited_names = deployment.list_exited_nodes()
    errors = [deployment.read_log(name).splitlines()[-1] for name in exited_names[-1:]] or deployment.last_error[:300]
    return record is None, f"lookup: {record}; {len(exited_names)} nodes have exited; {errors}"


run_scenario(run_recreation, publisher_count=3)
