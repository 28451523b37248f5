"""The verdict of the scripts in which only two stopped mirrors hold an acknowledged edit."""

import time

from fixture.cluster import Cluster
from fixture.scenario import Verdict, require_condition, wait_until


def check_edit_survives(cluster: Cluster, version: int, holders: list[str]) -> Verdict:
    """Attempts an edit without the mirrors `holders`, starts them, and looks up the dose that `version` wrote."""
    early_version = cluster.try_put_record("other", "first", timeout_seconds=25)

    cluster.start_nodes(*holders)
    cluster.put_record("other", "second")
    time.sleep(5)
    cluster.start_and_wait()
    value = require_condition(wait_until(lambda: cluster.try_get_record("dose"), 60), "every lookup is refused")[1]
    return value != "5 mg", (
        f"version {version} (5 mg) was acknowledged, and {holders} kept it; while they were down, a put returned "
        f"version {early_version}; with all nodes running, a lookup returns {value!r}"
    )
