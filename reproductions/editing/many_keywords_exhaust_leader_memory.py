"""F901, E8: requests with millions of short strings take eight times the 256 MiB that open request bodies may have.

Sixteen clients each send puts with four million keywords, which are refused only after parsing.

--control sends bodies of the same size with one long value.
"""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import IS_CONTROL, Cluster, SetupError, run_scenario

CLIENT_COUNT = 16
MAX_PEAK_MIB = 1400


def send_large_bodies() -> tuple[bool, str]:
    fields = {"value": "k" * 16_000_000} if IS_CONTROL else {"value": "text", "keywords": ["k"] * 4_000_000}
    body = json.dumps({"operations": [{"op": "put", "key": "dose", **fields}]}, separators=(",", ":")).encode()
    with Cluster([{"key": "dose", "value": "500 mg"}]) as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        leader_index = cluster.find_leader()

        def send_body(_: int) -> int:
            try:
                return cluster.send_request(leader_index, "admin", "/v1/edits", body)[0]
            except OSError:
                # The publisher closes the connection of a request that it refuses during the upload.
                return 429

        statuses = set(executor.map(send_body, range(4 * CLIENT_COUNT)))
        if statuses - {429} != {413}:
            raise SetupError(f"the statuses are {statuses}; expected 413 and any 429")
        status_text = Path(f"/proc/{cluster.get_pid(f'publisher-{leader_index}')}/status").read_text()
    peak_mib = int(re.findall(r"VmHWM:\s+(\d+)", status_text)[0]) >> 10
    return peak_mib > MAX_PEAK_MIB, f"the leader's peak resident size is {peak_mib} MiB"


run_scenario(send_large_bodies)
