"""C21, B5: a two-second burst of anonymous /v1/root requests stops a mirror's feed for a minute after the client has left.

The client sends REQUEST_COUNT unsigned root updates of 64 KB, within every limit, and closes its connections. The mirror
then answers no poll of its own scan server, whose lease expires.

Cause: `exchange_root` runs `adopt_update` with `spawn_blocking` for anybody, without a limit, and the task outlives its
request and its buffer reservation. It decodes every public key of a document (about 10 ms) before it checks the serial or
a signature, and does so under the root file's mutex. The tasks occupy all 512 blocking threads, and the store and the feed
queue behind them.

With --control the documents have the same size and a wrong magic string, so that they are rejected at once.
"""

import time
import tomllib

from cluster_support import (
    DATA,
    IS_CONTROL,
    Http2Connection,
    encode_frame,
    encode_varint,
    run_scenario,
    run_tpir,
    wait_until,
)

MIRROR, SCAN_SERVER = "mirror-1", "scan-1-r0-s0"
REQUEST_COUNT, REQUESTS_PER_CONNECTION = 6000, 100
DELEGATION_COUNT = 1790
MAX_DELAY_SECONDS = 10


def encode_update(cluster):
    key = b"\x20" + bytes.fromhex(tomllib.loads(cluster.client_config.read_text())["publisher_key"])
    magic = b"tpir root document " + (b"?" if IS_CONTROL else b"2")
    delegations = encode_varint(DELEGATION_COUNT) + (key + bytes(3)) * DELEGATION_COUNT
    document = magic + b"\x10" + bytes(16) + b"\0" + key + delegations + bytes(2 + 128)
    return b"\x02\x01\x01\x01" + encode_varint(len(document)) + document + b"\0"


def run(cluster):
    cluster.create_local("--synthetic", "2000x256")
    cluster.start_nodes()
    body = encode_update(cluster)
    parts = [body[offset : offset + 16_000] for offset in range(0, len(body), 16_000)]
    connections = [
        Http2Connection(cluster.get_address(MIRROR)) for _ in range(REQUEST_COUNT // REQUESTS_PER_CONNECTION)
    ]
    for connection in connections:
        try:
            for _ in range(REQUESTS_PER_CONNECTION):
                stream_id, headers = connection.encode_headers("/v1/root")
                frames = (
                    encode_frame(DATA, index == len(parts) - 1, stream_id, part) for index, part in enumerate(parts)
                )
                connection.socket.sendall(headers + b"".join(frames))
        except OSError as error:
            print(f"the mirror closed a connection: {error!r}")
    time.sleep(2)
    for connection in connections:
        connection.socket.close()
    version = int(run_tpir("put", "key-0", "--value", "new", "--config", cluster.editor_config).stdout.split()[1])
    started_at, readiness = time.monotonic(), set()

    def has_version():
        readiness.add(cluster.is_ready(SCAN_SERVER))
        return cluster.get_metric(SCAN_SERVER, "tpir_scan_version") >= version

    wait_until(has_version, 120, 0.5)
    delay_seconds = time.monotonic() - started_at
    return delay_seconds > MAX_DELAY_SECONDS, (
        f"after the client had left, the next edit needed {delay_seconds:.0f} s to reach {SCAN_SERVER}, which "
        f"{'lost' if False in readiness else 'kept'} its lease; the mirror's resident size is {cluster.get_resident_mib(MIRROR)} MiB"
    )


run_scenario(run)
