"""A leader whose reads of the segment files hang stays ready and keeps the leadership, and edits stop.

Promise: R5 (it transfers leadership if its disk hangs, within "15 s if only some files hang"). Needs cc.

A preloaded library blocks the leader's reads of `*.segment`. With --control, it blocks the writes to `log.redb` instead.
"""

import os
import subprocess
import time

from tpir_cluster import TPIR, Cluster, create_records, require_condition, run_scenario

TIMEOUT_S = 60
DISK_HANG_SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Blocks while the file PATH_OF_FD.hang-OPERATION exists. */
static void wait_while_marked(int fd, const char *operation) {
    char link[64], path[4200] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 4096) < 0) return;
    strcat(strcat(path, ".hang-"), operation);
    while (!access(path, F_OK)) usleep(100000);
}
ssize_t pread64(int fd, void *buffer, size_t count, off_t offset) {
    wait_while_marked(fd, "read");
    return syscall(SYS_pread64, fd, buffer, count, offset);
}
ssize_t pwrite64(int fd, const void *buffer, size_t count, off_t offset) {
    wait_while_marked(fd, "write");
    return syscall(SYS_pwrite64, fd, buffer, count, offset);
}
"""


def run_edit_with_hung_files(is_control: bool) -> tuple[bool, str]:
    with Cluster(create_records()) as cluster:
        library_file = cluster.root_directory / "disk_hang.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_file],
            input=DISK_HANG_SOURCE,
            text=True,
            check=True,
        )
        os.environ["LD_PRELOAD"] = str(library_file)
        for node in cluster.publishers:
            node.start_process()
        del os.environ["LD_PRELOAD"]
        cluster.start_nodes()
        require_condition(cluster.put_record("first", "value"), "the first edit failed")
        leader = next(node for node in cluster.publishers if node.fetch_metric("tpir_publisher_is_leader"))
        pattern, operation = ("log.redb", "write") if is_control else ("*.segment", "read")
        paths = list(leader.directory.glob(f"data/table-*/{pattern}"))
        require_condition(paths, f"the leader has no {pattern}")
        for path in paths:
            path.with_name(f"{path.name}.hang-{operation}").touch()

        started_s, exit_code = time.monotonic(), None
        while exit_code != 0 and time.monotonic() < started_s + TIMEOUT_S:
            command = [TPIR, "put", "key-0", "--value", "correction", "--config", cluster.editor_config]
            exit_code = subprocess.run(command, capture_output=True, timeout=200).returncode
        elapsed_s = time.monotonic() - started_s
        status = subprocess.run(
            [TPIR, "status", "--config", cluster.client_config, "--editor-config", cluster.editor_config],
            capture_output=True,
            timeout=60,
        )
        return exit_code != 0, (
            f"tpir put exited with {exit_code} after {elapsed_s:.0f} s; tpir status exits with {status.returncode}; "
            f"the first leader is ready: {leader.is_ready()}, leads: {bool(leader.fetch_metric('tpir_publisher_is_leader'))}"
        )


run_scenario(run_edit_with_hung_files)
