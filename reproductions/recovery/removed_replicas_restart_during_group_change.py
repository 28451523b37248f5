"""F645, B3 and O10: if the replicas that leave restart during "Change the publisher group", acknowledged edits are lost.

The owner goes from five replicas to one, and stops all five as the runbook says. The hosts of the four that leave reboot, and
their units, which no step disables, start them. They are a majority of the old group, and editors reach them. The owner then
starts replica 0 with the new `publishers` and without `raft.redb`. It adopts the mirrors' version and signs its epoch on that,
while the old group acknowledges a later version. The mirrors then replace that version with the epoch. The mirrors
restart with the new `publishers` after 15 s.

It is a race. $EDITS_PER_SECOND is 30 by default; the production rate is 8.3.
--control leaves the four replicas stopped.
"""

import http.client
import json
import os
import random
import re
import ssl
import threading
import time
import tomllib
import uuid

from deployment_fixture import IS_CONTROL, Deployment, SetupError, log_message, run_scenario, wait_until

EDITS_PER_SECOND = float(os.environ.get("EDITS_PER_SECOND", "30"))


class Editor:
    """Puts new keys at random times, each at the first of the five addresses that acknowledges it."""

    def __init__(self, deployment: Deployment) -> None:
        config = tomllib.loads((deployment.directory / "owner/editor.toml").read_text())
        self.context = ssl.create_default_context(cadata=config["owner_ca_certificate_pem"])
        self.context.check_hostname = False
        self.headers = {"Authorization": f"Bearer {config['token']}", "Content-Type": "application/json"}
        self.base_port, self.is_stopped = deployment.base_port, False
        # The replica index and the version of each acknowledged key.
        self.acknowledgments: dict[str, tuple[int, int]] = {}

    def put_record(self) -> None:
        key = uuid.uuid4().hex
        body = json.dumps({"operations": [{"op": "put", "key": key, "value": "value"}]})
        for index in range(5):
            port = self.base_port + index
            connection = http.client.HTTPSConnection("127.0.0.1", port, context=self.context, timeout=5)
            try:
                connection.request("POST", "/v1/edits", body, {**self.headers, "Idempotency-Key": key})
                response = connection.getresponse()
                if response.status == 200:
                    self.acknowledgments[key] = (index, json.loads(response.read())["version"])
                    return
            except (OSError, http.client.HTTPException):
                pass
            finally:
                connection.close()

    def generate_load(self) -> None:
        while not self.is_stopped:
            threading.Thread(target=self.put_record, daemon=True).start()
            time.sleep(random.expovariate(EDITS_PER_SECOND))


def shrink_group(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    editor = Editor(deployment)
    threading.Thread(target=editor.generate_load, daemon=True).start()
    time.sleep(2)
    deployment.stop_nodes(*deployment.publishers[1:])
    deployment.stop_nodes("publisher-0")
    arguments = ("owner", "find-manifest", "--keys", "owner", "--data-directory")
    outputs = [deployment.run_command(*arguments, f"{name}/data").stdout for name in deployment.publishers]
    versions = [int(output.split(":")[0]) for output in outputs]
    if versions[0] < max(versions):
        source = f"publisher-{versions.index(max(versions))}"
        deployment.copy_file(f"{source}/data/history.redb", "publisher-0/data/history.redb")
    if not IS_CONTROL:
        deployment.start_nodes(*deployment.publishers[1:])
    time.sleep(8)
    setting = f"publishers = {json.dumps([deployment.format_address(0)])}"
    for path in [*deployment.directory.glob("*/deployment.toml"), deployment.directory / "owner/editor.toml"]:
        path.write_text(re.sub(r"publishers = \[[^\]]*\]", setting, path.read_text()))
    for name in deployment.publishers:
        (deployment.directory / name / "data/raft.redb").unlink()
    log_message("starting replica 0 after version", max(version for _, version in editor.acknowledgments.values()))
    deployment.start_nodes("publisher-0")
    time.sleep(15)
    for name in deployment.mirrors:
        deployment.restart_node(name)
    if not wait_until(lambda: deployment.put_record("probe", "value"), 60):
        raise SetupError(f"replica 0 accepts no edit: {deployment.read_log('publisher-0')[-1500:]}")
    editor.is_stopped = True
    time.sleep(6)
    lines = deployment.run_command("export", "--config", "owner/editor.toml").stdout.splitlines()
    missing_keys = editor.acknowledgments.keys() - {json.loads(line)["key"] for line in lines}
    records = {key: deployment.get_record(key) for key in missing_keys}
    # An edit is lost if a reader gets a verified absence at or above its acknowledged version.
    lost_keys = [
        key
        for key, record in records.items()
        if record and record[1] is None and record[0] >= editor.acknowledgments[key][1]
    ]
    details = sorted({f"{editor.acknowledgments[key]} -> {records[key]}" for key in lost_keys})
    superseded_count = len(list(deployment.directory.glob("mirror-*/data/superseded-*")))
    return bool(lost_keys), (
        f"{len(lost_keys)} of {len(editor.acknowledgments)} acknowledged edits are lost, and the mirrors have "
        f"{superseded_count} superseded tables; (replica, version) -> lookup: {details}"
    )


run_scenario(shrink_group)
