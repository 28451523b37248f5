"""F866: after the changelog's upgrade, the publishers keep the history limit of 100 GB, which does not hold 90 days.

Release 0.3.0 writes its default `history.max_bytes` into each publisher's configuration, so the new default does not apply.
The changelog did not say so. This follows its corrected step, and removes the setting.
 `/v1/table` reports half of the limit.

--control creates the cluster with the current release.
"""

import os
import re
from pathlib import Path

import local_cluster
from local_cluster import IS_CONTROL, Cluster, run_scenario

CURRENT_PROGRAM = local_cluster.TPIR
DEFAULT_MAX_BYTES = 600_000_000_000


def upgrade_cluster() -> tuple[bool, str]:
    if not IS_CONTROL:
        local_cluster.TPIR = os.environ["TPIR_0_3_0"]
    with Cluster([{"key": "dose", "value": "500 mg"}]) as cluster:
        cluster.run_command("cluster", "down", "--dir", cluster.directory)
        local_cluster.TPIR = CURRENT_PROGRAM
        for path in Path(cluster.directory).glob("publisher-*/config.toml"):
            path.write_text(re.sub(r"(?m)^max_bytes = .*\n", "", path.read_text()))
        cluster.start_processes()
        cluster.run_as_editor("admin", "put", "dose", "--value", "650 mg")
        max_bytes = 2 * cluster.send_request(cluster.find_leader(), "admin", "/v1/table")[1]["max_import_history_bytes"]
    return max_bytes != DEFAULT_MAX_BYTES, f"history.max_bytes is {max_bytes}; expected {DEFAULT_MAX_BYTES}"


run_scenario(upgrade_cluster)
