"""F482, E20: two reverts of one import by release 0.3.0 get one name after the upgrade, so neither can be undone.

That release stores the first as `revert:ID`, and the second as `revert:ID@EDITOR` once another editor has used the id.

--control does not upgrade the publishers.
"""

import json
import os

from deployment_fixture import IS_CONTROL, TPIR, Deployment, run_scenario

EDITOR_OPTIONS = ("--config", "owner/editor.toml")


def import_record(deployment: Deployment, key: str, config_path: str) -> None:
    (deployment.directory / "feed.jsonl").write_text(json.dumps({"key": key, "value": "text"}) + "\n")
    deployment.run_command("import", "feed.jsonl", "--import-id", "weekly", "--config", config_path)


def undo_revert(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    deployment.start_deployment()
    owner_config = f"{deployment.publishers[0]}/config.toml"
    deployment.run_command("editor", "add", "cms", "--output", "cms.toml", "--config", owner_config)
    import_record(deployment, "first", "cms.toml")
    deployment.run_command("revert", "weekly", *EDITOR_OPTIONS)
    import_record(deployment, "other", EDITOR_OPTIONS[1])
    import_record(deployment, "second", "cms.toml")
    deployment.run_command("revert", "weekly", "--editor", "cms", *EDITOR_OPTIONS)
    for name in deployment.publishers:
        deployment.restart_node(name, binary=None if IS_CONTROL else TPIR)
    result = deployment.run_command("revert", "revert:weekly@cms", *EDITOR_OPTIONS, check=False)
    if result.returncode != 0:
        # The refusal ends with the full name of the newest revert.
        result = deployment.run_command("revert", result.stderr.split()[-1], *EDITOR_OPTIONS, check=False)
    lines = deployment.run_command("export", *EDITOR_OPTIONS).stdout.splitlines()
    keys = {json.loads(line)["key"] for line in lines} & {"first", "second"}
    return keys != {"second"}, f"the table has {sorted(keys)}: {(result.stderr + result.stdout).splitlines()[-1]}"


run_scenario(undo_revert, binary=os.environ["TPIR_0_3_0"], publisher_count=3)
