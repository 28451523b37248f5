"""History batches of an abandoned timeline hide real edits, and no gap is reported.

Promises: E6, E7, E18, O10, O11. After `table recover --accept-loss-after`, request numbers are used again. One replica has
the history.redb of the last backup, installed as the runbook describes, and is down during the first edits.

Cause: a batch is identified by its request numbers alone (crates/owner/publisher/src/history/batch.rs, BatchHeader).
insert_batch replaces an abandoned batch only if the real one arrives, and list_gaps (history/reader.rs) sees no gap where
the abandoned ones lie, so the real ones are never copied.

--control takes the backup before the edits that the recovery abandons.
"""

import http.client
import re
import ssl

from deployment_fixture import *

OWNER_OPTIONS = ("--config", "publisher-1/config.toml")
EDITOR_OPTIONS = ("--config", "owner/editor.toml")


def put_checked(deployment, key, value):
    version = deployment.put_record(key, value)
    if version is None:
        raise SetupError(deployment.last_error)
    return version


def back_up_history(deployment):
    time.sleep(1)
    deployment.stop_nodes("publisher-2")
    deployment.copy_file("publisher-2/data/history.redb", "history.backup")
    deployment.start_nodes("publisher-2")
    deployment.wait_for_readiness("publisher-2")


def post_edit(deployment, replica_index, operation):
    token = re.search(r'^token = "(.*)"', (deployment.directory / "owner/editor.toml").read_text(), re.MULTILINE)[1]
    context = ssl.create_default_context(cafile=deployment.directory / "owner/ca.crt")
    context.check_hostname = False
    connection = http.client.HTTPSConnection(deployment.format_address(replica_index), context=context, timeout=25)
    headers = {
        "Authorization": f"Bearer {token}",
        "Content-Type": "application/json",
        "Idempotency-Key": os.urandom(8).hex(),
    }
    connection.request("POST", "/v1/edits", json.dumps({"operations": [operation]}), headers)
    response = connection.getresponse()
    return response.status, response.read().decode()


def run_recovery(deployment):
    deployment.create_files()
    deployment.start_deployment()
    recovered_version = put_checked(deployment, "dose", "5 mg")
    if IS_CONTROL:
        back_up_history(deployment)
    time.sleep(1)
    deployment.stop_nodes("mirror-4", "mirror-5", signal_number=signal.SIGKILL)
    abandoned_versions = [put_checked(deployment, "dose", f"abandoned {index}") for index in range(5)]
    if not IS_CONTROL:
        back_up_history(deployment)

    deployment.stop_nodes(*deployment.processes, signal_number=signal.SIGKILL)
    for name in deployment.publishers + deployment.mirrors[:3]:
        (deployment.directory / name / "data.high-water-mark").unlink()
        deployment.erase_disk(name)
    deployment.copy_file("history.backup", "publisher-2/data/history.redb")
    deployment.start_nodes(*deployment.publishers, *deployment.mirrors[:5], *deployment.scan_servers[:5])

    def force_recovery():
        deployment.run_command(
            "table", "recover", *OWNER_OPTIONS, "--accept-loss-after", recovered_version, check=False
        )
        return (deployment.read_metric("publisher-2", "tpir_publisher_version") or 0) > 10**12

    if not wait_until(force_recovery, 60, 1):
        raise SetupError("the recovery did not complete within 60 s")
    deployment.wait_for_readiness(*deployment.publishers, *deployment.scan_servers[:5])

    deployment.stop_nodes("publisher-2")
    read_version = put_checked(deployment, "other", "value")
    correction_version = put_checked(deployment, "dose", "2 mg (correction)")
    for index in range(50):
        put_checked(deployment, f"filler-{index}", "value")
    deployment.start_nodes("publisher-2")
    deployment.wait_for_readiness("publisher-2")
    for _ in range(10):
        leader = wait_until(deployment.find_leader, 20)
        if leader == "publisher-2":
            break
        deployment.restart_node(leader)
    else:
        raise SetupError("publisher-2 did not become the leader")
    put_checked(deployment, "other", "second value")
    time.sleep(3)

    history = json.loads(deployment.run_command("history", "dose", "--json", *EDITOR_OPTIONS).stdout)
    listed_versions = [edit["version"] for edit in history["edits"]]
    log_message(
        f"history of dose: {listed_versions}, gaps {history['gaps']}; correction {correction_version}; abandoned {abandoned_versions}"
    )
    operation = {"op": "put", "key": "dose", "value": "5 mg (stale write)", "if_unedited_since": read_version}
    status, body = post_edit(deployment, 2, operation)
    log_message("conditional put:", status, body)
    if status == 400:
        raise SetupError(body)
    time.sleep(2)
    record = deployment.get_record("dose")
    is_hidden = correction_version not in listed_versions and not history["gaps"]
    return is_hidden or status == 200, (
        f"history omits the correction with no gap: {is_hidden}; lists abandoned edits: {bool(set(abandoned_versions) & set(listed_versions))}; "
        f"if_unedited_since before the correction: {status}; lookup: {record}"
    )


run_scenario(run_recovery, publisher_count=3)
