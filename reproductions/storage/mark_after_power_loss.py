"""A power loss during an update of the high-water mark makes an intact mirror count as having lost its disk.

Promises: R9 and B5 (lookups continue with every publisher and two operators down, and the five remaining mirrors may
restart); store/src/high_water_mark.rs: "a torn write loses only itself".

Cause: `FileIdentity::describes` (store/src/file_identity.rs) compares the file's ctime with the bound in the newest
valid slot. A slot write sets the ctime, and the file system's journal can make that durable while the slot's page is
lost or torn. The older slot's bound is then below the ctime, so the mark counts as copied.

Needs root, a loop device and strace. Mirror 1 keeps its files on an ext4 volume. strace delays its fdatasync of the mark,
like a slow disk. The power loss is EXT4_IOC_SHUTDOWN, which keeps the journal and drops dirty pages.
With --control, the power is lost after the fdatasync.
"""

import fcntl
import json
import os
import struct
import subprocess
import time

from storage_cluster import Cluster, run_scenario, wait_until

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def run_power_loss(is_control):
    with Cluster() as cluster:
        volume = cluster.root_directory / "volume"
        image_path = cluster.mount_ext4(volume, 256)
        (volume / "data").mkdir()
        mark_path = volume / "data.high-water-mark"
        cluster.replace_setting("mirror-1", "data_directory", json.dumps(str(volume / "data")))
        cluster.start_nodes()
        cluster.wait_until_ready()
        cluster.put_records("first", 3)
        time.sleep(1)

        tracer = subprocess.Popen(
            [
                "strace",
                "-qq",
                "-f",
                "-o",
                os.devnull,
                "-p",
                str(cluster.processes["mirror-1"].pid),
                "-P",
                mark_path,
                "-e",
                "trace=fdatasync",
                "-e",
                "inject=fdatasync:delay_enter=1500ms",
            ]
        )
        try:
            time.sleep(1)
            cluster.put_records("second", 1)
            time.sleep(6 if is_control else 0.3)
            # Any other fsync on the volume, or the periodic commit, commits the journal.
            with open(volume / "other-file", "w") as other_file:
                os.fsync(other_file.fileno())
                fcntl.ioctl(other_file, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
            cluster.stop_nodes(*cluster.publishers, *cluster.mirrors, *cluster.scan_servers)
        finally:
            tracer.kill()
            tracer.wait()
        subprocess.run(["umount", volume], check=True)
        subprocess.run(["mount", "-o", "loop", image_path, volume], check=True)
        # Fails if another mount namespace has kept the stopped file system alive.
        (volume / "other-file").write_text("writable")

        cluster.start_nodes(*cluster.mirrors[:5], *cluster.scan_servers[:5])
        found = wait_until(lambda: cluster.look_up_record("second-0", "--timeout", "5").returncode == 0, 45, 1)
        ready_mirrors = [name for name in cluster.mirrors[:5] if cluster.is_ready(name)]
        is_disowned = "the disk counts as lost" in cluster.read_log("mirror-1")
        return not found, (
            f"five operators restarted; lookups {'succeed' if found else 'are still refused after 45 s'}; ready mirrors: "
            f"{ready_mirrors}; mirror 1 logged that its disk counts as lost: {is_disowned}"
        )


run_scenario(run_power_loss)
