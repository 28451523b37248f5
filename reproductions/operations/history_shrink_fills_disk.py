"""F148: the documented remedy for a nearly full disk, a lower `history.max_bytes`, makes a replica exit at every start.

Promises: R16, E19; configuration.md "Disk space". Each import replaces 50,000 small records with ones of new keys.
--control rewrites the same keys. The replicas' disks are tmpfs mounts, so it needs root and its own mount namespace.
"""

import json
import random
import re
import shutil
import subprocess

from deployment_fixture import IS_CONTROL, Deployment, SetupError, log_message, run_scenario, wait_until

DISK_MIB = 320
ROW_COUNT = 50_000
LOWERED_MAX_BYTES = 20_000_000


def mount_disk(deployment: Deployment, name: str) -> None:
    data_directory, temporary_directory = deployment.directory / name / "data", deployment.directory / "moved"
    data_directory.rename(temporary_directory)
    data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs", data_directory], check=True)
    shutil.copytree(temporary_directory, data_directory, dirs_exist_ok=True)
    shutil.rmtree(temporary_directory)


def import_until_disk_is_full(deployment: Deployment) -> None:
    for release in range(100):
        prefix = "slot-0" if IS_CONTROL else f"slot-{release}"
        rows = ({"key": f"{prefix}-{index}", "value": random.randbytes(20).hex()} for index in range(ROW_COUNT))
        (deployment.directory / "feed.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
        result = deployment.run_command(
            "import",
            "feed.jsonl",
            "--delete-missing",
            "--max-delete-percent",
            100,
            "--config",
            "owner/editor.toml",
            check=False,
            timeout_seconds=200,
        )
        if "lower history.max_bytes and restart" in result.stderr:
            return log_message(f"import {release}:", result.stderr.splitlines()[-1])
        if result.returncode:
            raise SetupError(result.stderr)
    raise SetupError("100 imports have not filled the disk")


def describe_disk(deployment: Deployment, name: str) -> str:
    data_directory = deployment.directory / name / "data"
    history_bytes = (data_directory / "history.redb").stat().st_blocks * 512
    return (
        f"history.redb takes {history_bytes >> 20} MiB, and {shutil.disk_usage(data_directory).free >> 20} MiB are free"
    )


def restart_with_lower_limit(deployment: Deployment) -> tuple[bool, str]:
    name = deployment.find_leader()
    log_message(describe_disk(deployment, name))
    config_path = deployment.directory / name / "config.toml"
    config_path.write_text(re.sub(r"(?m)^max_bytes = .*", f"max_bytes = {LOWERED_MAX_BYTES}", config_path.read_text()))
    for _ in range(3):
        deployment.stop_nodes(name)
        deployment.start_nodes(name)
        if not wait_until(lambda: deployment.is_ready(name) or name in deployment.list_exited_nodes(), 200):
            raise SetupError(f"{name} is neither ready nor stopped after 200 s")
        if deployment.is_ready(name):
            return False, f"{name} is ready; {describe_disk(deployment, name)}"
        log_message(deployment.read_log(name).splitlines()[-1])
    return True, f"{name} exits at 3 of 3 starts; {describe_disk(deployment, name)}"


def apply_remedy(deployment: Deployment) -> tuple[bool, str]:
    deployment.create_files()
    try:
        for name in deployment.publishers:
            mount_disk(deployment, name)
        deployment.start_deployment()
        import_until_disk_is_full(deployment)
        return restart_with_lower_limit(deployment)
    finally:
        for name in deployment.publishers:
            subprocess.run(["umount", "--lazy", deployment.directory / name / "data"], check=False)


run_scenario(apply_remedy, publisher_count=3)
