"""E22: a put of 3,000 bytes widens fixed rows of 4,096 bytes, which already hold values of 3,900 bytes.

--control puts 2,000 bytes, which is under two thirds of a row.
"""

import base64
import random
from pathlib import Path

from local_cluster import IS_CONTROL, Cluster, SetupError, run_scenario

ROW_BYTES = 4096


def read_row_bytes(cluster: Cluster) -> int:
    return cluster.send_request(cluster.find_leader(), "admin", "/v1/table")[1]["row_bytes"]


def put_record() -> tuple[bool, str]:
    values = (base64.b64encode(random.randbytes(byte_count)).decode() for byte_count in range(2, 3901, 2))
    with Cluster([{"key": f"key-{index}", "value_base64": value} for index, value in enumerate(values)]) as cluster:
        cluster.run_as_editor("admin", "table", "relayout", "--row-bytes", ROW_BYTES)
        if read_row_bytes(cluster) != ROW_BYTES:
            raise SetupError(f"the relayout has not set row_bytes to {ROW_BYTES}")
        path = Path(cluster.create_file_path("bin"))
        path.write_bytes(random.randbytes(2000 if IS_CONTROL else 3000))
        cluster.run_as_editor("admin", "put", "new", "--file", path)
        row_bytes = read_row_bytes(cluster)
    return row_bytes != ROW_BYTES, f"rows have {row_bytes} bytes; expected {ROW_BYTES}"


run_scenario(put_record)
