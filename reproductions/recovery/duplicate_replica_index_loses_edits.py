"""A replacement replica that is configured with the leader's `replica_index` erases acknowledged edits.

Promises: B3, B9, R1, R3, C8. One of five replicas is recreated with a wrong `--replica`, and restarted when it exits, as the
systemd unit does. No other node fails. The loss depends on timing, so the replica is recreated up to eight times.

Cause: Raft RPCs name neither their target nor a verified sender (crates/owner/publisher/src/raft/routes.rs), and nothing
compares `replica_index` with the address that reaches the process (config.rs, validate). The replica takes the leader's
heartbeat for its own committed vote, leads in the same term, and signs an epoch (head + 100) while the real leader goes on
acknowledging head + 1, head + 2, ... The mirrors then install the higher number, although it lacks acknowledged versions.

--control recreates the replica with its own index.
"""

import threading

from deployment_fixture import *

ATTEMPT_COUNT = 8
RESTART_DELAY_SECONDS = 1.5


def recreate_replica(deployment, replaced_index):
    """Returns False if `node create` refuses the index."""
    name = deployment.publishers[replaced_index]
    deployment.stop_nodes(name)
    shutil.rmtree(deployment.directory / name)
    leader_index = deployment.publishers.index(wait_until(deployment.find_leader, 20))
    try:
        deployment.create_node(
            "publisher", name, "owner", replaced_index, "--replica", replaced_index if IS_CONTROL else leader_index
        )
    except SetupError:
        if IS_CONTROL:
            raise
        return False
    deployment.initialize_node(name)
    deployment.start_nodes(name)
    return True


def has_superseded_table(deployment):
    return any(deployment.directory.glob("mirror-*/data/superseded-*"))


def run_replacement(deployment):
    deployment.create_files()
    deployment.start_deployment()
    if deployment.put_record("first", "value") is None:
        raise SetupError(deployment.last_error)
    acknowledged_versions, stop_event = {}, threading.Event()

    def write_records(writer_index):
        for sequence_number in range(5000):
            if stop_event.is_set():
                return
            key = f"key-{writer_index}-{sequence_number}"
            if version := deployment.put_record(key, "value", timeout_seconds=5):
                acknowledged_versions[key] = version

    writers = [threading.Thread(target=write_records, args=(index,)) for index in range(2)]
    for writer in writers:
        writer.start()
    replaced_index = (
        deployment.publishers.index(wait_until(deployment.find_leader, 20)) + 1
    ) % deployment.publisher_count
    replaced_name, restart_count = deployment.publishers[replaced_index], 0
    try:
        for _ in range(ATTEMPT_COUNT):
            if has_superseded_table(deployment) or not recreate_replica(deployment, replaced_index):
                break
            # An attempt ends once no replica has exited for two intervals.
            stable_count = 0
            for _ in range(8):
                time.sleep(RESTART_DELAY_SECONDS)
                exited_names = deployment.list_exited_nodes()
                deployment.start_nodes(*exited_names)
                restart_count += len(exited_names)
                stable_count = 0 if exited_names else stable_count + 1
                if stable_count == 2 or has_superseded_table(deployment):
                    break
    finally:
        stop_event.set()
    for writer in writers:
        writer.join()

    deployment.stop_nodes(replaced_name)
    if not wait_until(lambda: deployment.put_record("last", "value", timeout_seconds=10), 30):
        log_message("edits have stopped:", deployment.last_error)
    deployment.run_command("export", "export.jsonl", "--config", "owner/editor.toml")
    exported_keys = {json.loads(line).get("key") for line in open(deployment.directory / "export.jsonl")}
    lost_keys = [key for key in acknowledged_versions if key not in exported_keys]
    time.sleep(2)
    example = lost_keys and (
        f"; {lost_keys[0]} was acknowledged in version {acknowledged_versions[lost_keys[0]]}, "
        f"and its lookup returns {deployment.get_record(lost_keys[0])}"
    )
    return (
        bool(lost_keys),
        f"{len(lost_keys)} of {len(acknowledged_versions)} acknowledged edits are lost after {restart_count} restarts{example or ''}",
    )


run_scenario(run_replacement)
