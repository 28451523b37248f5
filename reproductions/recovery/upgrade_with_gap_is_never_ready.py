"""A rolling upgrade from release 0.2.0 stops at its first replica, which is never ready if the history has a gap.

Promises: O7, O8; the runbook's "Upgrade or restart". Every table that was migrated from release 0.1.0, or recovered from the
mirrors as here, has such a gap. All nodes run and reply.

Cause: release 0.2.0 has no /v1/raft/history-archive. copy_archive (crates/owner/publisher/src/history/backfill.rs) takes its
404 for Outcome::Unanswered, so the gap never enters `lost_requests`.

--control loses no disk, so the history has no gap.
"""

import os

from deployment_fixture import IS_CONTROL, TPIR, Deployment, SetupError, run_scenario, wait_until

READINESS_TIMEOUT_SECONDS = 60


def run_upgrade(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    deployment.put_record("dose", "5 mg")
    if not IS_CONTROL:
        deployment.stop_nodes(*deployment.publishers)
        for name in deployment.publishers:
            deployment.erase_disk(name)
        deployment.start_nodes(*deployment.publishers)
        deployment.wait_for_readiness(*deployment.publishers)
    if deployment.put_record("dose", "6 mg") is None:
        raise SetupError(deployment.last_error)
    deployment.stop_nodes("publisher-0")
    deployment.start_nodes("publisher-0", binary=TPIR)
    version = deployment.put_record("dose", "7 mg")
    is_ready = bool(wait_until(lambda: deployment.is_ready("publisher-0"), READINESS_TIMEOUT_SECONDS))
    own_version = deployment.read_metric("publisher-0", "tpir_publisher_version")
    return not is_ready, f"publisher-0 is ready: {is_ready}; it has version {own_version} of {version}"


run_scenario(run_upgrade, binary=os.environ["TPIR_0_2_0"])
