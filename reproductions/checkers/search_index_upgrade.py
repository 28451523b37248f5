#!/usr/bin/env python3
"""No search lists a deleted record or a former title while the search index of release 0.3.1 is upgraded.

That release creates the cluster. One editor deletes and retitles records, and a client of each release searches, while the
publishers are upgraded, the leadership moves between the releases, and the index is rebuilt. Each client must also keep
finding the records that nobody edits. The control upgrades no publisher. It needs TPIR_0_3_1.
"""

import collections
import itertools
import json
import random
import subprocess
import time
from typing import Any

from fixture.cluster import Cluster, run_scenario
from fixture.scenario import IS_CONTROL, TPIR, Verdict, require_condition, require_variable, start_thread, wait_until

EDITED_KEYS = [f"edited-{index}" for index in range(10)]
PHASE_SECONDS = 8
# Each reaches the edited records through another kind of list.
EDITED_TERMS = ["zebra", "a1c", "2.5", "1,000", "A-", "alzheimer", "glucose", "her2-"]
STABLE_TITLES = {
    "blood type O-": "Blood type O- donors",
    "blood type O+": "Blood type O+",
    "methotrexate 7.5 mg": "Methotrexate 7.5 mg weekly",
    "methotrexate 75 mg": "Methotrexate 75 mg",
    "kidney sto": "Kidney stones",
    "เลือด": "โรคไข้เลือดออก",
}


def create_title(edition: int) -> str:
    return f"Zebra HbA1c 2.50mg 1,000 A-VE d'Alzheimer edition {edition}"


def list_records() -> list[dict[str, Any]]:
    edited = {"title": create_title(0), "value": "Glucose.", "keywords": ["HER2 negative"]}
    return [
        *({"key": title, "title": title, "value": "A guide."} for title in STABLE_TITLES.values()),
        *({"key": key} | edited for key in EDITED_KEYS),
        # These keep the edits from causing a rebuild by their number.
        *({"key": str(index), "title": f"Clinic x{index}", "value": "Text."} for index in range(5000)),
    ]


class Workload:
    def __init__(self, cluster: Cluster, binaries: dict[str, str]) -> None:
        self.cluster, self.binaries = cluster, binaries
        self.is_running, self.phase, self.edit_count = True, "before the upgrade", 0
        # An acknowledged version, and for each key the oldest edition that a search at that version may list.
        self.acknowledged: tuple[int, dict[str, int]] = (1, {})
        self.counts: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)

    def run_json_command(self, release: str, *arguments: object, config: str = "client.toml") -> dict[str, Any]:
        command = [self.binaries[release], *map(str, arguments), "--json", "--config", config]
        output = subprocess.run(command, cwd=self.cluster.directory, capture_output=True, text=True).stdout
        return dict(json.loads(output)) if output.startswith("{") else {}

    def edit_records(self) -> None:
        title_editions: dict[str, int] = {}
        rng = random.Random(1)
        for edition in itertools.takewhile(lambda _: self.is_running, itertools.count(1)):
            key, is_deletion = rng.choice(EDITED_KEYS), edition % 4 == 0
            current_edition = title_editions.pop(key, edition)
            # A third of the other edits keep the title, and may change the text.
            title_edition = current_edition if edition % 3 == 0 and not is_deletion else edition
            put = ("put", key, "--title", create_title(title_edition), "--value", rng.choice(["Glucose.", "Insulin."]))
            reply = self.run_json_command("old", *(("delete", key) if is_deletion else put), config="editor.toml")
            if "version" in reply:
                title_editions |= {} if is_deletion else {key: title_edition}
                self.acknowledged = (reply["version"], self.acknowledged[1] | {key: title_edition})
                self.edit_count += 1
            time.sleep(0.15)

    def search_records(self, release: str) -> None:
        for term in itertools.takewhile(lambda _: self.is_running, itertools.cycle([*EDITED_TERMS, *STABLE_TITLES])):
            (version, editions), counts = self.acknowledged, self.counts[f"{self.phase}, {release} client"]
            has_version = self.run_json_command(release, "get", "0", "--min-version", version).get("status") == "found"
            hits = self.run_json_command(release, "search", term).get("hits") if has_version else None
            if hits is None:
                counts["refused"] += 1
                continue
            is_stale = any(
                int(hit["title"].split()[-1]) < editions[hit["key"]] for hit in hits if hit["key"] in editions
            )
            is_missed = term in STABLE_TITLES and [hit["title"] for hit in hits[:1]] != [STABLE_TITLES[term]]
            counts["wrong" if is_stale or is_missed else "right"] += 1
            if is_stale or is_missed:
                print(f"{self.phase}: the {release} client lists for {term!r} at version {version}: {hits}")

    def run_phase(self, phase: str) -> None:
        self.phase = phase
        time.sleep(PHASE_SECONDS)


def upgrade_publishers(cluster: Cluster, workload: Workload) -> None:
    *first_names, last_name = cluster.publishers

    def restart_publisher(name: str, release: str) -> None:
        cluster.stop_nodes(name)
        cluster.wait_for_leader()
        cluster.start_nodes(name, binary=workload.binaries[release])
        cluster.wait_until_ready(name)

    def get_release(name: str) -> str:
        return "old" if name == last_name else "new"

    for name in first_names:
        restart_publisher(name, "new")
    for release in ("new", "old", "new"):
        for attempt in itertools.count():
            if get_release(leader := cluster.wait_for_leader()) == release:
                break
            require_condition(attempt < 30, f"no publisher of the {release} release was elected")
            restart_publisher(leader, get_release(leader))
        workload.run_phase(f"mixed group with a leader of the {release} release")
    workload.phase = "rebuild"
    restart_publisher(last_name, "new")
    # Only the new revision of the index lets the new client claim this.
    is_rebuilt = wait_until(
        lambda: workload.run_json_command("new", "search", "methotrexate").get("is_exhaustive"), 90, 1
    )
    require_condition(is_rebuilt, "the index was not rebuilt within 90 s")
    workload.run_phase("after the rebuild")


def check_upgrade(cluster: Cluster) -> Verdict:
    cluster.binary = require_variable("TPIR_0_3_1")
    cluster.create_local("--import", cluster.write_records(list_records()))
    cluster.start_and_wait()
    workload = Workload(cluster, {"old": cluster.binary, "new": TPIR})
    threads = [start_thread(workload.search_records, release) for release in workload.binaries]
    threads.append(start_thread(workload.edit_records))
    workload.run_phase("before the upgrade")
    if not IS_CONTROL:
        upgrade_publishers(cluster, workload)
    require_condition(all(thread.is_alive() for thread in threads), "a thread of the workload has failed")
    workload.is_running = False
    for thread in threads:
        thread.join()
    for name, counts in workload.counts.items():
        print(f"{name}: {dict(counts)}")
        require_condition(counts["right"] + counts["wrong"], f"no search was answered in: {name}")
    wrong_count = sum(counts["wrong"] for counts in workload.counts.values())
    return wrong_count > 0, f"{wrong_count} wrong searches beside {workload.edit_count} edits"


run_scenario(check_upgrade, Cluster())
