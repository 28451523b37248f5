"""F450, E20: the reverts of two bad imports exit with 0, and leave one of them published, if they run at the same time.

Each page is written with `if_unedited_since`. The page that comes second is skipped, and never planned again.

--control runs the reverts one after the other.
"""

import collections
from concurrent.futures import ThreadPoolExecutor

from local_cluster import IS_CONTROL, Cluster, run_scenario

RECORD_COUNT = 300
ROUND_COUNT = 6


def create_rows(dose: str) -> list[dict[str, str]]:
    return [{"key": f"dose-{index}", "value": dose} for index in range(RECORD_COUNT)]


def revert_imports() -> tuple[bool, str]:
    failure_count = 0
    with Cluster(create_rows("5 mg")) as cluster:
        cluster.is_verbose = False

        def revert_import(import_id: str) -> str:
            return cluster.run_as_editor("admin", "revert", import_id).stdout.splitlines()[-1]

        for index in range(1, ROUND_COUNT + 1):
            doses = {f"good-{index}": f"{index} mg", f"bad-{index}": f"{index}00 mg", f"worse-{index}": f"{index} g"}
            for import_id, dose in doses.items():
                path = cluster.write_feed(create_rows(dose))
                cluster.run_as_editor("admin", "import", path, "--import-id", import_id)
            import_ids = sorted(list(doses)[1:], reverse=index % 2 == 1)
            with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
                summaries = dict(zip(import_ids, executor.map(revert_import, import_ids), strict=True))
            counts = collections.Counter(record["value"] for record in cluster.export_records()[1].values())
            print(f"{summaries}; expected {index} mg, got {dict(counts)}; lookup: {cluster.look_up_value('dose-0')}")
            failure_count += counts[f"{index} mg"] != RECORD_COUNT
    return failure_count > 0, f"{failure_count} of {ROUND_COUNT} rounds left a reverted import published"


run_scenario(revert_imports)
