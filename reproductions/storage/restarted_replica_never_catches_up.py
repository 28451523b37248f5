"""F203: a distant replica that restarts under steady edits never stops copying versions, and its /readyz flaps.

Promises: O19, R6; runbook: "restart one node at a time and wait until it is ready".

Cause: `Member::join_group` now replaces the log of every replica that has missed a version, so it catches up with
`SourceClient::pull`. That returns only after a reply without a version, which never comes while versions are more frequent
than round trips. `Sources::catch_up_until` does not check `is_sufficient` meanwhile, and holds `download_lock`.

The restarted replica's connections have a round trip of ROUND_TRIP_MS (default 150). The editors make 18 edits a second.
With --control, the replica has the same link and load, but the edits begin after its restart.
"""

import contextlib
import os
import queue
import signal
import socket
import threading
import time
import uuid

from storage_cluster import BASE_PORT, Cluster, EditClient, run_scenario

ROUND_TRIP_SECONDS = int(os.environ.get("ROUND_TRIP_MS", "150")) / 1000
EDIT_INTERVAL_SECONDS = 1 / float(os.environ.get("EDITS_PER_SECOND", "18"))
EDITOR_COUNT = 4
SAMPLE_COUNT = 100


def forward_bytes(source: socket.socket, destination: socket.socket) -> None:
    chunks: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def send_chunks() -> None:
        with contextlib.suppress(OSError):
            while (item := chunks.get())[1]:
                time.sleep(max(0, item[0] - time.monotonic()))
                destination.sendall(item[1])
            destination.shutdown(socket.SHUT_RDWR)

    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    threading.Thread(target=send_chunks, daemon=True).start()
    with contextlib.suppress(OSError):
        while chunk := source.recv(1 << 18):
            chunks.put((time.monotonic() + ROUND_TRIP_SECONDS / 2, chunk))
    chunks.put((0, b""))


def run_proxy(listener: socket.socket, target_port: int) -> None:
    while True:
        client = listener.accept()[0]
        try:
            server = socket.create_connection(("127.0.0.1", target_port))
        except OSError:
            client.close()
            continue
        for pair in ((client, server), (server, client)):
            threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


def delay_links(cluster: Cluster, remote_name: str) -> None:
    """Routes the connections between `remote_name` and the other replicas through delaying proxies."""
    for index, target in enumerate(cluster.publishers):
        address, proxy_port = cluster.read_setting(target, "listen"), BASE_PORT + 100 + index
        arguments = (socket.create_server(("127.0.0.1", proxy_port)), int(address.split(":")[1]))
        threading.Thread(target=run_proxy, args=arguments, daemon=True).start()
        for source in cluster.publishers:
            if (source == remote_name) != (target == remote_name):
                path = cluster.directory / source / "deployment.toml"
                path.write_text(path.read_text().replace(f'"{address}"', f'"127.0.0.1:{proxy_port}"'))


def run_editor(cluster: Cluster, index: int, stop_event: threading.Event) -> None:
    client, due_time = EditClient(cluster), time.monotonic() + index * EDIT_INTERVAL_SECONDS
    while not stop_event.wait(max(0, due_time - time.monotonic())):
        value = uuid.uuid4().hex
        client.apply_operations([{"op": "put", "key": f"guide-{index}", "value": os.urandom(2000).hex()}], value, 10)
        due_time += EDITOR_COUNT * EDIT_INTERVAL_SECONDS


def run_restart(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        *local_names, remote_name = cluster.publishers
        delay_links(cluster, remote_name)
        cluster.start_nodes()
        cluster.wait_until_ready()
        cluster.put_records("first", 3)
        while cluster.find_leader() not in local_names:
            cluster.stop_nodes(remote_name, signal_number=signal.SIGTERM)
            cluster.start_nodes(remote_name)
            cluster.wait_until_ready()
            cluster.put_records("second", 1)
        stop_event = threading.Event()
        editors = [
            threading.Thread(target=run_editor, args=(cluster, index, stop_event), daemon=True)
            for index in range(EDITOR_COUNT)
        ]

        def restart_replica() -> None:
            cluster.stop_nodes(remote_name, signal_number=signal.SIGTERM)
            time.sleep(30)
            cluster.start_nodes(remote_name)

        if is_control:
            restart_replica()
            cluster.wait_until_ready()
        for editor in editors:
            editor.start()
        time.sleep(3)
        if not is_control:
            restart_replica()
        time.sleep(15)
        ready_count = 0
        for _ in range(SAMPLE_COUNT):
            ready_count += cluster.is_ready(remote_name)
            time.sleep(0.3)
        stop_event.set()
        return ready_count < 0.9 * SAMPLE_COUNT, f"/readyz succeeded in {ready_count} of {SAMPLE_COUNT} samples"


run_scenario(run_restart)
