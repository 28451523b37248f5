"""F406: cancelled read-only requests escape the publisher's limits on threads and scans, and exhaust its memory.

Promises: E8 (64 streams), C21 (bounded memory), R4. It is F57's cause, in the edit API.

Cause: `api::state::run_blocking` and the handlers hold their permits in the request's future. A disconnect frees them while
the blocking task continues, so up to 512 tasks run at once.

Every publisher has 3 GiB. Eight clients ask for dry runs of a revert, with a short timeout. With --control, they wait for replies.
"""

import json
import os
import re
import resource
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from storage_cluster import Cluster, EditClient, require_condition, run_scenario, run_tpir, wait_until

MEMORY_LIMIT_BYTES = 3 << 30
CLIENT_COUNT = 8
CLIENT_TIMEOUT_SECONDS = 0.05


def run_requests(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes(*cluster.publishers, *cluster.mirrors)
        for name in cluster.publishers:
            resource.prlimit(cluster.processes[name].pid, resource.RLIMIT_DATA, (MEMORY_LIMIT_BYTES,) * 2)
        cluster.wait_until_ready(*cluster.publishers, *cluster.mirrors)
        table_path = cluster.root_directory / "table.jsonl"
        for _ in range(2):
            records = ({"key": f"key-{index}", "value": os.urandom(500).hex() * 4} for index in range(4000))
            table_path.write_text("".join(json.dumps(record) + "\n" for record in records))
            result = run_tpir("import", table_path, "--config", cluster.editor_config)
            require_condition(result.returncode == 0, result.stderr)
        import_id = require_condition(re.search(r"import id (\S+)", result.stderr), result.stderr)[1]
        leader = require_condition(wait_until(cluster.find_leader, 10), "there is no leader")
        deadline = time.monotonic() + 30

        def send_requests(_: int) -> list[int]:
            client, statuses = EditClient(cluster, 25 if is_control else CLIENT_TIMEOUT_SECONDS), []
            while time.monotonic() < deadline and cluster.is_running(leader):
                client.replica_index = cluster.publishers.index(leader)
                statuses.append(client.send_request("/v1/revert", {"import_id": import_id, "dry_run": True})[0])
            return statuses

        maxima = {"VmHWM": 0, "Threads": 0}
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            results = executor.map(send_requests, range(CLIENT_COUNT))
            while time.monotonic() < deadline:
                try:
                    text = Path(f"/proc/{cluster.processes[leader].pid}/status").read_text()
                except OSError:
                    break
                for field, value in re.findall(r"(VmHWM|Threads):\s+(\d+)", text):
                    maxima[field] = max(maxima[field], int(value))
                time.sleep(0.05)
            statuses = [status for client_statuses in results for status in client_statuses]
        require_condition(set(statuses) <= {0, 200, 429}, f"unexpected statuses: {set(statuses)}")
        exit_code = cluster.processes[leader].poll()
        return exit_code is not None, (
            f"{len(statuses)} requests, {statuses.count(200)} answered; the leader reached {maxima['Threads']} threads and "
            f"{maxima['VmHWM'] >> 10} MiB; its exit code is {exit_code}; "
            f"its log has {re.findall('memory allocation.*', cluster.read_log(leader))[:1]}"
        )


run_scenario(run_requests)
