"""F912: a mirror that cannot create its `.publishers` file ignores every publisher, and neither exits nor becomes ready.

Promises R6 and O7. A mirror of release 0.3.0 keeps `high_water_mark_file` on a volume that has no free block. It works, since the mark
is overwritten in place. Then the publishers and that mirror are upgraded, in the order of CHANGELOG.md.

Cause: `Follower::poll_source` treats the failed write as a failed pull. With --control, the upgraded mirror has created the file before
the volume fills, and restarts again. It needs root.
"""

import os
import signal
import subprocess
from contextlib import suppress

import storage_cluster
from storage_cluster import Cluster, run_scenario, wait_until

MIRROR, READY_TIMEOUT_SECONDS = "mirror-1", 35


def restart_nodes(cluster: Cluster, *names: str) -> None:
    for name in names:
        cluster.stop_nodes(name, signal_number=signal.SIGTERM)
        cluster.start_nodes(name)
        cluster.wait_until_ready(name)


def run_upgrade(is_control: bool) -> tuple[bool, str]:
    current_program, storage_cluster.TPIR = storage_cluster.TPIR, os.environ["TPIR_0_3_0"]
    with Cluster() as cluster:
        volume = cluster.root_directory / "marks"
        volume.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", volume], check=True)
        cluster.mount_points.append(str(volume))
        cluster.replace_setting(MIRROR, "high_water_mark_file", f'"{volume}/mark"')
        cluster.start_nodes()
        cluster.wait_until_ready()
        cluster.put_records("first", 3)
        storage_cluster.TPIR = current_program
        restart_nodes(cluster, *cluster.publishers, *([MIRROR] if is_control else []))
        cluster.put_records("second", 3)
        with suppress(OSError):
            (volume / "filler").write_bytes(bytes(2 << 20))
        cluster.put_records("third", 3)
        cluster.stop_nodes(MIRROR, signal_number=signal.SIGTERM)
        cluster.start_nodes(MIRROR)
        if wait_until(lambda: cluster.is_ready(MIRROR) or not cluster.is_running(MIRROR), READY_TIMEOUT_SECONDS):
            return False, "the mirror is ready" if cluster.is_running(MIRROR) else "the mirror has exited"
        last_line = cluster.read_log(MIRROR).splitlines()[-1]
        (volume / "filler").unlink()
        cluster.wait_until_ready(MIRROR)
        return (
            True,
            f"the mirror runs, and is not ready for {READY_TIMEOUT_SECONDS} s, until the volume has room: {last_line}",
        )


run_scenario(run_upgrade)
