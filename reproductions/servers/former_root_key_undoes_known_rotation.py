"""F621: a reader that has stored a root rotation and a retirement returns a record that the retired signing key has signed.

Promises C7, O12 and L3. The lying operators run a copy of the deployment from before the rotation, so they hold only
the former root key and the retired signing key. With --control, the former root key signs no rival document.
READER_TPIR selects another release for the reader.
"""

import json
import os
import shutil
import signal
import subprocess
from typing import Any

from cluster_support import IS_CONTROL, TPIR, Cluster, SetupError, run_scenario, run_tpir, wait_until

READER_TPIR = os.environ.get("READER_TPIR", TPIR)
GENUINE_VALUE, FORGED_VALUE = "Take 5 mg", "Take 500 mg"


def put_dose(cluster: Cluster, value: str) -> Any:
    arguments = ("put", "dose", "--value", value, "--json", "--config", cluster.editor_config)
    return json.loads(run_tpir(*arguments).stdout)["version"]


def get_dose(cluster: Cluster, min_version: int = 0) -> str:
    command = [READER_TPIR, "get", "dose", "--timeout", "8", "--min-version", str(min_version)]
    result = subprocess.run([*command, "--config", cluster.client_config], capture_output=True, text=True)
    return result.stdout if result.returncode == 0 else f"exit {result.returncode}: {result.stderr.strip()[:200]}"


def stop_nodes(cluster: Cluster, names: list[str]) -> None:
    for name in names:
        cluster.stop_node(name, signal.SIGKILL)


def rotate_keys(cluster: Cluster) -> Any:
    """Follows the runbook for both keys, and returns a version of the new signing key."""
    owner = cluster.directory / "keys/owner"
    key_options = ("--keys", owner, "--root-key", owner / "new.key")
    run_tpir("owner", "rotate-root-key", "--keys", owner, "--new-root-key", owner / "new.key")
    run_tpir("owner", "rotate-signing-key", *key_options)
    run_tpir("owner", "publish", "--keys", owner)
    publishers = cluster.list_nodes("publisher")
    stop_nodes(cluster, publishers)
    for name in publishers:
        shutil.copy(owner / "signing.key", cluster.directory / name)
    cluster.start_nodes(publishers)
    put_dose(cluster, GENUINE_VALUE)
    if not wait_until(
        lambda: run_tpir("owner", "retire-signing-keys", *key_options, check=False).returncode == 0, 30, 1
    ):
        raise SetupError("retire-signing-keys failed")
    if not wait_until(lambda: run_tpir("owner", "publish", "--keys", owner, check=False).returncode == 0, 90, 1):
        raise SetupError("the retirement was not published")
    return put_dose(cluster, GENUINE_VALUE)


def run_forgery(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_local("--synthetic", "100x100")
    cluster.start_nodes()
    put_dose(cluster, GENUINE_VALUE)
    stop_nodes(cluster, cluster.list_nodes())
    liars = Cluster()
    try:
        shutil.copytree(cluster.directory, liars.directory, dirs_exist_ok=True)
        cluster.start_nodes()
        genuine_version = rotate_keys(cluster)
        if (value := get_dose(cluster, genuine_version)) != GENUINE_VALUE:
            raise SetupError(f"the lookup after the rotation returned {value!r}")
        record_names = sorted(path.name for path in cluster.directory.glob("*.roots/*"))
        if not any(name.startswith("4-") for name in record_names):
            raise SetupError(f"the reader has not stored root document 4: {record_names}")
        print(f"the reader has returned version {genuine_version}, and stored {record_names}")
        stop_nodes(cluster, cluster.list_nodes())

        if not IS_CONTROL:
            # This document keeps the retired signing key valid. Its new signing key is never used.
            run_tpir("owner", "rotate-signing-key", "--keys", liars.directory / "keys/owner")
            for name in liars.list_nodes():
                shutil.copy(liars.directory / "keys/owner/deployment.toml", liars.directory / name)
        liars.start_nodes()
        stop_nodes(liars, liars.list_nodes(("scan-6", "scan-7")))
        while put_dose(liars, FORGED_VALUE) <= genuine_version:
            pass
        values = [get_dose(cluster) for _ in range(3)]
    finally:
        liars.close()
    return FORGED_VALUE in values, f"the owner's record is {GENUINE_VALUE!r}, and the reader returned {values}"


run_scenario(run_forgery)
