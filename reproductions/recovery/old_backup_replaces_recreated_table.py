"""F1236: one mirror's old backup replaces a table that was created under the former keys without `--from-export`.

Promises: B3, C8, O11. Every store loses its disk, and the owner creates a table while all nodes are stopped. After an
acknowledged correction, one operator restores a backup of the former table.

Cause: the table keeps its id and keys and reuses version numbers, so the former table's higher version is valid.

--control restarts that mirror without restoring the backup.
"""

import shutil
import time

from fixture.cluster import run_scenario
from fixture.deployment import Deployment
from fixture.scenario import IS_CONTROL, Verdict, require_condition

MIRROR = "mirror-7"
# A mirror waits 60 s before it takes a snapshot from another mirror.
WAIT_SECONDS = 80


def restore_old_backup(deployment: Deployment) -> Verdict:
    deployment.create_files(1)
    deployment.start_and_wait()
    deployment.put_records("other", 10)
    deployment.wait_for_mirrors(deployment.put_record("dose", "5000 mg"))
    deployment.terminate_nodes(MIRROR)
    backup_directory = shutil.copytree(deployment.get_data_directory(MIRROR), deployment.root_directory / "backup")

    deployment.stop_nodes(*deployment.list_nodes())
    for name in deployment.publishers + deployment.mirrors:
        shutil.rmtree(deployment.get_data_directory(name))
        for path in (deployment.directory / name).glob("data.high-water-mark*"):
            path.unlink()
    deployment.create_table("--import", deployment.write_records([{"key": "dose", "value": "50 mg"}]))
    deployment.start_and_wait()
    version = deployment.put_record("dose", "5 mg")
    require_condition(deployment.get_newest_value("dose") == "5 mg", "readers did not get the correction")

    deployment.terminate_nodes(MIRROR)
    if not IS_CONTROL:
        shutil.rmtree(deployment.get_data_directory(MIRROR))
        shutil.copytree(backup_directory, deployment.get_data_directory(MIRROR))
    deployment.start_nodes(MIRROR)
    time.sleep(WAIT_SECONDS)
    reply = deployment.run_lookup("dose")
    require_condition(reply["status"] != "refused", f"the lookup was refused: {reply}")
    return reply["value"] != "5 mg", (
        f"'5 mg' was acknowledged in version {version}; {WAIT_SECONDS} s after the mirror's start, a lookup returns "
        f"{reply['value']!r} at version {reply['version']}"
    )


run_scenario(restore_old_backup, Deployment())
