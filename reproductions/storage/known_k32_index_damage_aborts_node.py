"""K32: damage to an index page of redb aborts a running node.

Promise: R14. Cause: redb checks page checksums only at opening, and indexes a damaged page without bounds checks, which
panics; the release profile aborts on a panic.

The scenario grows mirror 1's log beyond redb's 16 MiB cache, overwrites the offsets in the leaf pages of the file, and
makes the mirror read the log. With --control, nothing is overwritten.
"""

import random
import time

from storage_cluster import Cluster, EditClient, require_condition, run_scenario

PAGE_BYTES, LEAF_PAGE_TYPE = 4096, 1


def run_damage(is_control):
    with Cluster(("--synthetic", "14000x2000")) as cluster:
        cluster.start_nodes()
        cluster.wait_until_ready()
        client = EditClient(cluster)
        for request_index in range(14):
            operations = [
                {"op": "put", "key": f"key-{request_index * 1000 + index}", "value": random.randbytes(1900).hex()}
                for index in range(1000)
            ]
            require_condition(client.apply_operations(operations, f"request-{request_index}", 60), "an edit failed")
        time.sleep(2)
        with open(next(cluster.get_data_directory("mirror-1").glob("table-*/log.redb")), "r+b") as log_file:
            content = log_file.read()
            for offset in [] if is_control else range(PAGE_BYTES, len(content), PAGE_BYTES):
                # The second byte is padding: 0, or 255 in a build with debug assertions.
                if content[offset : offset + 4] in (bytes([LEAF_PAGE_TYPE, padding, 1, 0]) for padding in (0, 255)):
                    log_file.seek(offset + 4)
                    log_file.write(b"\xff" * 4)
        cluster.stop_nodes("scan-1-r0-s0")
        cluster.start_nodes("scan-1-r0-s0")
        time.sleep(10)
        if cluster.is_running("mirror-1"):
            damage_count = cluster.read_metric("mirror-1", "tpir_mirror_damaged_tables")
            require_condition(is_control or damage_count, "the mirror read no damaged page")
            cluster.wait_until_ready("mirror-1", "scan-1-r0-s0")
            return False, f"the mirror runs and is ready; it counts {damage_count} damaged tables"
        panic_text = " ".join(cluster.read_log("mirror-1").partition("panicked at ")[2].splitlines()[:2])
        return True, f"the mirror ended with status {cluster.processes['mirror-1'].returncode}: {panic_text[-200:]}"


run_scenario(run_damage)
