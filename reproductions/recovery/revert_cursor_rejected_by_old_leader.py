"""During the upgrade, a failover from an upgraded leader to one of release 0.3.0 ends a revert half-way.

Promises: R5 and the runbook ("A leader transfers leadership, and editors retry"); E10 (exit code 2 means bad input).

Cause: plan_revert_page (crates/owner/publisher/src/history/revert.rs) appends `/RUN` to every cursor, also for run 1.
Release 0.3.0 cannot parse that and replies 400.

--control upgrades all replicas before the same failover.
"""

import json
import os
from concurrent.futures import ThreadPoolExecutor

from deployment_fixture import IS_CONTROL, TPIR, Deployment, SetupError, run_scenario, wait_until

EDITOR_OPTIONS = ("--config", "owner/editor.toml")
RECORD_COUNT = 40_000


def run_revert(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    rows = (json.dumps({"key": f"dose-{index}", "value": "500 mg"}) + "\n" for index in range(RECORD_COUNT))
    (deployment.directory / "feed.jsonl").write_text("".join(rows))
    deployment.run_command("import", "feed.jsonl", "--import-id", "bad", *EDITOR_OPTIONS)
    upgraded_names = deployment.publishers if IS_CONTROL else deployment.publishers[-1:]
    for name in upgraded_names:
        deployment.restart_node(name, binary=TPIR)
    for _ in range(20):
        if (leader := wait_until(deployment.find_leader, 30)) in upgraded_names:
            break
        deployment.restart_node(leader)
    else:
        raise SetupError("no upgraded replica became the leader")
    version = deployment.put_record("probe", "value")
    with ThreadPoolExecutor() as executor:
        revert = executor.submit(deployment.run_command, "revert", "bad", *EDITOR_OPTIONS, check=False)
        if not wait_until(lambda: deployment.read_metric(leader, "tpir_publisher_version") >= version + 3, 30, 0.01):
            raise SetupError("the revert wrote fewer than 3 versions")
        deployment.stop_nodes(leader)
        result = revert.result()
    remaining_count = deployment.run_command("export", *EDITOR_OPTIONS).stdout.count("500 mg")
    return result.returncode != 0 or remaining_count > 0, (
        f"exit code {result.returncode}; {remaining_count} of {RECORD_COUNT} bad records remain; {result.stderr.strip()}"
    )


run_scenario(run_revert, binary=os.environ["TPIR_0_3_0"], publisher_count=3)
