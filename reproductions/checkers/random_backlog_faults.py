"""Runs the clients of random_faults.py while nodes with slow fsyncs fail in the middle of a backlog, and checks the record.

Usage: random_backlog_faults.py SEED DURATION_S [--all-nodes | --control]. Needs root, nftables and cc.
A node is paused or stopped until it lags. While it catches up, it gets a failed fsync, a failed read, a full disk, a kill, or a power
loss that reverts a random part of the unsynced writes to its redb files. One publisher and two operators are faulty at a time.
With --all-nodes, every publisher and mirror has such faults independently, and refusals are allowed.
"""

import collections
import random
import re
import signal
import sys
import time

from checker_support import Action
from random_faults import WORDS, Event, Run, run_random_faults

from fixture.cluster import Cluster, run_scenario
from fixture.disk_faults import get_fault_path, preload_library
from fixture.scenario import get_time, wait_until

HAS_FAULTS_ON_ALL_NODES = "--all-nodes" in sys.argv
FAULT_KINDS = ["none", "fsync_error", "full_disk", "power_loss", "kill", "read_error"]
FAULT_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>
enum { NONE, FSYNC_ERROR, FULL_DISK, POWER_LOSS, KILL, READ_ERROR };
struct undo_record { int fd; off_t offset; ssize_t count; struct undo_record *next; char bytes[]; } *undo_records;
static pthread_mutex_t undo_lock = PTHREAD_MUTEX_INITIALIZER;
static int is_disk_full;
static int draw_event(unsigned period) { unsigned sample; getrandom(&sample, sizeof sample, 0); return sample % period == 0; }
/* $FAULT_FILE holds "FSYNC_DELAY_MS KIND". Returns the kind. */
static int read_fault(int *delay_ms) {
    int kind = NONE;
    FILE *file = fopen(getenv("FAULT_FILE"), "r");
    *delay_ms = 0;
    if (file) { if (fscanf(file, "%d %d", delay_ms, &kind) != 2) kind = NONE; fclose(file); }
    return kind;
}
static int is_database(int fd) {
    char link_path[64], path[4096] = "";
    sprintf(link_path, "/proc/self/fd/%d", fd);
    return readlink(link_path, path, sizeof path - 1) > 0 && strstr(path, ".redb");
}
ssize_t pread64(int fd, void *buffer, size_t count, off_t offset) {
    int delay_ms;
    if (draw_event(60) && read_fault(&delay_ms) == READ_ERROR) { errno = EIO; return -1; }
    return syscall(SYS_pread64, fd, buffer, count, offset);
}
ssize_t pwrite64(int fd, const void *buffer, size_t count, off_t offset) {
    int delay_ms, kind = read_fault(&delay_ms);
    if (kind == FULL_DISK && (is_disk_full |= draw_event(100))) { errno = ENOSPC; return -1; }
    pthread_mutex_lock(&undo_lock);
    if (kind == POWER_LOSS && is_database(fd)) {
        struct undo_record *record = calloc(1, sizeof *record + count);
        *record = (struct undo_record){fd, offset, count, undo_records};
        syscall(SYS_pread64, fd, record->bytes, count, offset);
        undo_records = record;
    }
    ssize_t result = syscall(SYS_pwrite64, fd, buffer, count, offset);
    pthread_mutex_unlock(&undo_lock);
    return result;
}
static int sync_file(int fd, long syscall_number) {
    int delay_ms, kind = read_fault(&delay_ms);
    usleep(delay_ms * 1000);
    if (kind == FSYNC_ERROR && draw_event(8)) { errno = EIO; return -1; }
    pthread_mutex_lock(&undo_lock);
    if ((kind == POWER_LOSS || kind == KILL) && draw_event(8)) {
        for (struct undo_record *record = undo_records; record; record = record->next)
            if (draw_event(2) && is_database(record->fd))
                syscall(SYS_pwrite64, record->fd, record->bytes, record->count, record->offset);
        kill(getpid(), SIGKILL);
    }
    for (struct undo_record **link = &undo_records, *record; (record = *link);)
        if (record->fd == fd) { *link = record->next; free(record); } else link = &record->next;
    pthread_mutex_unlock(&undo_lock);
    return syscall(syscall_number, fd);
}
int fsync(int fd) { return sync_file(fd, SYS_fsync); }
int fdatasync(int fd) { return sync_file(fd, SYS_fdatasync); }
"""


class BacklogRun(Run):
    def start_cluster(self) -> None:
        preload_library(self.cluster, self.cluster.list_nodes(), FAULT_SOURCE)
        self.nodes_with_read_errors: set[str] = set()
        super().start_cluster()

    def list_client_actions(self) -> list[Action]:
        actions = [*super().list_client_actions(), *[self.edit_records] * 3]
        if HAS_FAULTS_ON_ALL_NODES:
            actions += [
                self.create_node_fault([node]) for node in self.cluster.publishers[1:] + self.cluster.mirrors[2:]
            ]
        return actions

    def set_disk_fault(self, node: str, delay_ms: int, kind: str) -> None:
        get_fault_path(self.cluster, node).write_text(f"{delay_ms} {FAULT_KINDS.index(kind)}")

    def inject_fault(self, node: str, generator: random.Random) -> None:
        kinds = FAULT_KINDS[:-1] if HAS_FAULTS_ON_ALL_NODES else FAULT_KINDS
        kind, delay_ms = generator.choice([*kinds, "power_loss"]), generator.choice([20, 60, 120])
        self.set_disk_fault(node, delay_ms, "none")
        self.stop_event.wait(generator.random() * (20 if HAS_FAULTS_ON_ALL_NODES else 3))
        version = self.cluster.read_version(node)
        self.cluster.send_signal(node, signal.SIGSTOP)
        time.sleep(generator.choice([1, 3, 6]))
        self.set_disk_fault(node, delay_ms, kind)
        if kind == "read_error":
            self.nodes_with_read_errors.add(node)
        self.cluster.send_signal(node, signal.SIGCONT)
        deadline_s = time.monotonic() + 4
        while self.cluster.is_running(node) and time.monotonic() < deadline_s:
            version = max(version, self.cluster.read_version(node))
            time.sleep(0.05)
        self.events["fault"].append(
            {"start": get_time(), "node": node, "kind": kind, "exited": not self.cluster.is_running(node)}
        )
        self.set_disk_fault(node, delay_ms if HAS_FAULTS_ON_ALL_NODES else 0, "none")
        if kind != "none":
            self.cluster.stop_nodes(node)
            self.cluster.unexpected_exit_codes[node].clear()
            self.cluster.start_nodes(node)
        if kind != "read_error" and wait_until(lambda: self.cluster.read_version(node) > 0, 30, 0.02):
            restarted_version = self.cluster.read_version(node)
            if 0 < restarted_version < version:
                self.violations.append(f"R1: {node} has version {restarted_version} after {version} and {kind}")
        self.wait_for_recovery(node, kind, generator)

    def create_node_fault(self, nodes: list[str]) -> Action:
        return lambda generator: self.inject_fault(generator.choice(nodes), generator)

    def inject_publisher_fault(self, generator: random.Random) -> None:
        self.inject_fault(generator.choice(self.cluster.publishers[: 1 if HAS_FAULTS_ON_ALL_NODES else 3]), generator)

    def create_operator_fault(self, operators: tuple[int, ...]) -> Action:
        return self.create_node_fault(
            [f"mirror-{operator}" for operator in operators[: 1 if HAS_FAULTS_ON_ALL_NODES else 4]]
        )

    def read_history_of_each_leader(self) -> None:
        for node in self.cluster.publishers:
            for key in WORDS:
                started_s = get_time()
                status, reply = self.client.call_leader("/v1/history", {"key": key})
                if status != 200:
                    self.violations.append(f"E18: the final history of {key} got {status} {reply}")
                    return
                self.events["history"].append({"key": key, "start": started_s, "reply": reply})
            leader = self.cluster.find_leader() or node
            self.cluster.stop_nodes(leader, signal_number=signal.SIGTERM)
            self.cluster.start_and_wait(leader)

    def check_record(self, initial_records: list[Event]) -> None:
        for node in self.cluster.list_nodes():
            self.set_disk_fault(node, 0, "none")
        self.read_history_of_each_leader()
        super().check_record(initial_records)
        if HAS_FAULTS_ON_ALL_NODES:
            self.violations[:] = [violation for violation in self.violations if not violation.startswith("B5")]
        nodes = self.cluster.publishers + self.cluster.mirrors
        if not wait_until(lambda: len(set(map(self.cluster.read_version, nodes))) == 1, 30):
            self.violations.append(f"the final versions differ: {list(map(self.cluster.read_version, nodes))}")
        for node in nodes:
            lines = re.findall("ERROR.*(?:is damaged|corrupt).*", self.cluster.read_log(node))
            if lines and node not in self.nodes_with_read_errors:
                self.violations.append(f"{node} has found damage without a read error: {lines[0]}")
        print(collections.Counter((fault["kind"], fault["exited"]) for fault in self.events["fault"]))


if __name__ == "__main__":
    run_scenario(lambda cluster: run_random_faults(cluster, BacklogRun), Cluster())
