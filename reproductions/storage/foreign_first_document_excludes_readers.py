"""F721: nodes adopt a root chain whose first document is an operator's own, and readers with an older file are refused for good.

Promises: B5, C13, O12 (a rotation stops no lookups, and readers change no file). The fixes of F462 and F602 are incomplete.

Cause: `may_be_trimmed` accepts any self-signed first document, of any size. The next document's first signature is no part of its
signed bytes, so it can be replaced to match. A node whose deployment file has serial 2 or more skips both documents, stores the chain
and ignores the owner's copy. A reader whose client.toml has serial 1 cannot verify it, and never learns the new signing key.

The nodes have the deployment file of serial 2. The owner rotates the signing key. Operator 7's mirror gets the document first, and
that operator passes it on to every node. With --control, it passes it on unchanged. Needs root, nft and openssl.
"""

import http.client
import os
import resource
import shutil
import ssl
import subprocess
import time
import tomllib
from pathlib import Path

from storage_cluster import (
    TPIR,
    Cluster,
    enter_network_namespace,
    require_condition,
    run_scenario,
    run_tpir,
    wait_until,
)

WIRE_FORMAT = b"\x02"
PADDING_BYTES = 33_000
OWNER_GROUP_ID = 5000
OPERATOR_GROUP_ID = 5001
MEMORY_LIMIT_BYTES = 2 << 30
OLD_VERSION_EXPIRY_SECONDS = 35


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def run_command(*arguments: str | Path) -> bytes:
    return subprocess.run(arguments, check=True, capture_output=True).stdout


def post_message(cluster: Cluster, name: str, body: bytes) -> bytes:
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    connection = http.client.HTTPSConnection(cluster.read_setting(name, "listen"), context=context, timeout=10)
    connection.request("POST", "/v1/root", WIRE_FORMAT + body)
    return connection.getresponse().read()


def read_document(path: Path) -> bytes:
    """Returns the only document of the chain in the public file at `path`."""
    chain = bytes.fromhex(tomllib.loads(path.read_text())["root_chain"])
    require_condition(chain[0] == 1, "the chain has an unexpected encoding")
    return chain[3:]


def encode_chain_prefix(directory: Path, first_document: bytes, second_document: bytes, root_key: bytes) -> bytes:
    """Returns a padded document of serial 1 with a new key, and `second_document` with that key's signature."""
    key_path, message_path = directory / "foreign.key", directory / "message"
    run_command("openssl", "genpkey", "-algorithm", "ed25519", "-out", key_path)
    public_key = run_command("openssl", "pkey", "-in", key_path, "-pubout", "-outform", "DER")[-32:]

    def sign_message(message: bytes) -> bytes:
        message_path.write_bytes(message)
        return run_command("openssl", "pkeyutl", "-sign", "-rawin", "-inkey", key_path, "-in", message_path)

    message = first_document[:-128].replace(root_key, public_key) + bytes(PADDING_BYTES)
    documents = [
        message + bytes(64) + sign_message(message),
        second_document[:-128] + sign_message(second_document[:-128]) + second_document[-64:],
    ]
    return b"".join(encode_varint(len(document)) + document for document in documents)


def restart_nodes(cluster: Cluster, names: list[str]) -> None:
    cluster.stop_nodes(*filter(cluster.is_running, names))
    cluster.start_nodes(*names)
    for name in names:
        resource.prlimit(cluster.processes[name].pid, resource.RLIMIT_DATA, (MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES))
    cluster.wait_until_ready(*names)


def run_rotation(is_control: bool) -> tuple[bool, str]:
    enter_network_namespace()
    run_command("nft", "table inet faults { chain output { type filter hook output priority 0; }; }")
    with Cluster() as cluster:
        nodes = cluster.scan_servers + cluster.publishers + cluster.mirrors
        key_directory = cluster.directory / "keys/owner"
        key_options = ["--keys", str(key_directory)]
        run_command(TPIR, "owner", "rotate-signing-key", *key_options)
        for name in nodes:
            shutil.copy(key_directory / "deployment.toml", cluster.directory / name)
        for name in cluster.publishers:
            shutil.copy(key_directory / "signing.key", cluster.directory / name)
        restart_nodes(cluster, nodes)
        cluster.put_records("before", 1)
        require_condition(cluster.look_up_record("key-0").returncode == 0, "the first lookup failed")
        prefix = encode_chain_prefix(
            cluster.root_directory,
            read_document(cluster.client_config),
            read_document(cluster.directory / "mirror-7/deployment.toml"),
            bytes.fromhex(tomllib.loads(cluster.client_config.read_text())["publisher_key"]),
        )

        run_command(TPIR, "owner", "rotate-signing-key", *key_options)
        cluster.stop_nodes("scan-7-r0-s0", "mirror-7")
        # The faulty operator's mirror gives the document to no other node.
        faulty_port = cluster.read_setting("mirror-7", "listen").split(":")[1]
        run_command("nft", f"add rule inet faults output meta skgid {os.getgid()} tcp dport {faulty_port} drop")
        run_command("nft", f"add rule inet faults output meta skgid {OWNER_GROUP_ID} tcp dport != {faulty_port} drop")
        cluster.start_nodes("mirror-7")
        time.sleep(3)
        publication = subprocess.Popen(
            [TPIR, "owner", "publish", "--force", *key_options], stdout=subprocess.DEVNULL, group=OWNER_GROUP_ID
        )
        os.setegid(OPERATOR_GROUP_ID)
        # A reply has the format, the serial, a hash and the tag of its optional update.
        update = require_condition(
            wait_until(lambda: post_message(cluster, "mirror-7", b"\x02\x00")[35:], 5, 0.005), "no document arrived"
        )
        os.setegid(os.getgid())
        offer = b"\x03\x01" + (update if is_control else b"\x03" + prefix + update[1:])
        for name in (name for name in nodes if "-7" not in name):
            reply = post_message(cluster, name, offer)
            print(name, "adopted the offer" if reply.startswith(WIRE_FORMAT) else reply)
        run_command("nft", "flush chain inet faults output")
        require_condition(publication.wait(30) == 0, "the publication failed")

        for name in cluster.publishers:
            shutil.copy(key_directory / "signing.key", cluster.directory / name)
        restart_nodes(cluster, [name for name in nodes if "-7" not in name])
        cluster.put_records("after", 1)
        time.sleep(OLD_VERSION_EXPIRY_SECONDS)
        repetition = run_tpir("owner", "publish", *key_options)
        new_result = run_tpir("get", "key-0", "--config", key_directory / "client.toml")
        require_condition(new_result.returncode == 0, f"the newest client.toml fails too: {new_result.stderr}")
        status = run_tpir("status", "--config", key_directory / "client.toml")
        result = cluster.look_up_record("key-0")
        return result.returncode != 0, (
            f"after a restart of every honest node and a second publication (exit {repetition.returncode}), the owner's "
            f"tpir status exits with {status.returncode}, and a lookup with the first client.toml with "
            f"{result.returncode} {result.stderr.strip()[:200]!r}"
        )


run_scenario(run_rotation)
