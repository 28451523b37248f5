"""O6, O20, E8: one unconfirmed put multiplies every scan server's matrix, far beyond `edits.max_table_bytes`.

docs/configuration.md: "A request that would grow the table beyond about this size is rejected", and docs/deployment.md
sizes a scan server's memory by the compressed table. The table here has 100,000 small records in a matrix of about
10 MB, and the limit is 30 MB. One `tpir put` of 13,000 bytes needs no --allow-wider-rows, exits 0, and makes the matrix
12 times larger at all seven operators at once. Memory and scan time follow the matrix. A relayout, in contrast, is
refused if its matrix exceeds the same setting.

Cause: crates/owner/placement/src/growth.rs, choose_for_request, widens every row and keeps the row count.
crates/owner/publisher/src/leader/batch.rs, plan_edits, compares only the bytes of the records with the limit, and
leader/row_width.rs checks, and its message names, only the traffic of a lookup.

--control puts a record of 100 bytes.
"""

import random
import time

from local_cluster import IS_CONTROL, Cluster, run_scenario

MAX_TABLE_BYTES = 30_000_000


def measure_table(cluster):
    """Returns the size of the records matrix and the resident memory of one scan server, in bytes."""
    table = cluster.send_request(cluster.find_leader(), "admin", "/v1/table")[1]
    with open(f"/proc/{cluster.get_pid('scan-1-r0-s0')}/status") as file:
        resident_kilobytes = next(int(line.split()[1]) for line in file if line.startswith("VmRSS"))
    return table["row_count"] * table["row_bytes"], 1024 * resident_kilobytes


def run_put():
    generator = random.Random(1)
    rows = [{"key": f"key-{index}", "value": generator.randbytes(60).hex()} for index in range(100_000)]
    with Cluster(rows, {"max_table_bytes": MAX_TABLE_BYTES}, ["--max-value-bytes", 65536]) as cluster:
        old_matrix_bytes, old_resident_bytes = measure_table(cluster)
        path = cluster.create_file_path("bin")
        with open(path, "wb") as file:
            file.write(generator.randbytes(100 if IS_CONTROL else 13_000))
        result = cluster.run_as_editor("admin", "put", "leaflet", "--file", path, check=False)
        time.sleep(15)
        matrix_bytes, resident_bytes = measure_table(cluster)
    description = (
        f"the put exited with {result.returncode}; the matrix went from {old_matrix_bytes} to {matrix_bytes} bytes "
        f"with max_table_bytes {MAX_TABLE_BYTES}; a scan server went from {old_resident_bytes} to {resident_bytes}"
    )
    return matrix_bytes > 2 * MAX_TABLE_BYTES, description


run_scenario(run_put)
