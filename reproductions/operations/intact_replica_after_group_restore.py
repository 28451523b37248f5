"""After four replicas are restored from backups, the fifth, whose disk is intact, exits at every start.

Promises: R2, R6, O10. replication.md permits this: "Start a replica from a backup only while each other one is reachable
or stopped". The fifth replica is stopped, and holds the only copy of the history since the backups.

Cause: the four elect a leader without the entries that the fifth has committed and compacted. When it returns, openraft
truncates nothing below its commit index, so the log store (crates/owner/publisher/src/raft/log_store.rs, start_write)
fails with "appended entry ...; expected index ...". Nothing resets a log that has diverged.

--control starts all five replicas together.
"""

from deployment_fixture import *

INTACT_REPLICA = "publisher-4"


def put_records(deployment, prefix, record_count):
    for index in range(record_count):
        if deployment.put_record(f"{prefix}-{index}", "value") is None:
            raise SetupError(deployment.last_error)


def run_restore(deployment):
    deployment.create_files()
    deployment.start_deployment()
    restored_replicas = deployment.publishers[:4]
    put_records(deployment, "before", 5)
    for name in restored_replicas:
        deployment.stop_nodes(name)
        shutil.copytree(deployment.directory / name / "data", deployment.directory / f"backup-{name}")
        deployment.start_nodes(name)
        deployment.wait_for_readiness(name)
    put_records(deployment, "later", 200)

    deployment.stop_nodes(*deployment.publishers, signal_number=signal.SIGKILL)
    for name in restored_replicas:
        shutil.rmtree(deployment.directory / name / "data")
        shutil.copytree(deployment.directory / f"backup-{name}", deployment.directory / name / "data")
    # Restored replicas wait for every other one, so an empty replacement stands in until the intact host returns.
    node_directory, intact_directory = deployment.directory / INTACT_REPLICA, deployment.directory / "intact"
    if not IS_CONTROL:
        node_directory.rename(intact_directory)
        shutil.copytree(intact_directory, node_directory)
        deployment.erase_disk(INTACT_REPLICA)
    deployment.start_nodes(*deployment.publishers)
    deployment.wait_for_readiness(*deployment.publishers)
    if not IS_CONTROL:
        deployment.stop_nodes(INTACT_REPLICA)
        shutil.rmtree(node_directory)
        intact_directory.rename(node_directory)
    put_records(deployment, "restored", 3)
    # Two more terms, so that the group's term exceeds that of the intact replica, which then cannot win an election.
    for _ in range(2):
        deployment.restart_node(wait_until(deployment.find_leader, 20))
        put_records(deployment, "restarted", 1)

    errors = []
    for _ in range(5):
        if INTACT_REPLICA not in deployment.processes:
            deployment.start_nodes(INTACT_REPLICA)
        put_records(deployment, "probe", 2)
        if wait_until(deployment.list_exited_nodes, 4):
            errors += [
                f"{name}: {deployment.read_log(name).splitlines()[-1]}" for name in deployment.list_exited_nodes()
            ]
            deployment.processes.pop(INTACT_REPLICA).kill()
    versions = {deployment.read_metric(name, "tpir_publisher_version") for name in deployment.publishers}
    return bool(errors) or len(
        versions
    ) > 1, f"{len(errors)} exits in 5 rounds; replica versions {versions}; {errors[-1:]}"


run_scenario(run_restore)
