"""Clusters of release 0.3.0, and the changelog's upgrade step for their reverts."""

import json

from fixture.cluster import Cluster
from fixture.scenario import TPIR, require_variable


def start_old_cluster(cluster: Cluster) -> None:
    cluster.binary = require_variable("TPIR_0_3_0")
    cluster.create_local("--import", cluster.write_records([{"key": "dose", "value": "500 mg"}]))
    cluster.start_and_wait()


def upgrade_cluster(cluster: Cluster) -> None:
    cluster.terminate_nodes(*cluster.list_nodes())
    cluster.binary = TPIR
    cluster.start_and_wait()


def import_values(cluster: Cluster, import_id: str, values: dict[str, str]) -> None:
    path = cluster.write_records({"key": key, "value": value} for key, value in values.items())
    cluster.run_as_editor("import", path, "--import-id", import_id)


def repeat_standing_reverts(cluster: Cluster) -> None:
    """Repeats each revert that is the newest among an import, its reverts and their undos."""
    summaries = json.loads(cluster.run_as_editor("history", "--imports", "--json").stdout)["imports"]
    revert_depths = {}
    for summary in sorted(summaries, key=lambda summary: summary["last_version"]):
        *prefixes, name = summary["import_id"].split(":")
        revert_depths[name.partition("@")[0]] = prefixes.count("revert")
    for import_id, revert_depth in revert_depths.items():
        if revert_depth == 1:
            cluster.run_as_editor("revert", import_id)
