"""E9, E3: `tpir import` without --allow-wider-rows multiplies every lookup's traffic, even when it is refused for that.

E9: a put that raises every lookup's traffic by over a quarter and 100 KB needs `allow_wider_rows`.

1. A table has 300 guides of 1 KB. `tpir put` of one 60 KB leaflet is refused, as promised. An import of 300 such leaflets
   exits 0 without the option, and a lookup grows from about 12 KB to over 400 KB.
2. The same table, and an import of 100 leaflets of 200 KB. It is refused ("confirm with allow_wider_rows") and writes
   no record, but a lookup has already grown to over 300 KB, and stays so until a relayout.

Cause: crates/owner/editor/src/import.rs, apply_import, first sends /v1/reserve. crates/owner/placement/src/plan.rs,
Plan::reserve, widens rows for the new mean record size, and crates/owner/publisher/src/leader/batch.rs, add_reservation,
has no confirmation. leader/row_width.rs then measures each put against the rows that the reservation has widened.

--control passes --allow-wider-rows, which confirms the growth.
"""

import base64
import random

from local_cluster import IS_CONTROL, Cluster, run_scenario

GENERATOR = random.Random(1)


def measure_lookup_bytes(cluster):
    """Returns the size of the five rows that every lookup downloads."""
    return 5 * cluster.send_request(cluster.find_leader(), "admin", "/v1/table")[1]["row_bytes"]


def import_leaflets(leaflet_count, leaflet_bytes):
    """Returns a description if the import raises the traffic beyond both limits without confirmation."""
    guides = [{"key": f"guide-{index}", "value": GENERATOR.randbytes(500).hex()} for index in range(300)]
    with Cluster(guides, extra_arguments=["--max-value-bytes", 262144]) as cluster:
        old_bytes = measure_lookup_bytes(cluster)
        path = cluster.create_file_path("bin")
        with open(path, "wb") as file:
            file.write(GENERATOR.randbytes(leaflet_bytes))
        result = cluster.run_as_editor("admin", "put", "leaflet", "--file", path, check=False)
        assert result.returncode == 3, f"the put of one leaflet exited with {result.returncode}; expected 3"
        leaflets = [
            {"key": f"leaflet-{index}", "value_base64": base64.b64encode(GENERATOR.randbytes(leaflet_bytes)).decode()}
            for index in range(leaflet_count)
        ]
        options = ["--allow-wider-rows"] if IS_CONTROL else []
        result = cluster.run_as_editor("admin", "import", cluster.write_feed(leaflets), *options, check=False)
        new_bytes, written_count = measure_lookup_bytes(cluster), len(cluster.export_records()[1]) - len(guides)
    if not IS_CONTROL and new_bytes > max(1.25 * old_bytes, old_bytes + 100_000):
        return (
            f"an import that exited with {result.returncode} and wrote {written_count} records raised a lookup's "
            f"download from {old_bytes} to {new_bytes} bytes"
        )
    return None


def run_imports():
    findings = [finding for finding in [import_leaflets(300, 60_000), import_leaflets(100, 200_000)] if finding]
    return bool(findings), "; ".join(findings) or "no import widened the rows without confirmation"


run_scenario(run_imports)
