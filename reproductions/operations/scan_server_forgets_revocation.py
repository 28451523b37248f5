"""A scan server that restarts while its mirror is down accepts a revoked key again.

Promise: O14, "After revocation is published, nodes ... disconnect and refuse that key".

Cause: a scan server stores no root document and polls only its own mirror (`node.follow_root` in
crates/operator/scan/src/server.rs), but listens at once with the document of its deployment.toml, which the runbook's
"Revoke a certificate" never updates. What the revoked key did meanwhile, here a suspension of seven days, stays in force.

--control leaves the mirror running.
"""

from deployment_fixture import *


def list_accepting_operators(deployment):
    arguments = ("owner", "suspend", 6, 7, "--for", "7d", "--config", "stolen/config.toml")
    lines = deployment.run_command(*arguments, check=False).stdout.splitlines()
    return [int(line.split()[0]) for line in lines if line.endswith("accepted")]


def run_revocation(deployment):
    deployment.create_files()
    deployment.start_deployment()
    shutil.copytree(
        deployment.directory / "publisher-0", deployment.directory / "stolen", ignore=shutil.ignore_patterns("data*")
    )
    deployment.run_command("node", "renew", "--keys", "owner", "--dir", "publisher-0")
    deployment.processes["publisher-0"].send_signal(signal.SIGHUP)
    deployment.run_command("owner", "revoke-certificate", "--keys", "owner", "publisher-0/previous.crt")
    deployment.run_command("owner", "publish", "--keys", "owner")
    if list_accepting_operators(deployment):
        return True, "a scan server accepted the revoked key before any restart"
    if not IS_CONTROL:
        deployment.stop_nodes("mirror-1")
    deployment.stop_nodes("scan-1")
    deployment.start_nodes("scan-1")
    time.sleep(10)
    operators = list_accepting_operators(deployment)
    return bool(
        operators
    ), f"operators that accepted a suspension from the revoked key 10 s after the restart: {operators}"


run_scenario(run_revocation)
