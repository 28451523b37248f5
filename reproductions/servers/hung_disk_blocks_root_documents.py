"""F306, O12, O14: a scan server whose disk hangs applies no root document, and stops at the next rotation of the signing key.

The server needs no disk to answer, and stays ready while its fsync calls block. It then keeps accepting a revoked key, and
becomes unready once the publishers sign with a new key. A failed write has neither effect.

Cause: `RootState::adopt_update` writes the file before `apply_update`, under the lock, even if `is_required` is false.

With --control fsync does not block. Needs cc, for an LD_PRELOAD library.
"""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from cluster_support import IS_CONTROL, Cluster, Http2Connection, SetupError, run_scenario, run_tpir, wait_until

SERVER_NAME = "scan-1-r0-s0"
LIBRARY_SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void wait_for_disk(void) { while (access(getenv("FSYNC_BLOCK_FILE"), F_OK) == 0) usleep(100000); }
int fsync(int fd) { wait_for_disk(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { wait_for_disk(); return syscall(SYS_fdatasync, fd); }
"""


def is_key_accepted(cluster: Cluster, identity_directory: Path) -> bool:
    try:
        connection = Http2Connection(cluster.get_address(SERVER_NAME), identity_directory=identity_directory)
        return bool(connection.post("/v1/head", b""))
    except OSError:
        return False


def run(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_local("--synthetic", "100x100")
    root, owner_keys = cluster.directory, cluster.directory / "keys/owner"
    library, block_file, old_identity = root / "block_fsync.so", root / "block", root / "old-identity"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=LIBRARY_SOURCE, text=True, check=True)
    environment = os.environ | {"LD_PRELOAD": str(library), "FSYNC_BLOCK_FILE": str(block_file)}
    cluster.start_node(SERVER_NAME, environment=environment)
    cluster.start_nodes([name for name in cluster.list_nodes() if name != SERVER_NAME])
    old_identity.mkdir()
    for name in ("node.crt", "node.key"):
        shutil.copy(root / "mirror-1" / name, old_identity)
    if not wait_until(lambda: cluster.is_ready(SERVER_NAME) and is_key_accepted(cluster, old_identity), 30):
        raise SetupError("the scan server does not accept the key before its revocation")

    if not IS_CONTROL:
        block_file.touch()
    key_options = ("--keys", owner_keys, "--root-key", owner_keys / "root.key")
    run_tpir("node", "renew", "--keys", root / "keys/operator-1", "--dir", root / "mirror-1")
    cluster.processes["mirror-1"].send_signal(signal.SIGHUP)
    run_tpir("owner", "revoke-certificate", *key_options, root / "mirror-1/previous.crt")
    publication = run_tpir("owner", "publish", "--keys", owner_keys, check=False)
    print(publication.stdout, publication.stderr)
    time.sleep(25)
    was_ready, is_accepted = cluster.is_ready(SERVER_NAME), is_key_accepted(cluster, old_identity)

    run_tpir("owner", "rotate-signing-key", *key_options)
    run_tpir("owner", "publish", "--keys", owner_keys, check=False)
    for name in cluster.list_nodes("publisher"):
        cluster.stop_node(name, signal.SIGTERM)
        shutil.copy(owner_keys / "signing.key", root / name)
        cluster.start_nodes([name])
    run_tpir("put", "key-1", "--value", "edited", "--config", cluster.editor_config)
    time.sleep(10)
    is_ready = cluster.is_ready(SERVER_NAME)
    return is_accepted or not is_ready, (
        f"25 s after `owner publish` exited with {publication.returncode}: ready {was_ready}, revoked key accepted "
        f"{is_accepted}; after the rotation: ready {is_ready}"
    )


run_scenario(run)
