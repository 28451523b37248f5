"""A leader whose disk hangs never transfers leadership if its standard error is a file on that disk, so edits stop.

Promises: R5 (a leader transfers leadership if its disk hangs), R4. Two healthy replicas and seven mirrors are connected.
Cause: logs are written synchronously (crates/core/server-runtime/src/logging.rs), and transfer_leadership_if_impaired
(crates/owner/publisher/src/leader/connectivity.rs) logs "the disk hangs" before it starts the transfer. That write blocks
its task, while openraft's tasks keep sending heartbeats, so the followers start no election.

Needs `strace`, which delays the leader's writes and syncs of the files in its node directory. With --control, the log
file is not among them.
"""

import os
import shutil
import subprocess
import time

from local_cluster import IS_CONTROL, PUBLISHERS, SetupError, require_success, run_main, start_cluster

SYSTEM_CALLS = "write,writev,pwrite64,pwritev,fsync,fdatasync,ftruncate"
HANG_SECONDS = 100

# With one worker thread, a blocked write stops the heartbeats too. A production host has more.
os.environ.setdefault("TOKIO_WORKER_THREADS", "4")


def check_failover():
    if not shutil.which("strace"):
        raise SetupError("strace is not installed")
    with start_cluster() as cluster:
        require_success(cluster.run_editor("put", "before-hang", "--value", "text"))
        leader = cluster.wait_for_leader()
        paths = [
            path for path in (cluster.directory / leader).rglob("*") if not (IS_CONTROL and path.name == "node.log")
        ]
        command = [
            "strace",
            "-f",
            "-qq",
            "-o",
            os.devnull,
            "-p",
            str(cluster.get_pid(leader)),
            "-e",
            f"trace={SYSTEM_CALLS}",
            "-e",
            f"inject={SYSTEM_CALLS}:delay_enter={HANG_SECONDS}s",
        ]
        tracer = subprocess.Popen(command + [f"--trace-path={path}" for path in paths])
        try:
            started_at = time.monotonic()
            time.sleep(10)
            if tracer.poll() is not None:
                raise SetupError(f"strace exited with {tracer.returncode}")
            for _ in range(2):
                result = cluster.run_editor("put", "during-hang", "--value", "text")
                if result.returncode == 0:
                    break
            elapsed_seconds = time.monotonic() - started_at
            terms = [cluster.read_metrics(name).get("tpir_publisher_term") for name in PUBLISHERS if name != leader]
        finally:
            tracer.kill()
            tracer.wait()
        outcome = "an edit was acknowledged" if result.returncode == 0 else "no edit was acknowledged"
        message = f"{outcome} {elapsed_seconds:.0f} s after the disk of {leader} hung; the followers' terms: {terms}"
        return result.returncode != 0, f"{message}; {(result.stdout + result.stderr).strip()}"


run_main(check_failover)
