"""F194: exports whose readers pause, as in `tpir export | less`, stop every request of the edit API.

Promise: E8 (64 streams). --control starts no export.
"""

import os
import subprocess
import time

from local_cluster import IS_CONTROL, TPIR, Cluster, run_scenario

EXPORT_COUNT = 0 if IS_CONTROL else 40


def edit_beside_paused_exports() -> tuple[bool, str]:
    rows = [{"key": f"guide-{index}", "value": os.urandom(2000).hex()} for index in range(10_000)]
    with Cluster(rows) as cluster:
        command = [TPIR, "export", "--config", cluster.get_config_path("admin")]
        exports = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(EXPORT_COUNT)]
        try:
            time.sleep(5)
            result = cluster.run_as_editor("admin", "put", "dose", "--value", "500 mg", check=False)
        finally:
            for export in exports:
                export.kill()
        return result.returncode != 0, f"a put beside {EXPORT_COUNT} paused exports exited with {result.returncode}"


run_scenario(edit_beside_paused_exports)
