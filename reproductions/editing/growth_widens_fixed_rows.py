"""F289, E22 (F19 is incomplete): imports widen rows that `--row-bytes` has fixed, although no record needs that.

Rows of 6,144 bytes hold records of 4,000 bytes. Imports of random values up to that size widen them.

--large grows the table to 400 MB instead of 32 MB. --control limits the values to 1,000 bytes.
"""

import base64
import random
import sys

from local_cluster import IS_CONTROL, Cluster, SetupError, run_scenario

ROW_BYTES = 6144
MAX_VALUE_BYTES = 1000 if IS_CONTROL else 4000
RELEASE_ROW_COUNT = 25_000 if "--large" in sys.argv[1:] else 2000


def create_row(key: str, value_bytes: int) -> dict[str, str]:
    return {"key": key, "value_base64": base64.b64encode(random.randbytes(value_bytes)).decode()}


def read_row_bytes(cluster: Cluster) -> int:
    return cluster.send_request(cluster.find_leader(), "admin", "/v1/table")[1]["row_bytes"]


def grow_table() -> tuple[bool, str]:
    with Cluster([create_row("the-largest-record", 4000)]) as cluster:
        cluster.run_as_editor("admin", "table", "relayout", "--row-bytes", ROW_BYTES)
        if read_row_bytes(cluster) != ROW_BYTES:
            raise SetupError(f"the relayout has not set row_bytes to {ROW_BYTES}")
        for release in range(1, 9):
            keys = (f"{release}-{index}" for index in range(RELEASE_ROW_COUNT))
            rows = [create_row(key, random.randint(10, MAX_VALUE_BYTES)) for key in keys]
            cluster.run_as_editor("admin", "import", cluster.write_feed(rows))
            if (row_bytes := read_row_bytes(cluster)) != ROW_BYTES:
                return True, f"after {release} imports, rows have {row_bytes} bytes; expected {ROW_BYTES}"
    return False, f"rows still have {ROW_BYTES} bytes"


run_scenario(grow_table)
