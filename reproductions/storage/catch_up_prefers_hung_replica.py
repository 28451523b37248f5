"""A replica with a new disk asks only a replica whose disk hangs for the table, and so never gets it.

Promises: R6 (an empty disk copies what it lacks), O10, R4; replication.md: "It copies the table from a replica or a mirror."

Cause: `Sources::catch_up_until` (publisher/src/catch_up.rs) takes the first replica that answers a head request, with no
rotation after a failure, and tries the mirrors only if no replica answers. A replica with a hung disk answers from
memory, and sooner than the leader, which first confirms its leadership. Its snapshot route blocks on the store's lock.

Needs root and a loop device: fsfreeze stops the volume of one follower's high-water mark. With --control, it does not.
"""

import json
import signal
import subprocess
import time

from storage_cluster import Cluster, require_condition, run_scenario, wait_until

READY_TIMEOUT_SECONDS = 90
REPLACEMENT_COUNT = 4


def run_disk_replacement(is_control):
    with Cluster() as cluster:
        volume = cluster.root_directory / "volume"
        cluster.mount_ext4(volume, 64)
        cluster.start_nodes(*cluster.publishers, *cluster.mirrors)
        cluster.wait_until_ready(*cluster.publishers, *cluster.mirrors)
        cluster.put_records("first", 3)
        leader = require_condition(cluster.find_leader(), "no leader")
        hung_name, replaced_name = [name for name in cluster.publishers if name != leader]
        cluster.stop_nodes(hung_name, signal_number=signal.SIGTERM)
        cluster.replace_setting(hung_name, "high_water_mark_file", json.dumps(str(volume / "mark")))
        cluster.start_nodes(hung_name)
        cluster.wait_until_ready(hung_name)
        cluster.put_records("second", 3)
        time.sleep(1.5)
        if not is_control:
            subprocess.run(["fsfreeze", "--freeze", volume], check=True)
        cluster.put_records("third", 3)

        for _ in range(REPLACEMENT_COUNT):
            cluster.stop_nodes(replaced_name)
            cluster.replace_disk(replaced_name)
            # The first attempt is a race between two TLS handshakes. A pause shorter than the lease decides it.
            cluster.processes[leader].send_signal(signal.SIGSTOP)
            cluster.start_nodes(replaced_name)
            time.sleep(0.4)
            cluster.processes[leader].send_signal(signal.SIGCONT)
            if not wait_until(lambda: cluster.is_ready(replaced_name), READY_TIMEOUT_SECONDS):
                break
        else:
            return False, f"the replica became ready after each of {REPLACEMENT_COUNT} disk replacements"
        failures = [
            json.loads(line) for line in cluster.read_log(replaced_name).splitlines() if "cannot copy the table" in line
        ]
        return True, (
            f"the replica has no table after {READY_TIMEOUT_SECONDS} s, although the leader and seven mirrors serve it; "
            f"its attempts went to {[failure['source'] for failure in failures]}; the hung replica is "
            f"{cluster.read_setting(hung_name, 'listen')}"
        )


run_scenario(run_disk_replacement)
