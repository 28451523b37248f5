"""F543, E20 (caused by the fix of F450): an overtaken revert writes under a second id, which it does not print.

Another credential imports with the same import id while the revert runs. The retry selects its target again, finds the id shared,
and writes as revert:2:ID@EDITOR. The undo of the printed id is refused, and each offered id covers only a part.

--control gives the concurrent import another id.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor

from fixture.cluster import Cluster, run_scenario
from fixture.scenario import IS_CONTROL, Verdict


def undo_overtaken_revert(cluster: Cluster) -> Verdict:
    cluster.create_local("--import", cluster.write_records([{"key": "news", "value": "week 1"}]))
    cluster.start_and_wait()
    pharmacy_options, cms_options = (("--config", cluster.add_editor(name)) for name in ("pharmacy", "cms"))
    with ThreadPoolExecutor() as executor:
        for index in range(40):
            import_id, keys = f"week-{index}", [f"dose-{index}", f"clinic-{index}"]
            rows = [{"key": key, "value": "new"} for key in keys]
            path = cluster.write_records(rows[:1])
            cluster.run_command("import", cluster.write_records(rows), "--import-id", import_id, *pharmacy_options)
            other_id = f"other-{index}" if IS_CONTROL else import_id
            future = executor.submit(
                cluster.run_command, "import", path, "--import-id", other_id, *cms_options, check=False
            )
            time.sleep(0.001 * (index % 10))
            result = cluster.run_as_editor("revert", import_id, "--editor", "pharmacy")
            future.result()
            for revert_id in re.findall(r"revert id (\S+)", result.stderr):
                undo = cluster.run_as_editor("revert", revert_id, check=False)
                if "several reverts match" in undo.stderr:
                    return True, f"round {index}: {undo.stderr.strip()}"
            values = [cluster.get_newest_value(key) for key in keys]
            if values != ["new", "new"]:
                print(cluster.run_as_editor("history", keys[0]).stdout)
                return True, f"round {index}: after the undo of {result.stderr.strip()!r}, a reader gets {values}"
    return False, "every undo restored both records"


run_scenario(undo_overtaken_revert, Cluster())
