"""Adds to random_faults.py: readers in Chromium and Firefox, a credential with a prefix, and forgeries with a retired key.

Usage: random_faults_and_forgeries.py SEED DURATION_S [SHARD_COUNT [REPLICA_COUNT]] [--control]. Needs root, nftables and both browsers.
A faulty operator may serve the forged table to readers, mirrors and publishers. Every reader has a configuration from before the rotation.
"""

import contextlib
import json
import random
import subprocess
import time
import tomllib
import uuid
from pathlib import Path

import forged_cluster
from checker_support import Action
from forged_cluster import FORGED_VALUE, ForgedCluster, has_forged_version
from random_faults import SEED, WORDS, Event, Run, run_random_faults

from fixture.cluster import Cluster, get_operator_id, run_scenario
from fixture.scenario import CHECKOUT, get_time, require_condition, wait_until

PREFIX = "bak"
PERMITTED_KEYS = [word for word in WORDS if word.startswith(PREFIX)]
FORBIDDEN_KEYS = [word for word in WORDS if not word.startswith(PREFIX)]
# A mirror waits 60 s before it takes a snapshot that only two sources demand.
MAX_FORGERY_DURATION_S = 70
TSX_PATH = CHECKOUT / "web/node_modules/tsx/dist/loader.mjs"
BROWSER_READER_PATH = Path(__file__).resolve().with_name("browser_reader.mjs")


class ExtendedRun(Run):
    def __init__(self, cluster: Cluster, exit_stack: contextlib.ExitStack) -> None:
        super().__init__(cluster, exit_stack)
        self.token: str | None = None
        self.former_tokens: list[str] = []
        self.has_forged = False

    def start_cluster(self) -> None:
        cluster = self.cluster
        super().start_cluster()
        cluster.stop_nodes(*cluster.list_nodes())
        self.forgery = ForgedCluster(cluster)
        self.exit_stack.callback(self.forgery.close)
        cluster.start_and_wait()
        self.forgery.forge_records(WORDS)
        forged_cluster.rotate_signing_key(cluster)
        self.submit_edit([{"op": "put", "key": "rotated", "value": "value"}], random.Random(SEED))
        forged_cluster.retire_signing_keys(cluster)

        def is_forgery_served() -> bool:
            reply = self.look_up_in_forgery(WORDS[-1], cluster.client_config)
            return bool(reply["value"] == FORGED_VALUE)

        def is_retirement_known() -> bool:
            return len({cluster.read_metric(node, "tpir_root_serial") for node in cluster.list_nodes()}) == 1

        require_condition(wait_until(is_forgery_served, 60), "the forgery does not convince an uninformed reader")
        require_condition(wait_until(is_retirement_known, 60), "the retirement did not reach every node")

    def list_client_actions(self) -> list[Action]:
        readers = [self.create_browser_reader(name) for name in ("chromium", "firefox")]
        return [*super().list_client_actions(), *readers, self.use_prefixed_credential, self.create_redirected_reader()]

    def create_browser_reader(self, name: str) -> Action:
        config_path = self.cluster.write_client_config(name, has_floor=False)
        command: list[str | Path] = ["node", "--import", TSX_PATH, BROWSER_READER_PATH, name, config_path]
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
        return self.cluster.run_lookup(key, "--timeout", 3, config_path=config_file, group_id=forged_cluster.GROUP_ID)

    def create_redirected_reader(self) -> Action:
        """Its lookups alternate between the genuine operators, which show it the retirement, and seven forging ones."""
        look_up_record = self.create_reader("redirected")
        config_file = self.cluster.write_client_config("redirected")
        look_up_record(random.Random(SEED))

        def look_up_twice(generator: random.Random) -> None:
            reply = self.look_up_in_forgery(generator.choice(WORDS), config_file)
            self.events["forged_lookup"].append(reply)
            if reply["status"] != "refused":
                self.violations.append(f"O12: a reader that knows of the retirement returned {reply}")
            look_up_record(generator)

        return look_up_twice

    def replace_token(self, is_revocation: bool) -> None:
        arguments = ("translator", "--config", self.cluster.get_config_path(self.cluster.publishers[0]))
        self.former_tokens += [self.token] if self.token else []
        self.token = None
        if is_revocation:
            # After an unknown outcome, only a replacement makes the token certainly invalid.
            if self.cluster.run_command("editor", "revoke", *arguments, check=False).returncode:
                self.replace_token(False)
            return
        while self.token is None and not self.stop_event.is_set():
            path = self.cluster.root_directory / f"translator-{uuid.uuid4().hex}.toml"
            if (
                self.cluster.run_command(
                    "editor", "add", *arguments, "--prefix", PREFIX, "--output", path, check=False
                ).returncode
                == 0
            ):
                self.token = tomllib.loads(path.read_text())["token"]

    def require_status(self, expected_status: int, token: str, path: str, body: Event) -> None:
        status, reply = self.client.call_leader(path, body, {"Authorization": f"Bearer {token}"}, 200)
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

    def inject_fault(self, node: str, generator: random.Random) -> None:
        # One thread injects the faults of these operators, and starts with the longest forgery.
        if get_operator_id(node) in (1, 3, 5) and not self.has_forged:
            self.has_forged = True
            self.inject_forgery(node, MAX_FORGERY_DURATION_S, generator)
        elif get_operator_id(node) and generator.random() < 0.25:
            self.inject_forgery(node, generator.choice([5, 12, MAX_FORGERY_DURATION_S]), generator)
        else:
            super().inject_fault(node, generator)

    def inject_forgery(self, node: str, duration_s: int, generator: random.Random) -> None:
        nodes = self.cluster.list_nodes(get_operator_id(node))
        self.events["forgery"].append(
            {"start": get_time(), "operator": get_operator_id(node), "duration_s": duration_s}
        )
        self.events["fault"].append(self.events["forgery"][-1] | {"kind": "forgery"})
        self.forgery.redirect_nodes(nodes, True)
        for member in nodes:
            self.cluster.stop_nodes(member)
        time.sleep(duration_s)
        self.violations += [
            f"O12: {member} has a forged version at {get_time()}"
            for member in self.cluster.list_nodes()
            if has_forged_version(self.cluster, member)
        ]
        self.forgery.redirect_nodes(nodes, False)
        # A restart of the copies ends the redirected connections.
        for cluster in (self.cluster, self.forgery):
            for member in nodes:
                cluster.stop_nodes(member)
                cluster.start_nodes(member)
        self.wait_for_recovery(node, "forgery", generator)


run_scenario(lambda cluster: run_random_faults(cluster, ExtendedRun), Cluster())
