"""During the upgrade, the restore of release 0.3.0's `tpir` fails if an import from before the export has been reverted.

Promises: O11; CHANGELOG ("editors' `tpir` last"). The error claims that the history has expired.

Cause: /v1/later-edits now lists the revert of an older edit (EditOrigin::is_outside_imports). The old plan_repetition
requires an edit without an import id for every listed key.

--control does not upgrade the publishers.
"""

import json
import os

from deployment_fixture import IS_CONTROL, TPIR, Deployment, run_scenario

EDITOR_OPTIONS = ("--config", "owner/editor.toml")


def import_record(deployment: Deployment, import_id: str, key: str, value: str) -> None:
    (deployment.directory / "feed.jsonl").write_text(json.dumps({"key": key, "value": value}) + "\n")
    deployment.run_command("import", "feed.jsonl", "--import-id", import_id, *EDITOR_OPTIONS)


def run_restore(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    import_record(deployment, "first", "dose", "5 mg")
    import_record(deployment, "second", "leaflet", "draft")
    version = json.loads(deployment.run_command("export", "backup.jsonl", "--json", *EDITOR_OPTIONS).stdout)["version"]
    deployment.run_command("revert", "second", *EDITOR_OPTIONS)
    for name in deployment.publishers:
        deployment.restart_node(name, binary=None if IS_CONTROL else TPIR)
    import_record(deployment, "third", "dose", "500 mg")
    options = ("--keep-edits-after", version, "--delete-missing", "--delete-missing-titles", *EDITOR_OPTIONS)
    result = deployment.run_command("import", "backup.jsonl", *options, check=False)
    return result.returncode != 0, f"exit code {result.returncode}: {(result.stderr + result.stdout).splitlines()[-1]}"


run_scenario(run_restore, binary=os.environ["TPIR_0_3_0"], publisher_count=3)
