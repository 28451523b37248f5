"""F451, E14 and E20: an import that is reverted while the next one runs returns, unlisted, once that one is reverted too.

A revert skips a key that is edited between the planning of its page and the commit, and writes no marker for it.

--control starts the first revert after the second import has ended.
"""

import collections
import json
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import IS_CONTROL, Cluster, run_scenario

RECORD_COUNT = 20_000


def create_rows(dose: str) -> list[dict[str, str]]:
    return [{"key": f"dose-{index}", "value": dose} for index in range(RECORD_COUNT)]


def revert_imports() -> tuple[bool, str]:
    with Cluster(create_rows("5 mg")) as cluster, ThreadPoolExecutor(1) as executor:
        cluster.is_verbose = False
        cluster.run_as_editor("admin", "import", cluster.write_feed(create_rows("500 mg")), "--import-id", "first")
        arguments = ("admin", "import", cluster.write_feed(create_rows("5 g")), "--import-id", "second")
        second_import = executor.submit(cluster.run_as_editor, *arguments)
        while not second_import.done():
            if not IS_CONTROL and "import second:" in cluster.run_as_editor("admin", "history", "--imports").stdout:
                break
            time.sleep(0.05)
        print(cluster.run_as_editor("admin", "revert", "first").stdout.splitlines()[-1])
        print(second_import.result().stdout.splitlines()[-1])
        report = json.loads(cluster.run_as_editor("admin", "revert", "second", "--json").stdout)
        counts = collections.Counter(record["value"] for record in cluster.export_records()[1].values())
    message = f"the last revert lists {len(report['later_edits'])} keys, and the table has {dict(counts)}"
    return counts["5 mg"] != RECORD_COUNT, message


run_scenario(revert_imports)
