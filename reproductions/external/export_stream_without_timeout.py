"""`tpir export` does not end if the leader's disk hangs during the stream, although another replica has taken over.

Promise: E10 (an editing command exits with 3 if the publisher is unreachable), with R5. `tpir import` reads the same stream.
Cause: RecordStream::read_line (crates/owner/editor/src/api_client/record_stream.rs) has no timeout, and send_lines
(crates/owner/publisher/src/api/scans.rs) bounds only its wait for the client, and continues after the session has ended.
The former leader still answers pings, so the connection stays open.

Needs `strace`, which delays the leader's reads, writes and syncs in its data directory. With --control, nothing is delayed.
"""

import os
import shutil
import subprocess
import time

from local_cluster import IS_CONTROL, TPIR, SetupError, run_main, start_cluster

SYSTEM_CALLS = "write,pwrite64,pread64,fsync,fdatasync"
TIMEOUT_SECONDS, HANG_SECONDS = 140, 200

os.environ.setdefault("TOKIO_WORKER_THREADS", "4")


def check_export():
    if not shutil.which("strace"):
        raise SetupError("strace is not installed")
    with start_cluster("--synthetic", "15000x2000") as cluster:
        leader = cluster.wait_for_leader()
        # The unread pipe keeps the stream open until the disk hangs.
        export = subprocess.Popen([TPIR, "export", "--config", cluster.editor_config], stdout=subprocess.PIPE)
        processes = [export]
        try:
            time.sleep(2)
            if not IS_CONTROL:
                paths = [f"--trace-path={path}" for path in (cluster.directory / leader / "data").rglob("*")]
                processes.append(
                    subprocess.Popen(
                        [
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
                            *paths,
                        ]
                    )
                )
                time.sleep(1)
                if processes[-1].poll() is not None:
                    raise SetupError(f"strace exited with {processes[-1].returncode}")
            export.communicate(timeout=TIMEOUT_SECONDS)
            return False, f"the export exited with {export.returncode}"
        except subprocess.TimeoutExpired:
            return True, (
                f"the export still runs {TIMEOUT_SECONDS} s after the disk of {leader} hung; "
                f"the leader is {cluster.find_leader()}"
            )
        finally:
            for process in processes:
                process.kill()
                process.wait()


run_main(check_export)
