"""The changelog's upgrade step for the reverts of release 0.3.0."""

import json

from local_cluster import Cluster


def repeat_standing_reverts(cluster: Cluster) -> None:
    """Repeats each revert that is the newest among an import, its reverts and their undos."""
    summaries = json.loads(cluster.run_as_editor("admin", "history", "--imports", "--json").stdout)["imports"]
    revert_depths = {}
    for summary in sorted(summaries, key=lambda summary: summary["last_version"]):
        *prefixes, name = summary["import_id"].split(":")
        revert_depths[name.partition("@")[0]] = prefixes.count("revert")
    for import_id, revert_depth in revert_depths.items():
        if revert_depth == 1:
            cluster.run_as_editor("admin", "revert", import_id)
