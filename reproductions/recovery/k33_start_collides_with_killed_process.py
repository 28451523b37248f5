"""K33: a node that starts just after its predecessor was killed exits with "Address already in use".

The kernel closes a killed process's listeners only after it has freed its memory. --control waits for the exit.
"""

from deployment_fixture import IS_CONTROL, Deployment, run_scenario, wait_until

NODE_NAME = "mirror-1"
START_COUNT = 60


def restart_mirror(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    for index in range(START_COUNT):
        predecessor = deployment.processes[NODE_NAME]
        predecessor.kill()
        if IS_CONTROL:
            predecessor.wait()
        deployment.start_nodes(NODE_NAME)
        predecessor.wait()
        wait_until(lambda: deployment.list_exited_nodes() or deployment.is_ready(NODE_NAME), 30, 0.02)
        if not deployment.is_ready(NODE_NAME):
            return True, f"start {index + 1} failed: {deployment.read_log(NODE_NAME).splitlines()[-1]}"
    return False, f"{START_COUNT} starts succeeded"


run_scenario(restart_mirror, publisher_count=3)
