"""The fault scenarios. Each states beforehand whether it exceeds a limit of P5, or stops edits.

An `outage` event says that the rest of a scenario exceeds the limit.
"""

import json
import random
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from fixture.cluster import OPERATOR_IDS, Cluster, get_operator_id
from fixture.network_faults import replace_rules
from fixture.scenario import log_message, require_condition, wait_until

from workload import Recorder

TAP_NETWORK = "127.0.1.0/24"
FAULT_SECONDS, RECOVERY_TIMEOUT_SECONDS, SETTLING_SECONDS = 8, 90, 2
# Exceeds the 60 s of P3.
STALE_SECONDS = 64


@dataclass
class Scenario:
    name: str
    inject_faults: Callable[[], object]
    duration_seconds: float = FAULT_SECONDS
    # Whether refusals are allowed: for every reader, or for those with `direct_fallback = false`.
    exceeds_limit: bool = False
    stops_relays: bool = False
    stops_edits: bool = False


class FaultInjector:
    def __init__(self, cluster: Cluster, relays: list[str], tap: subprocess.Popen[str], recorder: Recorder) -> None:
        self.cluster, self.relays, self.tap, self.recorder = cluster, relays, tap, recorder
        self.nodes = cluster.list_nodes() + relays
        self.paused_nodes: set[str] = set()
        self.drop_rules: list[str] = []

    def list_ports(self, names: Iterable[str]) -> str:
        ports = [self.cluster.get_port(name) for name in names]
        ports += [port for name in names for port in list_plaintext_ports(self.cluster, name)]
        return "{" + ",".join(map(str, ports)) + "}"

    def list_scan_servers(self, *operator_ids: int, replica_index: int | None = None) -> list[str]:
        names = (name for name in self.cluster.scan_servers if get_operator_id(name) in (operator_ids or OPERATOR_IDS))
        return [name for name in names if replica_index is None or f"-r{replica_index}-" in name]

    def update_rules(self) -> None:
        """The tap refuses connections while its node is dead, as the node's host would."""
        rules = list(self.drop_rules)
        if dead_nodes := [name for name in self.nodes if not self.cluster.is_running(name)]:
            rules.append(f"ip daddr {TAP_NETWORK} tcp dport {self.list_ports(dead_nodes)} reject with tcp reset")
        replace_rules("faults", "filter", rules)

    def kill_nodes(self, names: list[str], signal_number: int = signal.SIGKILL) -> None:
        self.cluster.stop_nodes(*names, signal_number=signal_number)
        self.update_rules()

    def start_nodes(self, names: list[str]) -> None:
        self.cluster.start_nodes(*names)
        self.update_rules()

    def pause_nodes(self, names: list[str]) -> None:
        self.paused_nodes.update(names)
        for name in names:
            self.cluster.send_signal(name, signal.SIGSTOP)

    def resume_nodes(self, names: list[str]) -> None:
        self.paused_nodes.difference_update(names)
        for name in names:
            self.cluster.send_signal(name, signal.SIGCONT)

    def isolate_nodes(self, names: list[str], others: list[str] | None = None) -> None:
        """Cuts `names` off from `others`, or else from every other node and every client."""

        def format_groups(members: list[str]) -> str:
            return "{" + ",".join(str(self.cluster.group_ids[name]) for name in members) + "}"

        sources = format_groups(others) if others else f"!= {format_groups(names)}"
        targets = self.list_ports(others or [name for name in self.nodes if name not in names])
        self.drop_rules.append(f"meta skgid {sources} tcp dport {self.list_ports(names)} drop")
        self.drop_rules.append(f"meta skgid {format_groups(names)} tcp dport {targets} drop")
        self.update_rules()

    def corrupt_answers(self, names: list[str]) -> None:
        print(json.dumps(names), file=self.tap.stdin, flush=True)

    def save_backups(self, names: list[str], label: str) -> None:
        """Copies each node's data and high-water mark while the node is paused."""
        for name in names:
            self.pause_nodes([name])
            time.sleep(0.02)
            shutil.copytree(self.cluster.directory / name, self.cluster.root_directory / label / name)
            self.resume_nodes([name])

    def restore_backups(self, names: list[str], label: str = "backup", restores_mark: bool = True) -> None:
        self.kill_nodes(names)
        for name in names:
            source, destination = self.cluster.root_directory / label / name, self.cluster.directory / name
            shutil.rmtree(destination / "data")
            shutil.copytree(source / "data", destination / "data")
            for path in source.glob("data.*") if restores_mark else ():
                shutil.copy2(path, destination)

    def erase_disks(self, names: list[str]) -> None:
        self.kill_nodes(names)
        for name in names:
            self.cluster.replace_disk(name)

    def wait_until_ready(self, names: list[str]) -> None:
        self.cluster.wait_until_ready(*names, timeout_seconds=RECOVERY_TIMEOUT_SECONDS)

    def run_scenario(self, scenario: Scenario) -> None:
        started_at = time.monotonic()
        scenario.inject_faults()
        time.sleep(scenario.duration_seconds)
        self.drop_rules.clear()
        self.corrupt_answers([])
        self.resume_nodes(list(self.paused_nodes))
        self.start_nodes(self.nodes)
        healed_at, edit_count = time.monotonic(), len(self.recorder.edits)
        try:
            self.wait_until_ready(self.nodes)
            has_edit = wait_until(lambda: len(self.recorder.edits) > edit_count, RECOVERY_TIMEOUT_SECONDS)
            require_condition(has_edit, f"no edit within {RECOVERY_TIMEOUT_SECONDS} s after '{scenario.name}'")
        finally:
            recovery_seconds = time.monotonic() - healed_at
            time.sleep(SETTLING_SECONDS)
            fields = {name: value for name, value in vars(scenario).items() if name != "inject_faults"}
            times = {"started_at": started_at, "healed_at": healed_at, "ended_at": time.monotonic()}
            self.recorder.write_event("scenario", **fields, **times, recovery_seconds=recovery_seconds)
            log_message(f"{scenario.name}: recovered in {recovery_seconds:.1f} s")


def list_plaintext_ports(cluster: Cluster, name: str) -> list[int]:
    return list(map(int, re.findall(r'plaintext_listen = ".*:(\d+)"', cluster.get_config_path(name).read_text())))


def list_scenarios(injector: FaultInjector, generator: random.Random) -> list[Scenario]:
    cluster, relays = injector.cluster, injector.relays
    publishers, mirrors, list_scan_servers = cluster.publishers, cluster.mirrors, injector.list_scan_servers
    actions = {"killed": injector.kill_nodes, "paused": injector.pause_nodes, "cut off": injector.isolate_nodes}

    def draw_operators(count: int) -> list[int]:
        return generator.sample(OPERATOR_IDS, count)

    def list_mirrors(operator_ids: Iterable[int]) -> list[str]:
        return [f"mirror-{operator_id}" for operator_id in operator_ids]

    def fail_one_of_each(action: Callable[[list[str]], None]) -> None:
        action([generator.choice(relays), *cluster.list_nodes(*draw_operators(2))])
        action([cluster.wait_for_leader()])

    def restart_in_turn() -> None:
        for names in (*([name] for name in relays + publishers), *(list_scan_servers(replica_index=i) for i in (0, 1))):
            injector.kill_nodes(names, signal.SIGTERM)
            injector.start_nodes(names)
            injector.wait_until_ready(names)
            time.sleep(1)

    def restart_mirrors_without_publishers() -> None:
        operator_ids = draw_operators(7)
        injector.kill_nodes(publishers + cluster.list_nodes(*operator_ids[:2]))
        time.sleep(3)
        injector.kill_nodes(list_mirrors(operator_ids[2:]))
        injector.start_nodes(list_mirrors(operator_ids[2:]))

    def replace_minority_disks() -> None:
        old_id, empty_id = draw_operators(2)
        leader = cluster.wait_for_leader()
        injector.kill_nodes(list_scan_servers(old_id, empty_id))
        injector.restore_backups(list_mirrors([old_id]))
        injector.erase_disks([*list_mirrors([empty_id]), leader])
        injector.start_nodes(injector.nodes)

    def lose_publisher_disks(lose_disks: Callable[[list[str]], None]) -> None:
        names = publishers + list_mirrors(draw_operators(2))
        lose_disks(names)
        injector.start_nodes(names)

    def restore_all_but_one_mirror() -> None:
        """The only current copy is down at first, so every answer in that time would be stale."""
        injector.kill_nodes(injector.nodes)
        current_mirror = generator.choice(mirrors)
        injector.restore_backups([name for name in publishers + mirrors if name != current_mirror])
        injector.start_nodes([name for name in injector.nodes if name != current_mirror])

    def restore_all_mirrors() -> None:
        injector.kill_nodes(injector.nodes)
        injector.restore_backups(mirrors, restores_mark=generator.random() < 0.5)
        injector.start_nodes([name for name in injector.nodes if name not in publishers])

    def resume_stale_servers() -> None:
        """Edits continue during the pause. Afterwards, only servers from before those edits are reachable."""
        stale_nodes = [*list_scan_servers(replica_index=0), relays[0]]
        injector.pause_nodes(stale_nodes)
        time.sleep(STALE_SECONDS)
        # The kernel resumes a process group when the shell that started it exits.
        statuses = (Path(f"/proc/{cluster.processes[name].pid}/status").read_text() for name in stale_nodes)
        require_condition(all("T (stopped)" in status for status in statuses), "a paused node was resumed early")
        injector.recorder.write_event("outage", started_at=time.monotonic())
        injector.kill_nodes([*mirrors, *list_scan_servers(replica_index=1), *relays[1:]])
        injector.resume_nodes(stale_nodes)

    def isolate_two_mirrors() -> None:
        """Their scan servers keep answering at an old version, beside five current operators and then three."""
        operator_ids = draw_operators(4)
        stale_nodes = cluster.list_nodes(*operator_ids[:2])
        injector.isolate_nodes(
            list_mirrors(operator_ids[:2]), [n for n in publishers + mirrors if n not in stale_nodes]
        )
        time.sleep(STALE_SECONDS)
        injector.recorder.write_event("outage", started_at=time.monotonic())
        injector.kill_nodes(list_scan_servers(*operator_ids[2:]))

    def relayout_with_faults() -> None:
        injector.kill_nodes([relays[0]])
        cluster.run_as_editor("table", "relayout", "--row-bytes", 8192)
        injector.start_nodes([relays[0]])
        injector.wait_until_ready([relays[0]])
        time.sleep(2)
        injector.kill_nodes([relays[1]])

    def alternate_relays() -> None:
        """One relay is always ready. Clients have avoided the last one for long enough to reach their longest delay."""
        for name, down_seconds in zip(relays, (2, 36), strict=True):
            injector.kill_nodes([name])
            time.sleep(down_seconds)
            injector.start_nodes([name])
            injector.wait_until_ready([name])
            time.sleep(3)
        injector.kill_nodes(relays[:1])

    def rotate_signing_key() -> None:
        """Follows the runbook. One relay misses the first root document, and the other the second."""
        key_directory = cluster.directory / "keys" / "owner"
        options = ("--keys", key_directory)
        injector.pause_nodes(relays[:1])
        cluster.run_command("owner", "rotate-signing-key", *options, "--root-key", key_directory / "root.key")
        cluster.run_command("owner", "publish", *options)
        for name in publishers:
            injector.kill_nodes([name], signal.SIGTERM)
            shutil.copy(key_directory / "signing.key", cluster.directory / name)
            injector.start_nodes([name])
            injector.wait_until_ready([name])
        injector.resume_nodes(relays[:1])
        injector.wait_until_ready(relays[:1])
        time.sleep(5)
        injector.pause_nodes(relays[1:])
        cluster.run_command("owner", "retire-signing-keys", *options, "--root-key", key_directory / "root.key")
        cluster.run_command("owner", "publish", *options)

    def inject_random_faults() -> None:
        """Two operators, one relay and one publisher fail and return at random, faster than any timeout."""
        names = [*cluster.list_nodes(*draw_operators(2)), generator.choice(relays), generator.choice(publishers)]
        for _ in range(30):
            name = generator.choice(names)
            choices = [*actions.values(), injector.start_nodes, injector.start_nodes, injector.resume_nodes]
            choices += [injector.restore_backups, injector.erase_disks] * (name in mirrors + publishers)
            generator.choice(choices)([name])
            if generator.random() < 0.2:
                injector.drop_rules.clear()
                injector.update_rules()
            time.sleep(generator.uniform(0.05, 1))

    def cut_relays_from_operators(names: list[str], operator_count: int) -> None:
        injector.isolate_nodes(names, list_scan_servers(*draw_operators(operator_count)))

    def corrupt_relays_and_operators() -> None:
        injector.corrupt_answers(relays + list_scan_servers(*draw_operators(2)))

    scenarios = []
    for verb, action in actions.items():
        scenarios += [
            Scenario(f"one relay, two operators and the leader {verb}", partial(fail_one_of_each, action), 12),
            Scenario(f"both relays {verb}", partial(action, relays), stops_relays=True),
            Scenario(f"one replica of each operator {verb}", partial(action, list_scan_servers(replica_index=1))),
            Scenario(
                f"three operators {verb}",
                partial(action, cluster.list_nodes(*draw_operators(3))),
                5,
                exceeds_limit=True,
                stops_edits=True,
            ),
        ]
    outage = {"exceeds_limit": True, "stops_edits": True}
    scenarios += [
        Scenario("one relay cut off from all operators", lambda: cut_relays_from_operators(relays[:1], 7)),
        Scenario(
            "both relays cut off from three operators", lambda: cut_relays_from_operators(relays, 3), stops_relays=True
        ),
        Scenario("a relay returns after 36 s, then the other is killed", alternate_relays, 4),
        Scenario("signing key rotated while a relay is paused", rotate_signing_key),
        Scenario("rolling restart", restart_in_turn, 0),
        Scenario("one relay corrupts answers", lambda: injector.corrupt_answers(relays[:1]), 6),
        Scenario("both relays and two operators corrupt answers", corrupt_relays_and_operators, stops_relays=True),
        Scenario(
            "every server corrupts answers", lambda: injector.corrupt_answers(injector.nodes), 4, exceeds_limit=True
        ),
        Scenario("five mirrors restart without publishers", restart_mirrors_without_publishers, 15, stops_edits=True),
        Scenario("an old mirror, an empty mirror and an empty leader", replace_minority_disks, 3),
        Scenario(
            "all publishers and two mirrors empty",
            lambda: lose_publisher_disks(injector.erase_disks),
            3,
            stops_edits=True,
        ),
        Scenario(
            "all publishers and two mirrors old",
            lambda: lose_publisher_disks(injector.restore_backups),
            3,
            stops_edits=True,
        ),
        Scenario("every process killed", lambda: injector.kill_nodes(injector.nodes), 1, **outage),
        Scenario("every disk old but one mirror's, which is down", restore_all_but_one_mirror, 15, **outage),
        Scenario("every mirror old, and the publishers down", restore_all_mirrors, 15, **outage),
        Scenario("servers and a relay resume after 64 s", resume_stale_servers, 6),
        Scenario("two mirrors cut off for 64 s, then two operators killed", isolate_two_mirrors, 5),
        Scenario("relayout with a relay down", relayout_with_faults, 3),
        *(Scenario(f"random faults {index}", inject_random_faults, 2) for index in (1, 2, 3)),
    ]
    generator.shuffle(scenarios)
    return scenarios
