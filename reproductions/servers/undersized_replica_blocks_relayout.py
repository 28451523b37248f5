"""F301, E21, O7, S9: one spare scan replica that cannot hold the table makes every relayout of the deployment fail.

All seven operators serve, each from a healthy scan server. Operator 1 adds a second replica on a host that is too small
(RLIMIT_DATA stands for its size). That replica logs the sizes and stays up, unready. `tpir table relayout` then waits for
two minutes and exits with 3, although every server that answers queries has loaded the draft.

Cause: `Feed::follow_draft` polls the mirror without a table, and `ScanServers::have_loaded_draft` requires the draft from every
server that polls, also from one that holds neither layout.

With --control the spare replica has enough memory.
"""

import re
import time
from pathlib import Path

from cluster_support import BASE_PORT, IS_CONTROL, Cluster, SetupError, run_scenario, run_tpir, wait_until

SPARE_NAME = "scan-1-spare"


def run(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_local("--synthetic", "100000x1024", "--scan-threads", 1)
    cluster.start_nodes(timeout=300)
    status = Path(f"/proc/{cluster.processes['scan-1-r0-s0'].pid}/status").read_text()
    data_bytes = int(re.findall(r"VmData:\s+(\d+)", status)[0]) << 10
    matrix_bytes = int(cluster.get_metric("scan-1-r0-s0", "tpir_scan_matrix_bytes"))
    limit_bytes = 2 * data_bytes if IS_CONTROL else data_bytes - matrix_bytes
    print(f"data segment {data_bytes >> 20} MiB, matrix {matrix_bytes >> 20} MiB, limit {limit_bytes >> 20} MiB")
    serving_names = cluster.list_nodes("scan")
    run_tpir(
        *("node", "create", "scan", "--keys", cluster.directory / "keys/operator-1", "--threads", 1, "--device", "cpu"),
        *("--deployment", cluster.directory / "deployment.toml", "--dir", cluster.directory / SPARE_NAME),
        *("--listen", f"127.0.0.1:{BASE_PORT + 90}", "--metrics-listen", f"127.0.0.1:{BASE_PORT + 91}"),
        *("--advertise", f"127.0.0.1:{BASE_PORT + 90}"),
    )
    cluster.start_node(SPARE_NAME, ["prlimit", f"--data={limit_bytes}", "--core=0"])
    spare, log_path = cluster.processes[SPARE_NAME], cluster.directory / SPARE_NAME / "node.log"

    def has_settled() -> bool:
        if IS_CONTROL:
            return cluster.is_ready(SPARE_NAME)
        return "does not fit" in log_path.read_text() or spare.poll() is not None

    if not wait_until(has_settled, 60):
        raise SetupError(f"unexpected state of the spare replica: {log_path.read_text()[-500:]}")
    time.sleep(3)
    print(f"spare replica: exit code {spare.poll()}, last log line {log_path.read_text().splitlines()[-1]}")
    started_at = time.monotonic()
    result = run_tpir("table", "relayout", "--config", cluster.editor_config, check=False, timeout=600)
    return result.returncode != 0, (
        f"the relayout exited with {result.returncode} after {time.monotonic() - started_at:.0f} s, with "
        f"{sum(map(cluster.is_ready, serving_names))} of 7 operators ready: {result.stderr.strip().splitlines()[-1:]}"
    )


run_scenario(run)
