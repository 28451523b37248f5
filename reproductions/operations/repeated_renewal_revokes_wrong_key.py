"""After `tpir node renew` is run twice, the runbook's revocation reports success and leaves the leaked key valid.

Promise: O14. The second run adds a forgotten --host-name, as "Renew a certificate" asks.

Cause: renew_certificate (crates/deploy/src/node_directory.rs) overwrites previous.crt without a warning. It then holds
a certificate that no node ever used, and the leaked key's certificate, the only input that revoke-certificate takes,
is gone from the node directory.

--control renews once.
"""

from deployment_fixture import *


def run_revocation(deployment):
    deployment.create_files()
    deployment.start_deployment()
    shutil.copytree(
        deployment.directory / "publisher-0", deployment.directory / "stolen", ignore=shutil.ignore_patterns("data*")
    )
    renewal = ("node", "renew", "--keys", "owner", "--dir", "publisher-0")
    deployment.run_command(*renewal)
    if not IS_CONTROL and deployment.run_command(*renewal, "--host-name", "p0.owner.example", check=False).returncode:
        return False, "the second renewal was refused"
    deployment.processes["publisher-0"].send_signal(signal.SIGHUP)
    for path in sorted((deployment.directory / "publisher-0").glob("previous*")):
        deployment.run_command("owner", "revoke-certificate", "--keys", "owner", path)
    deployment.run_command("owner", "publish", "--keys", "owner")
    arguments = ("editor", "add", "intruder", "--output", "intruder.toml", "--config", "stolen/config.toml")
    result = deployment.run_command(*arguments, check=False)
    return (
        result.returncode == 0,
        f"`editor add` with the leaked key exited with {result.returncode}: {(result.stdout + result.stderr).strip()}",
    )


run_scenario(run_revocation)
