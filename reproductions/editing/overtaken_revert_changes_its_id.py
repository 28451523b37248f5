"""F543, E20 (caused by the fix of F450): an overtaken revert writes under a second id, which it does not print.

Another credential imports with the same import id while the revert runs. The retry selects its target again, finds the id shared,
and writes as revert:2:ID@EDITOR. The undo of the printed id is refused, and each offered id covers only a part.

--control gives the concurrent import another id.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import IS_CONTROL, Cluster, run_scenario


def undo_overtaken_revert() -> tuple[bool, str]:
    with Cluster([{"key": "news", "value": "week 1"}]) as cluster, ThreadPoolExecutor() as executor:
        cluster.add_editor("pharmacy")
        cluster.add_editor("cms")
        for index in range(40):
            import_id, keys = f"week-{index}", [f"dose-{index}", f"clinic-{index}"]
            rows = [{"key": key, "value": "new"} for key in keys]
            path = cluster.write_feed(rows[:1])
            cluster.run_as_editor("pharmacy", "import", cluster.write_feed(rows), "--import-id", import_id)
            other_id = f"other-{index}" if IS_CONTROL else import_id
            future = executor.submit(cluster.run_as_editor, "cms", "import", path, "--import-id", other_id, check=False)
            time.sleep(0.001 * (index % 10))
            result = cluster.run_as_editor("admin", "revert", import_id, "--editor", "pharmacy")
            future.result()
            for revert_id in re.findall(r"revert id (\S+)", result.stderr):
                undo = cluster.run_as_editor("admin", "revert", revert_id, check=False)
                if "several reverts match" in undo.stderr:
                    return True, f"round {index}: {undo.stderr.strip()}"
            values = [cluster.look_up_value(key) for key in keys]
            if values != ["new", "new"]:
                cluster.run_as_editor("admin", "history", keys[0])
                return True, f"round {index}: after the undo of {result.stderr.strip()!r}, a reader gets {values}"
    return False, "every undo restored both records"


run_scenario(undo_overtaken_revert)
