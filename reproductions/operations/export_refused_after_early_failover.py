"""F801: if a new group's leader stops within 0.5 s, its successor refuses exports while three mirrors are down.

Promise: E4. The followers are ready before their next poll of the leader completes their high-water marks. --control waits 3 s first.
"""

import signal
import time

from deployment_fixture import IS_CONTROL, Deployment, SetupError, run_scenario, wait_until


def export_after_early_failover(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_nodes(*deployment.mirrors, *deployment.publishers)
    leader = wait_until(deployment.find_leader, 30, 0.01)
    if deployment.put_record("dose", "5 mg") is None:
        raise SetupError(deployment.last_error)
    time.sleep(3 if IS_CONTROL else 0)
    deployment.stop_nodes(leader, *deployment.mirrors[4:], signal_number=signal.SIGKILL)
    deployment.start_nodes(leader)
    result = deployment.run_command("export", "backup.jsonl", "--config", "owner/editor.toml", check=False)
    return result.returncode != 0, f"the export exits with {result.returncode}: {result.stdout}{result.stderr}"


run_scenario(export_after_early_failover)
