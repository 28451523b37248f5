"""F149: while three mirrors are down, no export works after a change of leader.

Promise: E4 (export works while the mirrors are unreachable). --control leaves out the restart of the leader.
"""

import signal
import time

from deployment_fixture import IS_CONTROL, Deployment, SetupError, run_scenario


def export_without_mirrors(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    if deployment.put_record("dose", "5 mg") is None:
        raise SetupError(deployment.last_error)
    deployment.stop_nodes(*deployment.mirrors[4:], signal_number=signal.SIGKILL)
    if not IS_CONTROL:
        deployment.restart_node(deployment.find_leader())
    time.sleep(15)
    result = deployment.run_command("export", "backup.jsonl", "--config", "owner/editor.toml", check=False)
    return result.returncode != 0, f"the export exits with {result.returncode}: {result.stdout}{result.stderr}"


run_scenario(export_without_mirrors)
