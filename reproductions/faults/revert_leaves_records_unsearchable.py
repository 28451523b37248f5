"""While one operator's scan server is down, a revert of a mass deletion exits with 0 and searches keep missing its records.

Promises: C9, B3, E20, E22 ("a stopped operator" does not block).

The leader defers the indexing if `can_relayout`, which checks only the mirrors. The relayout also needs every operator's
scan servers, so it fails, and `tpir revert` has no fallback. With --control, that operator's mirror is down too.
"""

import json
import subprocess
import time

from tpir_cluster import TPIR, Cluster, require_condition, run_scenario

DELETED_COUNT = 2100
FRESHNESS_LIMIT_S = 60


def run_revert_with_stopped_scan_server(is_control: bool) -> tuple[bool, str]:
    records = [{"key": f"key-{index}", "value": f"value {index}", "title": f"Guide {index}"} for index in range(2500)]
    records[0]["title"] = "Anaphylaxis"
    with Cluster(records) as cluster:

        def search_title() -> dict[str, object]:
            command = [TPIR, "search", "anaphylaxis", "--json", "--config", cluster.client_config]
            return json.loads(subprocess.run(command, capture_output=True, text=True, timeout=60).stdout)

        cluster.start_nodes()
        require_condition(search_title().get("hits"), "the record is not searchable at the start")
        for node in cluster.list_nodes(7, role=None if is_control else "scan"):
            node.stop_process()
        time.sleep(5)
        body = {"operations": [{"op": "delete", "key": f"key-{index}"} for index in range(DELETED_COUNT)]}
        status, reply = cluster.call_leader("/v1/edits", body, {"Import-Id": "bad-release"})
        require_condition(status == 200, f"the deletion got {status} {reply}")

        started_s = time.monotonic()
        result = subprocess.run(
            [TPIR, "revert", "bad-release", "--config", cluster.editor_config],
            capture_output=True,
            text=True,
            timeout=600,
        )
        elapsed_s = time.monotonic() - started_s
        require_condition(result.returncode == 0, f"tpir revert exited with {result.returncode}: {result.stderr}")
        time.sleep(FRESHNESS_LIMIT_S + 2)
        require_condition(cluster.run_lookup("key-0")["status"] == "found", "the record was not restored")
        reply = search_title()
        require_condition(reply["status"] != "refused", f"the search was refused: {reply}")
        return (
            not reply["hits"],
            f"the revert exited with 0 after {elapsed_s:.0f} s ({result.stderr.strip()[-200:]!r}); {FRESHNESS_LIMIT_S + 2} s later: {reply}",
        )


run_scenario(run_revert_with_stopped_scan_server)
