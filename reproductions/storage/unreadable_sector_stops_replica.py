"""A replica never starts if raft.redb or history.redb has an unreadable sector.

Promise: R6; replication.md: "A disk is old or damaged: start the replica. It discards damaged files and copies what it
lacks."

Cause: `is_corruption` (publisher/src/checked_value.rs) accepts only InvalidData and UnexpectedEof. The table's store
also counts EIO as damage (`StoreError::from_read`). A bad sector, and bit rot on btrfs or ZFS, give EIO.

Needs cc. With --control, the unreadable sector is in the table's log.redb and in a segment.
"""

import os

from storage_cluster import Cluster, build_disk_fault_library, run_scenario, wait_until

REPLICA_NAME = "publisher-1"


def run_starts(is_control):
    with Cluster() as cluster:
        library_path, errors = build_disk_fault_library(cluster.root_directory), []
        cluster.start_nodes(*cluster.publishers, *cluster.mirrors)
        for index, pattern in enumerate(
            ["table-*/log.redb", "table-*/records-000.segment"] if is_control else ["raft.redb", "history.redb"]
        ):
            cluster.wait_until_ready(*cluster.publishers)
            cluster.put_records(f"edit-{index}", 3)
            cluster.stop_nodes(REPLICA_NAME)
            path = next(cluster.get_data_directory(REPLICA_NAME).glob(pattern))
            # The link keeps a replacement from reusing the inode number.
            os.link(path, cluster.root_directory / f"link-{index}")
            cluster.environments[REPLICA_NAME] = {
                "LD_PRELOAD": library_path,
                "BAD_SECTOR_INODE": str(path.stat().st_ino),
            }
            for _ in range(3):
                cluster.start_nodes(REPLICA_NAME)
                wait_until(lambda: cluster.is_ready(REPLICA_NAME) or not cluster.is_running(REPLICA_NAME), 20)
                if cluster.is_running(REPLICA_NAME):
                    break
            else:
                errors.append(f"{pattern}: {cluster.read_log(REPLICA_NAME).splitlines()[-1].rsplit(': ', 1)[-1]}")
                del cluster.environments[REPLICA_NAME]
                cluster.start_nodes(REPLICA_NAME)
        return bool(
            errors
        ), f"3 of 3 starts failed for {errors}" if errors else "the replica replaced each damaged file"


run_scenario(run_starts)
