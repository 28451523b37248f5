"""One operator that reads snapshots slowly fills the disks of the other operators' mirrors, which then exit.

Promises: R16 (a mirror needs at most about 2T + 2R), R10 (a liar has no veto), B5 and C13 (lookups succeed whatever two
operators do), R4.

Cause: a snapshot stream holds a `View` for up to 600 s + table size / 512 KiB/s (`create_table_body`,
replication/src/http.rs). Meanwhile redb reuses no page of log.redb and no replaced segment file is freed, so the
directory grows by everything that is written. Nothing limits the bytes that a view retains, or ends the stream when the
disk runs low.

Needs root, for tmpfs. Mirrors 1 to 3 have 1.5 times the documented space. Operator 7 downloads their snapshots at
2 Mbit/s while the owner imports four releases. With --control, nobody downloads a snapshot.
"""

import base64
import http.client
import json
import random
import socket
import ssl
import subprocess
import threading
import time

from storage_cluster import Cluster, require_condition, run_scenario, run_tpir

RECORD_COUNT, VALUE_BYTES, IMPORT_COUNT = 20_000, 2000, 4
TABLE_BYTES = RECORD_COUNT * VALUE_BYTES
DOCUMENTED_BYTES = 2 * TABLE_BYTES + 2 * (32 << 20)
READ_BYTES_PER_SECOND = 250_000


def read_snapshot_slowly(cluster, source_name, stop_event):
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(cluster.directory / "mirror-7/node.crt", cluster.directory / "mirror-7/node.key")
    connection = http.client.HTTPConnection(cluster.read_setting(source_name, "listen"))
    try:
        tcp_socket = socket.create_connection((connection.host, connection.port), timeout=30)
        connection.sock = context.wrap_socket(tcp_socket, server_hostname="peer.tpir.invalid")
        connection.request("POST", "/v1/replication/snapshot", b"")
        response = connection.getresponse()
        while response.read(READ_BYTES_PER_SECOND // 10) and not stop_event.wait(0.1):
            pass
    except (OSError, http.client.HTTPException):
        pass
    connection.close()


def import_release(cluster):
    path = cluster.root_directory / "release.jsonl"
    with open(path, "w") as release_file:
        for index in range(RECORD_COUNT):
            value = base64.b64encode(random.randbytes(VALUE_BYTES)).decode()
            release_file.write(json.dumps({"key": f"key-{index}", "value_base64": value}) + "\n")
    return run_tpir("import", path, "--config", cluster.editor_config, timeout_seconds=30).returncode == 0


def run_imports(is_control):
    with Cluster(("--synthetic", f"{RECORD_COUNT}x{VALUE_BYTES}")) as cluster:
        small_mirrors, stop_event = cluster.mirrors[:3], threading.Event()
        for name in small_mirrors:
            data_directory = cluster.get_data_directory(name)
            result = subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={DOCUMENTED_BYTES * 3 // 2}", "tmpfs", data_directory]
            )
            require_condition(result.returncode == 0, "cannot mount a tmpfs")
            cluster.mount_points.append(str(data_directory))
        cluster.start_nodes()
        cluster.wait_until_ready()
        for name in [] if is_control else small_mirrors:
            threading.Thread(target=read_snapshot_slowly, args=(cluster, name, stop_event), daemon=True).start()
        time.sleep(1)
        imported_count = 0
        while imported_count < IMPORT_COUNT and import_release(cluster):
            imported_count += 1
        time.sleep(3)
        stop_event.set()
        exited_names = [name for name in small_mirrors if not cluster.is_running(name)]
        if not exited_names:
            return False, f"no mirror exited in {imported_count} imports"
        error_line = cluster.read_log(exited_names[0]).strip().splitlines()[-1]

        # The reader is gone now. A supervisor restarts the mirrors.
        exit_count = 0
        for _ in range(10):
            for name in small_mirrors:
                if not cluster.is_running(name):
                    exit_count += 1
                    cluster.start_nodes(name)
            time.sleep(3)
        lookup = cluster.look_up_record("key-1", "--timeout", "5")
        is_acknowledged = cluster.put_record("after", "value", timeout_seconds=10) is not None
        return True, (
            f"{exited_names} exited after {imported_count} imports ({error_line}); {exit_count} exits in the next 30 s; "
            f"then a lookup exited with {lookup.returncode}, and an edit was acknowledged: {is_acknowledged}"
        )


run_scenario(run_imports)
