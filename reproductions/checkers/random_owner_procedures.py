"""Adds to random_procedures.py: overrides, forgeries, moves, replaced operators, certificates, imports, reverts and restores.

Usage: random_owner_procedures.py SEED DURATION_SECONDS [PROCEDURE ...]. Needs root. --control injects no crash.
"""

import json
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import uuid
from pathlib import Path

from random_procedures import KEYS, Run

from fixture.cluster import run_scenario
from fixture.deployment import KEY_OPTIONS, Deployment
from fixture.network_faults import enter_network_namespace
from fixture.scenario import IS_CONTROL, SetupError, Verdict, log_message, require_variable, wait_until

EDITOR_OPTIONS = ("--config", "owner/editor.toml")
DEFAULT_PROCEDURES = (
    "backup restore replace_disks lose_disks rotate emergency_rotate relayout override forgery move "
    "replace_operator revoke rotate_root replace_mirrors shrink imports imports"
)


def forge_versions(directory: Path, publisher_count: int, edit_count: int) -> None:
    """Runs in a process and a network namespace of its own, on a copy of the deployment."""
    enter_network_namespace()
    deployment = Deployment()
    deployment.directory, deployment.editor_config = directory, directory / "owner/editor.toml"
    deployment.name_nodes(publisher_count)
    try:
        deployment.start_nodes(*deployment.mirrors)
        for _ in range(edit_count):
            deployment.start_nodes(*deployment.publishers)
            deployment.wait_for_mirrors(deployment.put_record(KEYS[0], "forged"))
            deployment.terminate_nodes(*deployment.publishers)
    finally:
        deployment.close()


class OwnerRun(Run):
    is_reader_paused = False

    def read_records(self) -> None:
        while not self.is_stopped:
            key = KEYS[int(time.time()) % len(KEYS)]
            if self.is_reader_paused:
                pass
            elif record := self.deployment.try_get_record(key):
                self.lookups.append((key, record[0], record[1]))
            else:
                log_message("  refusal:", self.deployment.last_error[:120])
                time.sleep(3)
            time.sleep(0.7)

    def publish_root(self, *arguments: str) -> None:
        self.deployment.run_command("owner", *arguments, *KEY_OPTIONS)
        self.inject_crashes()
        self.deployment.run_command("owner", "publish", *KEY_OPTIONS)

    def run_override(self) -> None:
        deployment = self.deployment
        mirrors = self.random.sample(deployment.mirrors, 7)
        # Only the two missing mirrors get the last, unacknowledged versions.
        self.stop_nodes(*mirrors[2:])
        time.sleep(1)
        self.stop_nodes(*deployment.publishers, *mirrors[:2])
        deployment.copy_file(f"{self.random.choice(deployment.publishers)}/data/history.redb", "history.redb")
        loses_marks = self.random.random() < 0.5
        for name in deployment.publishers:
            self.deployment.replace_disk(name, loses_marks)
        if self.random.random() < 0.5:
            deployment.copy_file("history.redb", f"{self.random.choice(deployment.publishers)}/data/history.redb")
        self.accept_history_loss()
        self.start_nodes(*deployment.publishers, *mirrors[2:])
        arguments = ("table", "recover", "--config", "publisher-0/config.toml")

        def override_recovery() -> bool:
            self.start_nodes(*deployment.list_exited_nodes())
            if match := re.search(r"--accept-loss-after (\d+)", deployment.run_command(*arguments, check=False).stdout):
                log_message("  override at", match[1])
                deployment.run_command(*arguments, "--accept-loss-after", match[1], check=False)
                self.inject_crashes()
            return deployment.try_put_record("probe", "value", timeout_seconds=3) is not None

        if not wait_until(override_recovery, 90):
            raise SetupError("the override does not resume edits")
        self.start_nodes(*(name for name in mirrors[:2] if name not in deployment.processes))

    def run_forgery(self) -> None:
        deployment, directory = self.deployment, self.deployment.directory
        self.run_backup()
        shutil.copytree(directory / "owner", directory / "copy/owner")
        for name in deployment.publishers + deployment.mirrors:
            shutil.copytree(directory / self.backups[name][-1], directory / "copy" / name)
        counts = (len(deployment.publishers), self.random.randint(2, 4))
        command = [sys.executable, __file__, "--forge", str(directory / "copy"), *map(str, counts)]
        subprocess.run(command, check=True)
        self.is_reader_paused = True
        time.sleep(2)
        name = self.random.choice(deployment.mirrors)
        self.stop_nodes(name)
        shutil.rmtree(directory / name)
        (directory / "copy" / name).rename(directory / name)
        shutil.rmtree(directory / "copy")
        self.start_nodes(name)
        time.sleep(self.random.choice([3, 15, 35]))
        self.inject_crashes()
        log_message("  mirrors", [deployment.read_metric(name, "tpir_mirror_version") for name in deployment.mirrors])
        self.run_emergency_rotate()
        self.inject_crashes()
        time.sleep(3)
        self.wait_for_recovery()
        self.is_reader_paused = False

    def run_move(self) -> None:
        """Copies a replica to another host, at the same address."""
        name, directory = self.random.choice(self.deployment.publishers), self.deployment.directory
        self.stop_nodes(name)
        (directory / name).rename(directory / "moved")
        shutil.copytree(directory / "moved", directory / name)
        shutil.rmtree(directory / "moved")
        self.start_nodes(name)

    def run_replace_operator(self) -> None:
        deployment, operator_id = self.deployment, self.random.randint(1, 7)
        mirror, scan, keys = (f"{role}-{operator_id}" for role in ("mirror", "scan", "operator"))
        self.stop_nodes(mirror, scan)
        for name in (mirror, scan, keys):
            shutil.rmtree(deployment.directory / name)
        deployment.create_operator_keys(operator_id)
        deployment.run_command("owner", "update", *KEY_OPTIONS, f"{keys}/descriptor.toml")
        deployment.create_node(mirror)
        deployment.create_node(scan)
        deployment.initialize_node(mirror)
        self.start_nodes(mirror, scan)
        for name in deployment.processes:
            deployment.copy_file("owner/deployment.toml", f"{name}/deployment.toml")
        names = [name for name in deployment.publishers + deployment.mirrors if name != mirror]
        for name in self.random.sample(names, len(names)):
            deployment.restart_node(name)
        deployment.run_command("owner", "publish", *KEY_OPTIONS)

    def run_revoke(self) -> None:
        deployment = self.deployment
        leader = deployment.find_leader() or "publisher-0"
        for name in (leader, self.random.choice(deployment.mirrors), self.random.choice(deployment.scan_servers)):
            keys = "owner" if name == leader else f"operator-{name[-1]}"
            deployment.run_command("node", "renew", "--keys", keys, "--dir", name)
            deployment.send_signal(name, signal.SIGHUP)
            self.publish_root("revoke-certificate", f"{name}/previous.crt")
            time.sleep(3)
            self.wait_for_recovery()

    def run_rotate_root(self) -> None:
        deployment = self.deployment
        self.publish_root("rotate-root-key", "--new-root-key", "new-root.key")
        (deployment.directory / "new-root.key").rename(deployment.directory / "owner/root.key")
        deployment.run_command("owner", "suspend", self.random.randint(1, 7), "--config", "publisher-0/config.toml")

    def run_replace_mirrors(self) -> None:
        for name in self.random.sample(self.deployment.mirrors, 3):
            self.stop_nodes(name)
            self.deployment.replace_disk(name, self.random.random() < 0.5)
            self.start_nodes(name)
            self.inject_crashes()
            self.wait_for_recovery()

    def run_shrink(self) -> None:
        """Goes to one or two replicas, and then to a larger group again."""
        deployment, count = self.deployment, self.random.randint(1, 2)
        self.stop_nodes(*deployment.publishers)
        versions = [deployment.find_stored_position(name)[0] for name in deployment.publishers]
        log_message("  replicas", count, versions)
        if max(versions[:count]) < max(versions):
            source, target = versions.index(max(versions)), self.random.randrange(count)
            deployment.copy_file(f"publisher-{source}/data/history.redb", f"publisher-{target}/data/history.redb")
        for name in deployment.publishers[count:]:
            shutil.rmtree(deployment.directory / name)
        deployment.publishers = deployment.publishers[:count]
        deployment.write_publishers()
        for name in deployment.publishers:
            (deployment.directory / name / "data/raft.redb").unlink()
        self.start_nodes(*deployment.publishers)
        self.inject_crashes()
        for name in deployment.mirrors:
            deployment.restart_node(name)
        self.wait_for_recovery()
        self.check_record()
        self.run_resize()

    def run_interrupted_command(self, *arguments: str) -> None:
        """Kills the first run, and crashes nodes during the second."""
        deployment = self.deployment
        if not IS_CONTROL:
            deployment.run_command(*arguments, *EDITOR_OPTIONS, check=False, timeout_seconds=self.random.random() * 2)
        crashes = threading.Thread(target=self.inject_crashes)
        crashes.start()
        result = deployment.run_command(*arguments, *EDITOR_OPTIONS, check=False)
        crashes.join()
        if result.returncode:
            log_message("  repeating", arguments, result.returncode, result.stderr[-400:])
            self.wait_for_recovery()
            deployment.run_command(*arguments, *EDITOR_OPTIONS)

    def export_records(self, file_name: str) -> tuple[int, list[str]]:
        result = self.deployment.run_command("export", file_name, "--json", *EDITOR_OPTIONS)
        lines = (self.deployment.directory / file_name).read_text().splitlines()
        return json.loads(result.stdout)["version"], sorted(line for line in lines if '"key":"feed/' in line)

    def run_imports(self) -> None:
        version, expected = self.export_records("backup.jsonl")
        import_id = uuid.uuid4().hex
        rows = [
            {"key": f"feed/{index}", "title": f"Guide {index}", "value": uuid.uuid4().hex}
            for index in self.random.sample(range(4000), 3000)
        ]
        (self.deployment.directory / "feed.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
        options = ("--prefix", "feed/", "--delete-missing", "--overwrite-corrections", "--import-id", import_id)
        self.run_interrupted_command("import", "feed.jsonl", *options)
        action = self.random.choice(["revert", "restore", "restore"]) if expected else "keep"
        log_message(" ", action)
        if action == "revert":
            self.run_interrupted_command("revert", import_id, "--allow-incomplete")
        elif action == "restore":
            self.run_interrupted_command(
                "import", "backup.jsonl", f"--keep-edits-after={version}", "--delete-missing", "--delete-missing-titles"
            )
        else:
            expected = sorted(json.dumps(row, separators=(",", ":")) for row in rows)
        if difference := set(self.export_records("actual.jsonl")[1]) ^ set(expected):
            self.violations.append(f"after {action}, {len(difference)} lines differ: {sorted(difference)[:4]}")


def run_procedures(deployment: Deployment) -> Verdict:
    enter_network_namespace()
    if "upgrade" in ARGUMENTS:
        deployment.binary = require_variable("TPIR_0_3_1")
    deployment.create_files(5)
    deployment.start_and_wait()
    run, deadline = OwnerRun(deployment, int(ARGUMENTS[0])), time.monotonic() + int(ARGUMENTS[1])
    names = [name for name in ARGUMENTS[2:] if name != "upgrade"] or DEFAULT_PROCEDURES.split()
    pending_names = ["upgrade", "rotate", "imports"] if "upgrade" in ARGUMENTS else ["backup"]
    run.start_load()
    time.sleep(5)
    while time.monotonic() < deadline and not run.violations:
        name = pending_names.pop()
        log_message(name, "after", sum(map(len, run.edits.values())), "edits")
        getattr(run, f"run_{name}")()
        run.inject_crashes()
        run.wait_for_recovery()
        run.check_record()
        pending_names = pending_names or run.random.sample(names, len(names))
    run.is_stopped = True
    edit_count = sum(map(len, run.edits.values()))
    return bool(run.violations), f"{edit_count} edits, {len(run.lookups)} lookups: {run.violations[:6]}"


if __name__ == "__main__":
    ARGUMENTS = [argument for argument in sys.argv[1:] if argument != "--control"]
    if ARGUMENTS[0] == "--forge":
        forge_versions(Path(ARGUMENTS[1]), int(ARGUMENTS[2]), int(ARGUMENTS[3]))
    else:
        run_scenario(run_procedures, Deployment())
