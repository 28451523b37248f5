"""Expires history under the default `history.retention_days`, by restarting every node with a later clock."""

import os
import subprocess
import time

from local_cluster import TPIR, Cluster, SetupError


def restart_with_clock_offset(cluster: Cluster, day_count: int) -> None:
    cluster.run_command("cluster", "down", "--dir", cluster.directory)
    preload = subprocess.check_output(["faketime", "-m", "-f", "+0d", "printenv", "LD_PRELOAD"], text=True).strip()
    environment = dict(
        os.environ, LD_PRELOAD=preload, FAKETIME=f"+{day_count}d", FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1"
    )
    command = [TPIR, "cluster", "up", "--dir", cluster.directory, "--detach", "--timeout", "120"]
    subprocess.run(command, env=environment, capture_output=True, check=True)
    cluster.run_as_editor("admin", "put", "day", "--value", day_count)


def wait_until_expired(cluster: Cluster, import_id: str) -> None:
    deadline = time.monotonic() + 90
    arguments = ["history", "--imports", "--config", cluster.get_config_path("admin")]
    while f"import {import_id}:" in cluster.run_command(*arguments).stdout:
        if time.monotonic() > deadline:
            raise SetupError(f"the import {import_id} has not expired within 90 s")
        time.sleep(0.5)
