"""F147: a leader whose certificate expires keeps the leadership, and all edits stop beside four healthy replicas.

Promises: R4, R5, O19. faketime backdates one `node renew`, so that the certificate expires 10 s later; no node's clock
changes. --control gives that certificate to a follower. Needs faketime.
"""

import signal
import time

from deployment_fixture import IS_CONTROL, TPIR, Deployment, SetupError, run_scenario

REMAINING_VALIDITY_SECONDS = 10


def edit_after_expiry(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    if deployment.put_record("dose", "1 mg") is None:
        raise SetupError(deployment.last_error)
    leader = deployment.find_leader()
    name = next(name for name in deployment.publishers if (name == leader) != IS_CONTROL)
    deployment.run_command(
        "-f",
        f"-{86400 - REMAINING_VALIDITY_SECONDS}s",
        TPIR,
        "node",
        "renew",
        "--keys",
        "owner",
        "--dir",
        name,
        "--validity-days",
        1,
        binary="faketime",
    )
    deployment.processes[name].send_signal(signal.SIGHUP)
    time.sleep(REMAINING_VALIDITY_SECONDS + 2)
    version = deployment.put_record("dose", "2 mg") or deployment.put_record("dose", "2 mg")
    return version is None, (
        f"put: {version}; expired: {name}; leader: {deployment.find_leader()}; "
        f"its /readyz succeeds: {deployment.is_ready(name)}; {deployment.last_error[:200]}"
    )


run_scenario(edit_after_expiry)
