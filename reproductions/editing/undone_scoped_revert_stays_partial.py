"""F931, E20, O11: a revert by a credential with prefixes still counts as interrupted after that credential has undone it.

The credential `en` imports week-1, whose last row is the correct "500 mg", and week-2 with "5000 mg". It begins to revert
week-1 by mistake, stops after the first page, and undoes that revert. Admin then reverts week-2.

--restore replaces the last step with the runbook's restore of an export from before week-2.
--upgrade runs a complete revert and its undo under release 0.3.0 instead.
--control gives `en` no prefix.
"""

import os
import sys

import local_cluster
from local_cluster import IS_CONTROL, Cluster, SetupError, run_scenario

CURRENT_PROGRAM = local_cluster.TPIR
IS_UPGRADE = "--upgrade" in sys.argv
FILLER_RECORD_COUNT = 3 if IS_UPGRADE else 3000


def send_first_revert_page(cluster: Cluster) -> None:
    """Has the same effect as `tpir revert` that is killed after its first request."""
    status, reply = cluster.send_request(cluster.find_leader(), "en", "/v1/revert", {"import_id": "week-1"})
    if status != 200 or not reply.get("next_cursor"):
        raise SetupError(f"/v1/revert returned {status} and {reply}; expected a page with next_cursor")


def revert_imports() -> tuple[bool, str]:
    if IS_UPGRADE:
        local_cluster.TPIR = os.environ["TPIR_0_3_0"]
    with Cluster([{"key": "en/dose", "value": "400 mg"}]) as cluster:
        cluster.add_editor("en", *([] if IS_CONTROL else ["--prefix", "en/"]))
        filler_rows = [{"key": f"en/{index}", "value": "x"} for index in range(FILLER_RECORD_COUNT)]
        for rows in (filler_rows, [{"key": "en/dose", "value": "500 mg"}]):
            cluster.run_as_editor("en", "import", cluster.write_feed(rows), "--import-id", "week-1")
        backup_path = cluster.create_file_path("jsonl")
        version = cluster.run_for_version("admin", "export", backup_path)
        bad_path = cluster.write_feed([{"key": "en/dose", "value": "5000 mg"}])
        cluster.run_as_editor("en", "import", bad_path, "--import-id", "week-2")
        if IS_UPGRADE:
            cluster.run_as_editor("en", "revert", "week-1")
            cluster.run_as_editor("en", "revert", "revert:week-1")
            cluster.run_command("cluster", "down", "--dir", cluster.directory)
            local_cluster.TPIR = CURRENT_PROGRAM
            cluster.start_processes()
        else:
            send_first_revert_page(cluster)
            cluster.run_as_editor("en", "revert", "revert:week-1")
        if "--restore" in sys.argv:
            cluster.run_as_editor("admin", "import", backup_path, "--keep-edits-after", version, check=False)
        else:
            cluster.run_as_editor("admin", "revert", "week-2")
        value = cluster.look_up_value("en/dose")
    return value != "500 mg", f"a reader gets {value!r}; expected '500 mg'"


run_scenario(revert_imports)
