"""F201: a few seconds of read errors make every replica delete its undamaged `history.redb`.

Promises: E18 (the history is lost only "with every publisher disk"), E20, R6.

Cause: the fixes of F34 and F105. `CheckedFile::read` takes the first EIO for damage. The scrub then ends the process within
100 ms, and at the restart `History::open` deletes the file. It neither keeps the file nor knows that another replica has a copy.

Needs cc. For OUTAGE_SECONDS, reads of the replicas' database files fail with EIO, as during an outage of a storage backend
that they share. No byte changes. A replica that exits is restarted after 1 s. With --control, one replica is not affected.
"""

import json
import subprocess
import time

from storage_cluster import Cluster, require_condition, run_scenario, run_tpir

OUTAGE_SECONDS = 5
READ_ERROR_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Reads of a file in a data directory fail with EIO while the file $READ_ERROR_FILE exists. */
ssize_t pread64(int fd, void *buffer, size_t count, off_t offset) {
    char link_path[64], path[4096] = "";
    sprintf(link_path, "/proc/self/fd/%d", fd);
    if (!access(getenv("READ_ERROR_FILE"), F_OK) && readlink(link_path, path, sizeof path - 1) > 0 && strstr(path, "/data/")) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, fd, buffer, count, offset);
}
"""


def run_outage(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        library_path, marker_path = cluster.root_directory / "read_errors.so", cluster.root_directory / "read-errors"
        command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", str(library_path)]
        subprocess.run(command, input=READ_ERROR_SOURCE, text=True, check=True)
        for name in cluster.publishers[1:] if is_control else cluster.publishers:
            cluster.environments[name] = {"LD_PRELOAD": str(library_path), "READ_ERROR_FILE": str(marker_path)}
        cluster.start_nodes()
        cluster.wait_until_ready()
        require_condition(cluster.put_record("dose", "250 mg"), "the put failed")
        release_path, options = cluster.root_directory / "release.jsonl", ("--config", cluster.editor_config)
        release_path.write_text(json.dumps({"key": "dose", "value": "2500 mg"}) + "\n")
        result = run_tpir("import", release_path, "--import-id", "bad", "--overwrite-corrections", *options)
        require_condition(result.returncode == 0, f"the import failed: {result.stderr}")
        # The Raft log retains the newest 32 versions at most.
        cluster.put_records("later", 50)

        marker_path.touch()
        for second in range(OUTAGE_SECONDS + 3):
            if second == OUTAGE_SECONDS:
                marker_path.unlink()
            stopped_names = [name for name in cluster.publishers if not cluster.is_running(name)]
            time.sleep(1)
            if stopped_names:
                cluster.start_nodes(*stopped_names)
        cluster.wait_until_ready()
        result = run_tpir("revert", "bad", *options)
        deletion_count = sum("discarding a corrupt history" in cluster.read_log(name) for name in cluster.publishers)
        return result.returncode != 0, (
            f"{deletion_count} of 3 replicas deleted their history; tpir revert exits with {result.returncode}: "
            f"{(result.stdout + result.stderr).strip()}"
        )


run_scenario(run_outage)
