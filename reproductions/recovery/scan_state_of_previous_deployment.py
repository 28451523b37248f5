"""F250: after "Every publisher and mirror disk lost", the surviving scan servers exit at every start with the new deployment file.

Promises: O11, O4. It needs one earlier root document, here a rotation of the signing key. The runbook names no file to delete.

Cause: a scan server now keeps deployment.root. RootState::attach_cache_file fails if that file has a higher serial and another
table id, although the file is only a cache. With an equal serial it is ignored.

--control publishes no root document in the first deployment.
"""

import shutil

from deployment_fixture import IS_CONTROL, OPERATOR_IDS, Deployment, run_scenario, wait_until


def run_recreation(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    deployment.put_record("dose", "5 mg")
    deployment.run_command("export", "backup.jsonl", "--config", "owner/editor.toml")
    if not IS_CONTROL:
        deployment.run_command("owner", "rotate-signing-key", "--keys", "owner")
        deployment.run_command("owner", "publish", "--keys", "owner")
    deployment.stop_nodes(*deployment.processes)
    for name in ["owner", *deployment.publishers, *deployment.mirrors]:
        shutil.rmtree(deployment.directory / name)

    addresses = ",".join(map(deployment.format_address, range(deployment.publisher_count)))
    descriptors = [f"operator-{operator_id}/descriptor.toml" for operator_id in OPERATOR_IDS]
    deployment.run_command("owner", "init", "--keys", "owner", "--publisher", addresses, *descriptors)
    for index, name in enumerate(deployment.publishers):
        deployment.create_node("publisher", name, "owner", index, "--replica", index)
    for operator_id in OPERATOR_IDS:
        deployment.create_node("mirror", f"mirror-{operator_id}", f"operator-{operator_id}", 10 + operator_id)
        deployment.copy_file("owner/deployment.toml", f"scan-{operator_id}/deployment.toml")
    options = ("--config", "publisher-0/config.toml", "--editor-config", "owner/editor.toml")
    deployment.run_command("table", "create", *options, "--import", "backup.jsonl")
    for name in deployment.publishers[1:] + deployment.mirrors:
        deployment.initialize_node(name)
    deployment.start_nodes(*deployment.publishers, *deployment.mirrors, *deployment.scan_servers)
    deployment.wait_for_readiness(*deployment.publishers, *deployment.mirrors)
    record = wait_until(lambda: deployment.get_record("dose"), 15)
    exited_names = deployment.list_exited_nodes()
    errors = [deployment.read_log(name).splitlines()[-1] for name in exited_names[:1]]
    return record is None, f"lookup: {record}; exited: {exited_names}; {errors}"


run_scenario(run_recreation, publisher_count=3)
