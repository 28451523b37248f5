"""K3: an acknowledged edit is lost, and one version number gets two contents, after a block-level rollback.

Promises: B3, C8, R3. Cause: a high-water mark that is rolled back with its volume stays complete, so
`MirrorTally::has_quorum` (replication/src/mirror_tally.rs) accepts any five mirrors, also three with empty disks.

Needs root and a loop device. With --control, the publishers' volume is not rolled back.
"""

import json
import shutil
import subprocess

from storage_cluster import Cluster, require_condition, run_scenario


def run_rollback(is_control):
    with Cluster() as cluster:
        volume = cluster.root_directory / "volume"
        image_path = cluster.mount_ext4(volume, 128)
        for name in cluster.publishers:
            shutil.copytree(cluster.get_data_directory(name), volume / name)
            cluster.replace_setting(name, "data_directory", json.dumps(str(volume / name)))

        def copy_image(source_path, target_path):
            subprocess.run(["umount", volume], check=True)
            shutil.copyfile(source_path, target_path)
            subprocess.run(["mount", "-o", "loop", image_path, volume], check=True)

        def read_dose(version):
            cluster.directory.joinpath("client.floor").unlink(missing_ok=True)
            result = cluster.look_up_record("dose", "--json", "--min-version", version)
            require_condition(result.returncode == 0, f"the lookup failed: {result.stderr}")
            return json.loads(result.stdout)["version"], cluster.look_up_record("dose").stdout

        cluster.start_nodes()
        cluster.wait_until_ready()
        require_condition(cluster.put_record("dose", "old"), "the first edit failed")
        cluster.stop_nodes(*cluster.publishers, *cluster.mirrors[5:], *cluster.scan_servers[5:])
        copy_image(image_path, cluster.root_directory / "backup.img")
        cluster.start_nodes(*cluster.publishers)
        acknowledged_version = require_condition(cluster.put_record("dose", "corrected"), "the correction failed")
        first_result = read_dose(acknowledged_version)

        cluster.stop_nodes(*cluster.publishers, *cluster.mirrors[:5], *cluster.scan_servers[:5])
        if not is_control:
            copy_image(cluster.root_directory / "backup.img", image_path)
        for name in cluster.mirrors[2:5]:
            cluster.replace_disk(name)
        cluster.start_nodes(*cluster.publishers, *cluster.mirrors[2:], *cluster.scan_servers[2:])
        version = cluster.put_record("other", "value", timeout_seconds=30)
        if not version:
            return False, "the leader waits for more mirrors"
        cluster.wait_until_ready(*cluster.scan_servers[2:])
        second_result = read_dose(version)
        return second_result[1] != "corrected", f"before: {first_result}; after: {second_result}"


run_scenario(run_rollback)
