"""A preloaded library that delays, blocks or fails one kind of file operation on the paths that contain a substring."""

import subprocess
from pathlib import Path

from storage_cluster import Cluster

FILE_FAULT_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* $FAULT_FILE holds "OPERATION PATH_SUBSTRING DELAY_MS". A delay of -1 blocks while the file exists, and -2 means EIO. */
static int apply_fault(int fd, const char *operation) {
    for (;;) {
        char link_path[64], path[4096] = "", selected[32], substring[256];
        int delay_ms;
        FILE *file = fopen(getenv("FAULT_FILE"), "r");
        if (!file) return 0;
        int field_count = fscanf(file, "%31s %255s %d", selected, substring, &delay_ms);
        fclose(file);
        sprintf(link_path, "/proc/self/fd/%d", fd);
        if (field_count != 3 || strcmp(selected, operation) || readlink(link_path, path, sizeof path - 1) < 0) return 0;
        if (!strstr(path, substring)) return 0;
        if (delay_ms == -2) { errno = EIO; return -1; }
        usleep(delay_ms < 0 ? 100000 : delay_ms * 1000);
        if (delay_ms >= 0) return 0;
    }
}
ssize_t pread64(int fd, void *buffer, size_t count, off_t offset) {
    return apply_fault(fd, "read") ?: syscall(SYS_pread64, fd, buffer, count, offset);
}
ssize_t pwrite64(int fd, const void *buffer, size_t count, off_t offset) {
    return apply_fault(fd, "write") ?: syscall(SYS_pwrite64, fd, buffer, count, offset);
}
int fsync(int fd) { return apply_fault(fd, "fsync") ?: syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return apply_fault(fd, "fsync") ?: syscall(SYS_fdatasync, fd); }
"""
HANG, IO_ERROR = -1, -2


def preload_fault_library(cluster: Cluster, names: list[str]) -> None:
    """Applies to the later starts of the nodes `names`. Needs cc."""
    library_path = cluster.root_directory / "file_faults.so"
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", str(library_path)]
    subprocess.run(command, input=FILE_FAULT_SOURCE, text=True, check=True)
    for name in names:
        cluster.environments[name] = {"LD_PRELOAD": str(library_path), "FAULT_FILE": str(get_fault_path(cluster, name))}


def get_fault_path(cluster: Cluster, name: str) -> Path:
    return cluster.root_directory / f"{name}.fault"


def set_fault(cluster: Cluster, name: str, operation: str, path_substring: str, delay_ms: int) -> None:
    """`operation` is read, write or fsync. `delay_ms` may be HANG or IO_ERROR."""
    get_fault_path(cluster, name).write_text(f"{operation} {path_substring} {delay_ms}")


def clear_fault(cluster: Cluster, name: str) -> None:
    get_fault_path(cluster, name).unlink(missing_ok=True)
