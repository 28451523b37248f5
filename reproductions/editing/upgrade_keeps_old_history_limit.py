"""F866: after the changelog's upgrade, the publishers keep the history limit of 100 GB, which does not hold 90 days.

Release 0.3.0 writes its default `history.max_bytes` into each publisher's configuration, so the new default does not apply.
The changelog did not say so. This follows its corrected step, and removes the setting. `/v1/table` reports half of the limit.
"""

from upgrade_step import start_old_cluster, upgrade_cluster

from fixture.cluster import Cluster, run_scenario
from fixture.edit_api import EditClient
from fixture.scenario import Verdict

DEFAULT_MAX_BYTES = 600_000_000_000


def check_history_limit(cluster: Cluster) -> Verdict:
    start_old_cluster(cluster)
    for name in cluster.publishers:
        cluster.replace_setting(name, "max_bytes", None)
    upgrade_cluster(cluster)
    cluster.put_record("dose", "650 mg")
    max_bytes = 2 * EditClient(cluster).call_leader("/v1/table")[1]["max_import_history_bytes"]
    return max_bytes != DEFAULT_MAX_BYTES, f"history.max_bytes is {max_bytes}; expected {DEFAULT_MAX_BYTES}"


run_scenario(check_history_limit, Cluster())
