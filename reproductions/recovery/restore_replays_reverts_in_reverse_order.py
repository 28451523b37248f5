"""The runbook's restore republishes a reverted import, if two reverts of a key follow the export.

Promises: O11, E20, B9; "reverts of older edits" are preserved. Two bad imports precede the export. Both are reverted, the newer
first. With --undo, the export has the good value, and the revert of one bad import is undone and then repeated.

Cause: RevertTracker reports open reverts oldest first, but replay_single_edits (crates/owner/editor/src/import/restore.rs)
assumes newest first. It thus applies the older revert last.

--control makes the older revert precede the export.
"""

import json
import sys

from deployment_fixture import IS_CONTROL, Deployment, SetupError, run_scenario, wait_until

EDITOR_OPTIONS = ("--config", "owner/editor.toml")


def import_dose(deployment: Deployment, import_id: str, value: str) -> None:
    (deployment.directory / "feed.jsonl").write_text(json.dumps({"key": "dose", "value": value}) + "\n")
    deployment.run_command("import", "feed.jsonl", "--import-id", import_id, *EDITOR_OPTIONS)


def read_dose(deployment: Deployment) -> str | None:
    version = deployment.put_record("probe", "value")
    record = wait_until(lambda: (result := deployment.get_record("dose")) and result[0] >= version and result, 30)
    if record is None:
        raise SetupError(f"no lookup has reached version {version}")
    return record[1]


def run_restore(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    import_dose(deployment, "good", "5 mg")
    import_dose(deployment, "bad", "500 mg")
    if "--undo" in sys.argv:
        deployment.run_command("revert", "bad", *EDITOR_OPTIONS)
        first_target = "revert:bad"
    else:
        import_dose(deployment, "worse", "5000 mg")
        first_target = "worse"
    if IS_CONTROL:
        deployment.run_command("revert", first_target, *EDITOR_OPTIONS)
    version = json.loads(deployment.run_command("export", "backup.jsonl", "--json", *EDITOR_OPTIONS).stdout)["version"]
    if not IS_CONTROL:
        deployment.run_command("revert", first_target, *EDITOR_OPTIONS)
    deployment.run_command("revert", "bad", *EDITOR_OPTIONS)
    if (value := read_dose(deployment)) != "5 mg":
        raise SetupError(f"the dose before the restore is {value}; expected 5 mg")
    options = ("--keep-edits-after", version, "--delete-missing", "--delete-missing-titles", *EDITOR_OPTIONS)
    output = deployment.run_command("import", "backup.jsonl", *options).stdout
    value = read_dose(deployment)
    return value != "5 mg", f"the dose after the restore is {value}; {output.splitlines()}"


run_scenario(run_restore, publisher_count=3)
