"""Runs the runbook's procedures in random order, under edits and crashes, and checks the record of the clients' requests.

Usage: random_procedures.py SEED DURATION_SECONDS [PROCEDURE ...]. If the first procedure is `upgrade`, the deployment starts
with $TPIR_0_3_1. --control injects no crash.
"""

import base64
import collections
import random
import shutil
import signal
import sys
import threading
import time
import uuid
from typing import Any

from fixture.cluster import run_scenario
from fixture.deployment import KEY_OPTIONS, Deployment
from fixture.edit_api import NO_REPLY, EditClient
from fixture.scenario import IS_CONTROL, TPIR, SetupError, Verdict, log_message, require_variable, wait_until

KEYS = [f"edited-{index}" for index in range(12)]


class Run:
    def __init__(self, deployment: Deployment, seed: int) -> None:
        self.deployment, self.random = deployment, random.Random(seed)
        self.binaries: dict[str, str] = {}
        self.edits: dict[str, list[tuple[int, str]]] = collections.defaultdict(list)
        self.lookups: list[tuple[str, int, str | None]] = []
        self.violations: list[str] = []
        self.is_stopped, self.history_start = False, 0
        self.backups: dict[str, list[str]] = collections.defaultdict(list)
        # The client keeps the addresses of all five replicas, whatever the group's size.
        self.client = EditClient(deployment, 8)

    def call_leader(self, path: str, body: Any, timeout_seconds: float = 60) -> Any:
        """Returns the reply with status 200, or None."""
        headers = {"Idempotency-Key": uuid.uuid4().hex} if path == "/v1/edits" else {}
        status, reply = self.client.call_leader(path, body, headers, timeout_seconds)
        if status not in (200, NO_REPLY):
            self.violations.append(f"{path}: status {status}: {reply}")
        return reply if status == 200 else None

    def write_records(self, keys: list[str]) -> None:
        while not self.is_stopped:
            key, value = random.choice(keys), uuid.uuid4().hex
            body = {"operations": [{"op": "put", "key": key, "value": value}]}
            self.edits[key].append((self.call_leader("/v1/edits", body, 1e9)["version"], value))
            time.sleep(random.random() * 0.3)

    def read_records(self) -> None:
        while not self.is_stopped:
            key = random.choice(KEYS)
            if record := self.deployment.try_get_record(key):
                self.lookups.append((key, record[0], record[1]))
            else:
                log_message("  refusal:", self.deployment.last_error[:120])
                time.sleep(3)
            time.sleep(0.7)

    def start_load(self) -> None:
        for index in range(3):
            threading.Thread(target=self.write_records, args=(KEYS[index::3],), daemon=True).start()
        threading.Thread(target=self.read_records, daemon=True).start()

    def check_record(self) -> None:
        lookups = list(self.lookups)
        if [version for _, version, _ in lookups] != sorted(version for _, version, _ in lookups):
            self.violations.append("a lookup's version decreased")
        for key in KEYS:
            expected, history, body = list(self.edits[key]), [], {"key": key}
            while True:
                page = self.call_leader("/v1/history", body)
                if page is None:
                    raise SetupError("/v1/history has no reply")
                history += page["edits"]
                if page["next_before_version"] is None:
                    break
                body["before_version"] = page["next_before_version"]
            actual = [(edit["version"], dict(expected).get(edit["version"], "")) for edit in history]
            if missing := [edit for edit in expected if edit[0] > self.history_start and edit not in actual]:
                self.violations.append(f"the history of {key} lacks {missing[:3]} ({len(missing)}); {page['gaps']}")
            newest_version = expected[-1][0] if expected else 0
            if surplus := [edit for edit in actual if edit[0] <= newest_version and edit not in expected]:
                self.violations.append(f"the history of {key} has unacknowledged edits {surplus[:3]}")
            predecessors = {edit[1]: previous[1] for previous, edit in zip(expected, expected[1:], strict=False)}
            for edit in history:
                previous = predecessors.get(dict(expected).get(edit["version"], ""))
                if previous and base64.b64decode((edit["previous"] or {}).get("value_base64", "")).decode() != previous:
                    self.violations.append(f"version {edit['version']} of {key} did not replace {previous}")
            for lookup_key, version, value in lookups:
                if lookup_key == key and version <= newest_version:
                    values = [None] + [edit[1] for edit in expected if edit[0] <= version]
                    if value != values[-1]:
                        self.violations.append(f"{key} at version {version} is {value}; expected {values[-1]}")

    def start_nodes(self, *names: str) -> None:
        for name in self.random.sample(names, len(names)):
            self.deployment.start_nodes(name, binary=self.binaries.get(name))
            time.sleep(self.random.choice([0, 0, 0.5]))

    def stop_nodes(self, *names: str) -> None:
        signal_number = self.random.choice([signal.SIGTERM, signal.SIGTERM if IS_CONTROL else signal.SIGKILL])
        for name in self.random.sample(names, len(names)):
            self.deployment.stop_nodes(name, signal_number=signal_number)
            time.sleep(self.random.choice([0, 0, 0.5]))

    def inject_crashes(self) -> None:
        while not IS_CONTROL and self.random.random() < 0.55:
            time.sleep(self.random.random() * 3)
            publishers = self.deployment.publishers
            leader = self.deployment.find_leader() or self.random.choice(publishers)
            mirrors = self.random.sample(self.deployment.mirrors, 2)
            names = self.random.choice([[leader], [leader], [self.random.choice(publishers)], publishers, mirrors])
            is_pause = len(names) == 1 and self.random.random() < 0.4
            log_message("  pause" if is_pause else "  crash", *names)
            if is_pause:
                self.deployment.send_signal(names[0], signal.SIGSTOP)
                time.sleep(3)
                self.deployment.send_signal(names[0], signal.SIGCONT)
            else:
                self.deployment.stop_nodes(*names)
                self.start_nodes(*names)

    def wait_for_recovery(self) -> None:
        deployment = self.deployment

        def is_ready() -> bool:
            for name in deployment.list_exited_nodes():
                log_message("  EXIT", name, deployment.read_log(name)[-400:])
                self.start_nodes(name)
            return all(map(deployment.is_ready, deployment.processes))

        if not wait_until(is_ready, 70, 0.5):
            deployment.wait_until_ready(*deployment.processes, timeout_seconds=1)
        count = sum(map(len, self.edits.values()))
        if not wait_until(lambda: sum(map(len, self.edits.values())) > count + 3, 60):
            raise SetupError("edits do not resume")

    def restart_node(self, name: str, binary: str | None = None) -> None:
        self.stop_nodes(name)
        if binary:
            self.binaries[name] = binary
        self.start_nodes(name)
        if name.startswith("publisher"):
            self.inject_crashes()
        self.wait_for_recovery()

    def run_upgrade(self) -> None:
        deployment = self.deployment
        for names in (deployment.publishers, deployment.mirrors, deployment.scan_servers):
            for name in self.random.sample(names, len(names)):
                log_message("  upgrade", name)
                self.restart_node(name, TPIR)
                if names is deployment.publishers:
                    self.inject_crashes()
                    self.run_relayout()
                    self.wait_for_recovery()
                    self.check_record()
        deployment.binary = TPIR

    def run_relayout(self) -> None:
        self.call_leader("/v1/relayout", {})
        self.inject_crashes()

    def run_backup(self) -> None:
        directory = self.deployment.directory
        for name in self.deployment.publishers + self.deployment.mirrors:
            self.deployment.send_signal(name, signal.SIGSTOP)
            time.sleep(0.05)
            self.backups[name].append(f"backup-{uuid.uuid4().hex}")
            shutil.copytree(directory / name, directory / self.backups[name][-1])
            self.deployment.send_signal(name, signal.SIGCONT)

    def run_restore(self) -> None:
        deployment = self.deployment
        if not all(self.backups[name] for name in deployment.publishers):
            self.run_backup()
            time.sleep(2)
        names = self.random.sample(deployment.publishers, self.random.randint(1, len(deployment.publishers)))
        loses_history = len(names) > len(deployment.publishers) // 2
        names += self.random.sample(deployment.mirrors, self.random.randint(0, 2))
        log_message("  restore", *names)
        self.stop_nodes(*names)
        for name in names:
            backup, target = deployment.directory / self.random.choice(self.backups[name]), deployment.directory / name
            shutil.rmtree(target / "data")
            shutil.copytree(backup / "data", target / "data")
            if self.random.random() < 0.5:
                shutil.copy(backup / "data.high-water-mark", target)
        if loses_history:
            self.accept_history_loss()
        self.start_nodes(*names)

    def accept_history_loss(self) -> None:
        self.history_start = max(edits[-1][0] for edits in self.edits.values() if edits) + 9

    def run_replace_disks(self) -> None:
        for name in self.random.sample(self.deployment.publishers, len(self.deployment.publishers)):
            self.stop_nodes(name)
            self.deployment.replace_disk(name, self.random.random() < 0.5)
            self.start_nodes(name)
            self.inject_crashes()
            self.deployment.wait_until_ready(name, timeout_seconds=70)

    def run_lose_disks(self) -> None:
        deployment = self.deployment
        source, target = self.random.choices(deployment.publishers, k=2)
        version = deployment.read_version(source)
        self.stop_nodes(source)
        deployment.copy_file(f"{source}/data/history.redb", "history.redb")
        self.start_nodes(source)
        time.sleep(2)
        self.stop_nodes(*deployment.publishers)
        for name in deployment.publishers:
            self.deployment.replace_disk(name, self.random.random() < 0.5)
        deployment.copy_file("history.redb", f"{target}/data/history.redb")
        previous_start = self.history_start
        self.accept_history_loss()
        self.start_nodes(*deployment.publishers)
        self.inject_crashes()
        self.wait_for_recovery()
        for gap in self.call_leader("/v1/history", {"key": "absent"})["gaps"]:
            if gap["after_version"] < version - 101 and gap["before_version"] > previous_start + 1 < version:
                self.violations.append(f"gap {gap} precedes the backup of version {version}")
            log_message("  gap", gap, "backup", version)

    def keep_newest_history(self, remaining_names: list[str]) -> None:
        """Takes the runbook's step before the stopped replicas outside `remaining_names` are removed."""
        deployment = self.deployment
        # Of equal versions, `max` returns the first, and the remaining replicas come first.
        newest_name = max(deployment.publishers, key=lambda name: deployment.find_stored_position(name)[0])
        if newest_name not in remaining_names:
            deployment.copy_file(f"{newest_name}/data/history.redb", f"{remaining_names[0]}/data/history.redb")

    def run_resize(self) -> None:
        deployment = self.deployment
        count = self.random.choice([count for count in (3, 4, 5) if count != len(deployment.publishers)])
        log_message("  replicas", count)
        self.stop_nodes(*deployment.publishers)
        if count < len(deployment.publishers):
            self.keep_newest_history(deployment.publishers[:count])
        for name in deployment.publishers[count:]:
            shutil.rmtree(deployment.directory / name)
        deployment.publishers = [f"publisher-{index}" for index in range(count)]
        deployment.write_publishers()
        for name in deployment.publishers:
            self.backups[name].clear()
            if (deployment.directory / name).exists():
                (deployment.directory / name / "data/raft.redb").unlink()
            else:
                deployment.create_node(name)
                deployment.initialize_node(name)
        self.start_nodes(*deployment.publishers)
        self.inject_crashes()
        for name in deployment.mirrors:
            deployment.restart_node(name)

    def run_rotate(self) -> None:
        deployment = self.deployment
        deployment.run_command("owner", "rotate-signing-key", *KEY_OPTIONS)
        deployment.run_command("owner", "publish", *KEY_OPTIONS)
        for name in deployment.publishers:
            deployment.copy_file("owner/signing.key", f"{name}/signing.key")
            self.restart_node(name)
        time.sleep(1)
        deployment.run_command("owner", "retire-signing-keys", *KEY_OPTIONS)
        self.inject_crashes()
        wait_until(lambda: not deployment.run_command("owner", "publish", *KEY_OPTIONS, check=False).returncode, 40, 1)

    def run_emergency_rotate(self) -> None:
        deployment = self.deployment
        self.stop_nodes(*deployment.publishers)
        positions = [deployment.find_stored_position(name) for name in deployment.publishers]
        log_message("  heads", [version for version, _ in positions])
        position = max(positions, key=lambda pair: pair[0])[1]
        deployment.run_command("owner", "rotate-signing-key", *KEY_OPTIONS)
        deployment.run_command("owner", "retire-signing-keys", *KEY_OPTIONS, "--manifest", position)
        deployment.run_command("owner", "publish", *KEY_OPTIONS, "--force")
        for name in deployment.publishers:
            for file_name in ("deployment.toml", "signing.key"):
                deployment.copy_file(f"owner/{file_name}", f"{name}/{file_name}")
        self.start_nodes(*deployment.publishers)


def run_procedures(deployment: Deployment) -> Verdict:
    if "upgrade" in ARGUMENTS:
        deployment.binary = require_variable("TPIR_0_3_1")
    deployment.create_files(5)
    deployment.start_and_wait()
    run, deadline = Run(deployment, int(ARGUMENTS[0])), time.monotonic() + int(ARGUMENTS[1])
    default_names = [
        "backup",
        "restore",
        "restore",
        "replace_disks",
        "lose_disks",
        "resize",
        "rotate",
        "emergency_rotate",
        "relayout",
    ]
    names = [name for name in ARGUMENTS[2:] if name != "upgrade"] or default_names
    name = "upgrade" if "upgrade" in ARGUMENTS else "backup"
    run.start_load()
    time.sleep(5)
    while time.monotonic() < deadline and not run.violations:
        log_message(name, "after", sum(map(len, run.edits.values())), "edits")
        getattr(run, f"run_{name}")()
        run.inject_crashes()
        run.wait_for_recovery()
        run.check_record()
        name = run.random.choice(names)
    run.is_stopped = True
    return bool(
        run.violations
    ), f"{sum(map(len, run.edits.values()))} edits, {len(run.lookups)} lookups: {run.violations[:6]}"


if __name__ == "__main__":
    ARGUMENTS = [argument for argument in sys.argv[1:] if argument != "--control"]
    run_scenario(run_procedures, Deployment())
