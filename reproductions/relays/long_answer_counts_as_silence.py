"""A relay takes a scan server for silent while it receives a long answer from it, and fails the lookup.

Promises: C13 and Y1 (lookups succeed through a working relay while five operators are honest and reachable), Y17, and Y4 (with
the fallback, the reader shows its address to the operators).

Steps: a table with values of up to 1 MiB, which is the documented limit, and one relay. Each scan server has a link of
100 Mbit/s to the relay, without delay or loss. One reader makes one lookup at a time, and nothing fails. The control has the
same proxies without the rate limit.

Cause: heartbeats wait behind an answer on the same connection, and only a complete frame counts as a sign of life
(crates/core/transport/src/relay_link.rs, crates/owner/relay/src/link/connection.rs). A frame that takes over 100 ms to arrive
makes its replica silent (link/mod.rs), which fails the very query whose answer is arriving (forwarding.rs).
"""

import base64
import collections
import contextlib
import queue
import random
import socket
import time

from fixture.cluster import run_scenario
from fixture.network_faults import DelayProxy, enter_network_namespace
from fixture.readers import Reader
from fixture.relays import RelayedCluster
from fixture.scenario import IS_CONTROL, Verdict, log_message

BYTES_PER_SECOND = 100e6 / 8
LOOKUP_COUNT = 5


class RateLimitedProxy(DelayProxy):
    @staticmethod
    def write_chunks(target: socket.socket, chunks: queue.SimpleQueue[tuple[float, bytes] | None]) -> None:
        idle_at = 0.0
        with contextlib.suppress(OSError):
            while item := chunks.get():
                idle_at = max(idle_at, item[0]) + (0 if IS_CONTROL else len(item[1]) / BYTES_PER_SECOND)
                time.sleep(max(0, idle_at - time.monotonic()))
                target.sendall(item[1])
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def run_lookups_over_limited_links(cluster: RelayedCluster) -> Verdict:
    enter_network_namespace()
    records = ({"key": f"key-{index}", "value_base64": "AAAA"} for index in range(20))
    value = base64.b64encode(random.randbytes(1_000_000)).decode()
    large_record = {"key": "leaflet", "value_base64": value}
    table_path = cluster.write_records([large_record, *records])
    cluster.create_local("--import", table_path, "--max-value-bytes", 1 << 20, relay_count=1)
    cluster.start_link_proxies(RateLimitedProxy)
    cluster.start_all()
    outcomes: collections.Counter[str] = collections.Counter()
    for has_fallback in (False, True):
        config_path = cluster.write_reader_config("reader", has_fallback=has_fallback)
        for _ in range(LOOKUP_COUNT):
            time.sleep(1)
            connection_count = cluster.count_operator_connections()
            _, outcome, duration = Reader(cluster, config_path).time_lookup()
            is_direct = cluster.count_operator_connections() > connection_count
            outcomes["direct" if is_direct else outcome] += 1
            log_message(f"direct_fallback={has_fallback}: {outcome} in {duration} s, direct: {is_direct}")
    failure_count = int(cluster.sum_metric(cluster.relays, "tpir_relay_queries_total", "failed"))
    return set(outcomes) != {"found"}, f"{dict(outcomes)}; the relay failed {failure_count} queries"


run_scenario(run_lookups_over_limited_links, RelayedCluster())
