"""F762: one unsigned document of padding makes a restarted reader forget a stored rotation, as in F681.

Promises C7, O12 and L3. The liars hold only the former root key and the retired signing key. They show the reader serials 2
and 9 of F681, but append to serial 2 a copy with one changed signature bit, which verification skips. The reader then stores the
owner's serial 4, whose rotation has serial 3. Its next start counts the padding as a rotation, so it imports 2 and rejects 4.

With --control, serial 2 has no padding. READER_TPIR selects another release for the reader. Needs openssl.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import tomllib
from pathlib import Path
from typing import Any

from cluster_support import (
    IS_CONTROL,
    TPIR,
    Cluster,
    SetupError,
    decode_varint,
    encode_varint,
    run_scenario,
    run_tpir,
    wait_until,
)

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
    run_tpir("owner", "rotate-signing-key", "--keys", owner, "--root-key", owner / "root.key")
    run_tpir("owner", "rotate-root-key", "--keys", owner, "--new-root-key", owner / "new.key")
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


def run_openssl(key_path: Path, *arguments: str) -> bytes:
    """Runs openssl with `arguments` and then the path of the key in PKCS #8."""
    text, converted_path = key_path.read_text().strip(), key_path.with_suffix(".pkcs8")
    converted_path.write_bytes(bytes.fromhex("302e020100300506032b657004220420" + text))
    return subprocess.run(["openssl", *arguments, str(converted_path)], capture_output=True, check=True).stdout


def read_public_key(key_path: Path) -> bytes:
    return run_openssl(key_path, "pkey", "-pubout", "-outform", "DER", "-in")[-32:]


def install_rival_document(liars: Cluster, serial: int, retired_key: bytes = b"") -> None:
    """Signs a copy of document 1 with `serial`, and a retired delegation to `retired_key` if that is not empty."""
    owner = liars.directory / "keys/owner"
    chain = bytes.fromhex(tomllib.loads((owner / "deployment.toml").read_text())["root_chain"])
    message, serial_offset = bytearray(chain[decode_varint(chain, 1)[1] : -128]), len(b"tpir root document 2") + 17
    message[serial_offset] = serial
    if retired_key:
        key_offset = message.index(read_public_key(owner / "root.key"))
        length_prefix, count_offset = message[serial_offset + 1 : key_offset], key_offset + 32
        message[count_offset] += 1
        message[count_offset + 1 : count_offset + 1] = length_prefix + retired_key + bytes([1, 1, 1])
    (owner / "message").write_bytes(message)
    signature = run_openssl(owner / "root.key", "pkeyutl", "-sign", "-rawin", "-in", str(owner / "message"), "-inkey")
    documents = [encode_varint(len(message) + 128) + message + 2 * signature]
    if retired_key and not IS_CONTROL:
        documents.append(documents[0][:-1] + bytes([signature[-1] ^ 1]))
    setting = f'root_chain = "{len(documents):02x}{b"".join(documents).hex()}"'
    for name in liars.list_nodes():
        path = liars.directory / name / "deployment.toml"
        path.write_text(re.sub(r"root_chain = .*", setting, path.read_text()))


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
        stop_nodes(cluster, cluster.list_nodes())
        new_key = read_public_key(cluster.directory / "keys/owner/signing.key")
        for serial, retired_key in [(2, new_key), (9, b"")]:
            install_rival_document(liars, serial, retired_key)
            liars.start_nodes()
            if (value := get_dose(cluster)) != GENUINE_VALUE:
                raise SetupError(f"the lookup under rival document {serial} returned {value!r}")
            stop_nodes(liars, liars.list_nodes())
        cluster.start_nodes()
        if (value := get_dose(cluster, genuine_version)) != GENUINE_VALUE:
            raise SetupError(f"the lookup after the rotation returned {value!r}")
        record_names = sorted(path.name for path in cluster.directory.glob("*.roots/*"))
        if not any(name.startswith("4-") for name in record_names):
            raise SetupError(f"the reader has not stored root document 4: {record_names}")
        print(f"the reader has returned a version of the new signing key, and stored {record_names}")
        genuine_version = put_dose(cluster, GENUINE_VALUE)
        stop_nodes(cluster, cluster.list_nodes())

        while True:
            liars.start_nodes()
            if put_dose(liars, FORGED_VALUE) > genuine_version:
                break
            stop_nodes(liars, liars.list_nodes())
        stop_nodes(liars, liars.list_nodes(("scan-6", "scan-7")))
        values = [get_dose(cluster) for _ in range(3)]
    finally:
        liars.close()
    return FORGED_VALUE in values, f"the owner's record is {GENUINE_VALUE!r}, and the reader returned {values}"


run_scenario(run_forgery)
