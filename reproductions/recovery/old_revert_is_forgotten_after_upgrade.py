"""F642, O11 and E20 (the fix of F164 is incomplete): after the upgrade, an edit that release 0.3.0 reverted is published again.

Under 0.3.0, a leaked credential puts a wrong dose, an import overwrites it, and the owner revokes and reverts the credential.
That revert writes nothing to the key. After the upgrade of every node and of `tpir`, the runbook's restore repeats the put.
With --revert, the revert of the import publishes it instead, and lists no key.
With --no-writes, the old revert changes no other record either, and so leaves no trace.

A command that refuses or lists the key is followed by the old revert again, and no reader may get the wrong dose in between.

--control upgrades before the revert of the credential.
"""

import json
import sys

from fixture.cluster import run_scenario
from fixture.deployment import Deployment
from fixture.scenario import IS_CONTROL, TPIR, Verdict, log_message, require_variable


def run_as_editor(deployment: Deployment, *arguments: object, config: str = "owner/editor.toml") -> int:
    output = deployment.run_command(*arguments, "--config", config, "--json").stdout
    log_message(*arguments, "->", output.strip()[:600])
    return int(json.loads(output)["version"])


def upgrade_nodes(deployment: Deployment) -> None:
    deployment.terminate_nodes(*deployment.list_nodes())
    deployment.binary = TPIR
    deployment.start_and_wait()


def run_upgrade(deployment: Deployment) -> Verdict:
    deployment.binary = require_variable("TPIR_0_3_0")
    for file_name, value in (("table.csv", "500 mg"), ("feed.csv", "650 mg")):
        (deployment.directory / file_name).write_text(f"key,value\ndose,{value}\nnews,week 1\n")
    deployment.create_files(3, "--import", "table.csv")
    deployment.start_and_wait()
    owner_options = ("--config", "publisher-0/config.toml")
    deployment.run_command("editor", "add", "cms", "--output", "cms.toml", *owner_options)
    export_version = run_as_editor(deployment, "export", "backup.jsonl")
    run_as_editor(deployment, "put", "dose", "--value", "5000 mg", config="cms.toml")
    if "--no-writes" not in sys.argv:
        run_as_editor(deployment, "put", "advertisement", "--value", "text", config="cms.toml")
    run_as_editor(deployment, "import", "feed.csv", "--overwrite-corrections", "--import-id", "release")
    deployment.run_command("editor", "revoke", "cms", *owner_options)
    if IS_CONTROL:
        upgrade_nodes(deployment)
    run_as_editor(deployment, "revert", "--editor", "cms", "--after-version", export_version)
    if not IS_CONTROL:
        upgrade_nodes(deployment)
    options = ("--keep-edits-after", export_version, "--delete-missing", "--delete-missing-titles")
    arguments = ("revert", "release") if "--revert" in sys.argv else ("import", "backup.jsonl", *options)
    result = deployment.run_command(*arguments, "--config", "owner/editor.toml", check=False)
    log_message(*arguments, "->", result.stdout, result.stderr)
    if deployment.get_newest_value("dose") == "650 mg" and '"dose"' in result.stdout + result.stderr:
        run_as_editor(deployment, "revert", "--editor", "cms", "--after-version", export_version)
        run_as_editor(deployment, *arguments)
    dose = deployment.get_newest_value("dose")
    return dose != "500 mg", f"a reader gets {dose!r}"


run_scenario(run_upgrade, Deployment())
