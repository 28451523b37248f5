"""E22, E9: a row width from --row-bytes does not persist, and a deleted large record keeps lookups large for ever.

docs/editing.md: "--row-bytes N fixes the row width, also for later relayouts, until N is 0". docs/edit-api.md: "Rows
stay wide after its deletion, until a relayout". After `table relayout --row-bytes 2048`, an editor puts a record of
12 KB and deletes it. The next relayout keeps rows of 18,048 bytes, so every lookup stays 6 times larger.
Ordinary growth by an import replaces the chosen width too.

Cause: crates/owner/publisher/src/relayout/build.rs, choose_row_bytes. MANUAL_WIDTH_KEY records only that a width was
chosen, and not N, so each relayout takes the current width for the chosen one.

--control puts and deletes a small record.
"""

import random

from local_cluster import IS_CONTROL, Cluster, run_scenario

CHOSEN_ROW_BYTES = 2048


def run_relayouts():
    generator = random.Random(1)
    rows = [{"key": f"key-{index}", "value": generator.randbytes(200).hex()} for index in range(5000)]
    with Cluster(rows, extra_arguments=["--max-value-bytes", 65536]) as cluster:
        cluster.run_as_editor("admin", "table", "relayout", "--row-bytes", CHOSEN_ROW_BYTES)
        path = cluster.create_file_path("bin")
        with open(path, "wb") as file:
            file.write(generator.randbytes(100 if IS_CONTROL else 12_000))
        cluster.run_as_editor("admin", "put", "leaflet", "--file", path, check=False)
        cluster.run_as_editor("admin", "delete", "leaflet")
        cluster.run_as_editor("admin", "table", "relayout")
        row_bytes = cluster.send_request(cluster.find_leader(), "admin", "/v1/table")[1]["row_bytes"]
    return (
        row_bytes != CHOSEN_ROW_BYTES,
        f"after the relayout, rows have {row_bytes} bytes; expected {CHOSEN_ROW_BYTES}",
    )


run_scenario(run_relayouts)
