"""After one damaged byte in the running leader's history.redb, every read of that batch fails until somebody restarts it.

Promises: R6, R5, E18, E20. The leader stays ready and keeps the leadership, logs nothing, and never copies the batch from
the two intact replicas. With --control, no byte is changed.
"""

import base64
import random
import subprocess
import time

from tpir_cluster import TPIR, Cluster, create_records, require_condition, run_scenario

# The history must exceed its cache of 32 MiB, so that the damaged page is read from the disk.
ROUND_COUNT, RECORD_COUNT = 60, 250


def run_revert_on_damaged_history(is_control: bool) -> tuple[bool, str]:
    generator = random.Random(1)
    with Cluster(create_records()) as cluster:

        def write_records(values: dict[str, bytes], headers: dict[str, str]) -> None:
            operations = [
                {"op": "put", "key": key, "value_base64": base64.b64encode(value).decode()}
                for key, value in values.items()
            ]
            require_condition(
                cluster.call_leader("/v1/edits", {"operations": operations}, headers)[0] == 200, "an edit failed"
            )

        def run_revert() -> subprocess.CompletedProcess[str]:
            """The exit code is 124 after 60 s. The command itself retries for 600 s."""
            return subprocess.run(
                ["timeout", "60", TPIR, "revert", "bad-release", "--config", cluster.editor_config],
                capture_output=True,
                text=True,
            )

        cluster.start_nodes(cluster.publishers + cluster.mirrors)
        good_value = generator.randbytes(4000)
        write_records({"dose": good_value}, {})
        write_records({"dose": b"wrong"}, {"Import-Id": "bad-release"})
        for _ in range(ROUND_COUNT):
            write_records({f"other-{index}": generator.randbytes(4000) for index in range(RECORD_COUNT)}, {})
        leader = next(node for node in cluster.publishers if node.fetch_metric("tpir_publisher_is_leader"))
        history_file = leader.directory / "data" / "history.redb"
        offset = history_file.read_bytes().find(good_value[2000:2032])
        require_condition(offset >= 0, "history.redb does not hold the replaced value")
        if not is_control:
            with history_file.open("r+b") as file:
                file.seek(offset)
                file.write(bytes([good_value[2000] ^ 1]))
        log_bytes = (leader.directory / "node.log").stat().st_size
        started_s = time.monotonic()
        result = run_revert()
        if result.returncode == 0:
            return (
                False,
                f"tpir revert exited with 0 after {time.monotonic() - started_s:.0f} s; the leader is ready: {leader.is_ready()}",
            )
        summary = (
            f"tpir revert exited with {result.returncode} after {time.monotonic() - started_s:.0f} s: {(result.stdout + result.stderr).strip()}; "
            f"/v1/history replies {cluster.send_api_request(leader, '/v1/history', {'key': 'dose'})[0]}; "
            f"the leader is ready: {leader.is_ready()}, leads: {bool(leader.fetch_metric('tpir_publisher_is_leader'))}, "
            f"logged: {(leader.directory / 'node.log').read_text()[log_bytes:]!r}"
        )
        if result.returncode != 0:
            leader.stop_process()
            summary += f"; with that replica stopped it exits with {run_revert().returncode}"
        return result.returncode != 0, summary


run_scenario(run_revert_on_damaged_history)
