"""Adds to random_faults.py: readers in Chromium and Firefox, a credential with a prefix, and forgeries with a retired key.

Usage: random_faults_and_forgeries.py SEED DURATION_S [SHARD_COUNT [REPLICA_COUNT]] [--control]. Needs root, nftables and both browsers.
A faulty operator may serve the forged table to readers, mirrors and publishers. Every reader has a configuration from before the rotation.
"""

import base64
import contextlib
import json
import random
import subprocess
import time
import tomllib
import uuid
from pathlib import Path

import forged_cluster
from forged_cluster import FORGED_VALUE, ForgedCluster, has_forged_version, run_command
from random_faults import SEED, WORDS, Action, Event, Run, get_time, run_random_faults
from tpir_cluster import Cluster, Node, enter_network_namespace, require_condition, run_scenario, wait_until

PREFIX = "bak"
PERMITTED_KEYS = [word for word in WORDS if word.startswith(PREFIX)]
FORBIDDEN_KEYS = [word for word in WORDS if not word.startswith(PREFIX)]
# A mirror waits 60 s before it takes a snapshot that only two sources demand.
MAX_FORGERY_DURATION_S = 70
BROWSER_READER_PATH = Path(__file__).resolve().parents[1] / "page/browser_reader.mjs"


class ExtendedRun(Run):
    def __init__(self, cluster: Cluster, exit_stack: contextlib.ExitStack) -> None:
        super().__init__(cluster, exit_stack)
        self.token: str | None = None
        self.former_tokens: list[str] = []
        self.has_forged = False

    def start_cluster(self) -> None:
        cluster = self.cluster
        super().start_cluster()
        for node in cluster.nodes:
            node.stop_process()
        self.forgery = ForgedCluster(cluster)
        self.exit_stack.callback(self.forgery.stop_nodes)
        cluster.start_nodes()
        self.forgery.forge_records(WORDS)
        forged_cluster.rotate_signing_key(cluster)
        self.submit_edit([{"op": "put", "key": "rotated", "value": "value"}], random.Random(SEED))
        forged_cluster.retire_signing_keys(cluster)

        def is_forgery_served() -> bool:
            reply = self.look_up_in_forgery(WORDS[-1], cluster.client_config)
            return base64.b64decode(reply.get("value_base64", "")).decode() == FORGED_VALUE

        def is_retirement_known() -> bool:
            return len({node.fetch_metric("tpir_root_serial") for node in cluster.nodes}) == 1

        require_condition(wait_until(is_forgery_served, 60), "the forgery does not convince an uninformed reader")
        require_condition(wait_until(is_retirement_known, 60), "the retirement did not reach every node")

    def list_client_actions(self) -> list[Action]:
        readers = [self.create_browser_reader(name) for name in ("chromium", "firefox")]
        return [*super().list_client_actions(), *readers, self.use_prefixed_credential, self.create_redirected_reader()]

    def create_browser_reader(self, name: str) -> Action:
        command: list[str | Path] = ["node", BROWSER_READER_PATH, name, self.cluster.write_client_config(name)]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.exit_stack.enter_context(process)
        assert process.stdout is not None
        read_line = process.stdout.readline
        require_condition(read_line(), f"{name} did not start")

        def run_requests(generator: random.Random) -> None:
            requests = [
                {
                    "operation": generator.choice(["get", "get", "search"]),
                    "key": generator.choice(WORDS),
                    "reloads": generator.random() < 0.1,
                }
                for _ in range(2)
            ]
            started_s = get_time()
            print(json.dumps(requests), file=process.stdin, flush=True)
            # The two requests are concurrent, so either may have returned first.
            pairs = sorted(
                zip(requests, json.loads(read_line()), strict=True), key=lambda pair: pair[1].get("version", 0)
            )
            for request, reply in pairs:
                event = {"client": name, "key": request["key"], "start": started_s, "end": get_time(), "reply": reply}
                self.events["lookup" if request["operation"] == "get" else "search"].append(event)
                self.events[name].append(event)
            time.sleep(0.3)

        return run_requests

    def look_up_in_forgery(self, key: str, config_file: Path) -> Event:
        arguments = ("get", key, "--json", "--timeout", 3, "--config", config_file)
        reply: Event = json.loads(run_command(*arguments, group_id=forged_cluster.GROUP_ID).stdout)
        return reply

    def create_redirected_reader(self) -> Action:
        """Its lookups alternate between the genuine operators, which show it the retirement, and seven forging ones."""
        look_up_record = self.create_reader("redirected")
        config_file = self.cluster.write_client_config("redirected", has_floor=True)
        look_up_record(random.Random(SEED))

        def look_up_twice(generator: random.Random) -> None:
            reply = self.look_up_in_forgery(generator.choice(WORDS), config_file)
            self.events["forged_lookup"].append(reply)
            if reply["status"] != "refused":
                self.violations.append(f"O12: a reader that knows of the retirement returned {reply}")
            look_up_record(generator)

        return look_up_twice

    def replace_token(self, is_revocation: bool) -> None:
        arguments = ("translator", "--config", self.cluster.publishers[0].config_file)
        self.former_tokens += [self.token] if self.token else []
        self.token = None
        if is_revocation:
            # After an unknown outcome, only a replacement makes the token certainly invalid.
            if run_command("editor", "revoke", *arguments).returncode:
                self.replace_token(False)
            return
        while self.token is None and not self.stop_event.is_set():
            path = self.cluster.root_directory / f"translator-{uuid.uuid4().hex}.toml"
            if run_command("editor", "add", *arguments, "--prefix", PREFIX, "--output", path).returncode == 0:
                self.token = tomllib.loads(path.read_text())["token"]

    def require_status(self, expected_status: int, token: str, path: str, body: Event) -> None:
        status, reply = self.cluster.call_leader(path, body, {"Authorization": f"Bearer {token}"}, 200)
        self.events[f"status_{expected_status}"].append(body)
        if status != expected_status:
            self.violations.append(
                f"E24, E25: {path} at {get_time()} got {status}, not {expected_status}: {str(reply)[:80]}"
            )

    def use_prefixed_credential(self, generator: random.Random) -> None:
        """A rejected edit is not recorded, so `check_record` reports it if it was applied."""
        if self.token is None or generator.random() < 0.2:
            self.replace_token(self.token is not None and generator.random() < 0.5)
        if self.stop_event.is_set():
            return
        permitted, forbidden = (
            {"op": "put", "key": (key := generator.choice(keys)), "title": f"{key} 1", "value": uuid.uuid4().hex}
            for keys in (PERMITTED_KEYS, FORBIDDEN_KEYS)
        )
        for token in self.former_tokens[-2:]:
            self.require_status(401, token, "/v1/edits", {"operations": [permitted]})
        if self.token:
            self.require_status(403, self.token, "/v1/edits", {"operations": [permitted, forbidden]})
            self.submit_edit([permitted], generator, self.token)
            path = generator.choice(["/v1/read", "/v1/history"])
            self.require_status(200, self.token, path, {"key": permitted["key"]})
            self.require_status(403, self.token, path, {"key": forbidden["key"]})
        time.sleep(0.3)

    def inject_fault(self, node: Node, generator: random.Random) -> None:
        # One thread injects the faults of these operators, and starts with the longest forgery.
        if node.operator in (1, 3, 5) and not self.has_forged:
            self.has_forged = True
            self.inject_forgery(node, MAX_FORGERY_DURATION_S, generator)
        elif node.operator and generator.random() < 0.25:
            self.inject_forgery(node, generator.choice([5, 12, MAX_FORGERY_DURATION_S]), generator)
        else:
            super().inject_fault(node, generator)

    def inject_forgery(self, node: Node, duration_s: int, generator: random.Random) -> None:
        nodes = self.cluster.list_nodes(node.operator)
        self.events["forgery"].append({"start": get_time(), "operator": node.operator, "duration_s": duration_s})
        self.events["fault"].append(self.events["forgery"][-1] | {"kind": "forgery"})
        self.forgery.redirect_nodes(nodes, True)
        for member in nodes:
            member.stop_process()
        time.sleep(duration_s)
        self.violations += [
            f"O12: {member.name} has a forged version at {get_time()}"
            for member in self.cluster.nodes
            if has_forged_version(member)
        ]
        self.forgery.redirect_nodes(nodes, False)
        # A restart of the copies ends the redirected connections.
        for member in nodes + self.forgery.cluster.list_nodes(node.operator):
            member.stop_process()
            member.start_process()
        self.wait_for_recovery(node, "forgery", generator)


enter_network_namespace()
run_scenario(lambda is_control: run_random_faults(is_control, ExtendedRun))
