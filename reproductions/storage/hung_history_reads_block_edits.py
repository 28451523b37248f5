"""F521: sixteen abandoned reads of a hung history file stop every edit, and the leader stays ready.

Promises: R5 (a leader transfers leadership within 15 s if only some files hang), R4.

Cause: since the fix of F406, a blocked read keeps its permit of `api::state::run_blocking` after its client has left. Edits
and the owner's requests need the same 16 permits. `Member::is_disk_stalled` measures no read of `history.redb`.

Needs cc. On the leader, reads of the pages of `history.redb` that hold one old edit block, as on a bad sector. A client asks for
that key's history 16 times in sequence, each with a timeout. With --control, it asks 15 times.
"""

import os
import time

from fixture.cluster import Cluster, run_scenario
from fixture.disk_faults import get_fault_path, preload_library
from fixture.edit_api import NO_REPLY, EditClient
from fixture.scenario import IS_CONTROL, Verdict, require_condition

READ_PERMIT_COUNT = 16
DISK_TIMEOUT_SECONDS = 15
AUTHOR = "author-on-the-bad-sector"
FAULT_SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* While $FAULT_FILE exists, blocks each read of history.redb that includes one of the offsets in that file. */
static int is_blocked(int fd, size_t count, off_t offset) {
    char link_path[64], path[4096] = "";
    long bad_offset;
    int has_bad_offset = 0;
    FILE *file = fopen(getenv("FAULT_FILE"), "r");
    if (!file) return 0;
    while (fscanf(file, "%ld", &bad_offset) == 1) has_bad_offset |= offset <= bad_offset && bad_offset < offset + count;
    fclose(file);
    sprintf(link_path, "/proc/self/fd/%d", fd);
    return has_bad_offset && readlink(link_path, path, sizeof path - 1) > 0 && strstr(path, "history.redb");
}
ssize_t pread64(int fd, void *buffer, size_t count, off_t offset) {
    while (is_blocked(fd, count, offset)) usleep(100000);
    return syscall(SYS_pread64, fd, buffer, count, offset);
}
"""


def evict_history_cache(cluster: Cluster) -> None:
    """Writes more history than its cache of 32 MiB holds."""
    for _ in range(3):
        records = ({"key": f"key-{index}", "value": os.urandom(2000).hex()} for index in range(8000))
        cluster.run_as_editor("import", cluster.write_records(records), timeout_seconds=120)


def run_hung_reads(cluster: Cluster) -> Verdict:
    cluster.create_local("--synthetic", "200x4000")
    preload_library(cluster, cluster.publishers, FAULT_SOURCE)
    nodes = cluster.publishers + cluster.mirrors[:5]
    cluster.start_and_wait(*nodes)
    cluster.put_record("dose", "5 mg", "--author", AUTHOR)
    evict_history_cache(cluster)
    cluster.terminate_nodes(*cluster.publishers)
    cluster.start_nodes(*cluster.publishers)
    cluster.wait_until_ready(*nodes)
    cluster.put_records("after-restart", 1)
    leader = cluster.wait_for_leader()
    content = (cluster.get_data_directory(leader) / "history.redb").read_bytes()
    offsets = [start for start in range(0, len(content), 4096) if AUTHOR.encode() in content[start : start + 4096]]
    require_condition(offsets, f"none of the {len(content)} bytes of history.redb holds {AUTHOR!r}")
    get_fault_path(cluster, leader).write_text(" ".join(map(str, offsets)))
    cluster.put_records("before-reads", 3)

    client = EditClient(cluster, timeout_seconds=1)
    earliest_handover = time.monotonic() + DISK_TIMEOUT_SECONDS
    for _ in range(READ_PERMIT_COUNT - IS_CONTROL):
        status, reply = client.send_request(cluster.publishers.index(leader), "/v1/history", {"key": "dose"})
        # The reads take as long as the disk monitor's timeout, so the last ones may follow the handover.
        is_handover_due = time.monotonic() >= earliest_handover
        if status == 503 and is_handover_due and cluster.read_metric(leader, "tpir_publisher_disk_stalled"):
            break
        require_condition(status == NO_REPLY, f"the read of the history did not time out: {status} {reply}")
    time.sleep(20)
    version = cluster.try_put_record("other", "value", timeout_seconds=40)
    result = cluster.run_command(
        "editor", "list", "--config", cluster.get_config_path(leader), check=False, timeout_seconds=10
    )
    return version is None, (
        f"{len(offsets)} pages hang on {leader}; a put of another key returns version {version}; the owner's "
        f"`editor list` exits with {result.returncode}; leader: {cluster.find_leader()}, "
        f"ready: {cluster.is_ready(leader)}"
    )


run_scenario(run_hung_reads, Cluster())
