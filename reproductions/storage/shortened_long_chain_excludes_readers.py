"""F823: nodes adopt a root chain of over 32 KiB whose oldest documents an operator has dropped, although all of it fits.

Promises B5, O12 and O13. The owner has rotated the root key 90 times, and the nodes have that deployment file. The owner rotates the
signing key and distributes the public files. Before `owner publish`, an operator offers every node the new chain without its five
oldest documents. A reader with the first client.toml is then refused for good. With --control, the offer has the whole chain.
"""

import http.client
import shutil
import ssl
import time
import tomllib

from storage_cluster import Cluster, require_condition, run_scenario, run_tpir

WIRE_FORMAT = b"\x02"
ROTATION_COUNT, DROPPED_COUNT = 90, 5
OLD_VERSION_EXPIRY_SECONDS = 35


def post_message(cluster: Cluster, name: str, body: bytes) -> bytes:
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    connection = http.client.HTTPSConnection(cluster.read_setting(name, "listen"), context=context, timeout=10)
    connection.request("POST", "/v1/root", WIRE_FORMAT + body)
    return connection.getresponse().read()


def drop_documents(chain: bytes, dropped_count: int) -> bytes:
    """`chain` has under 128 documents, each with a length of two bytes."""
    offset = 1
    for _ in range(dropped_count):
        offset += 2 + (chain[offset] & 127 | chain[offset + 1] << 7)
    return bytes([chain[0] - dropped_count]) + chain[offset:]


def run_rotation(is_control: bool) -> tuple[bool, str]:
    with Cluster() as cluster:
        nodes = cluster.scan_servers + cluster.publishers + cluster.mirrors
        key_directory = cluster.directory / "keys/owner"

        def run_owner_command(*arguments: object) -> None:
            result = run_tpir("owner", *arguments, "--keys", key_directory)
            require_condition(result.returncode == 0, f"owner {arguments} failed: {result.stderr}")

        def read_chain() -> bytes:
            return bytes.fromhex(tomllib.loads((key_directory / "deployment.toml").read_text())["root_chain"])

        for _ in range(ROTATION_COUNT):
            run_owner_command("rotate-root-key", "--new-root-key", key_directory / "next.key")
            (key_directory / "next.key").replace(key_directory / "root.key")
        for name in nodes:
            shutil.copy(key_directory / "deployment.toml", cluster.directory / name)
        cluster.start_nodes()
        cluster.wait_until_ready()
        cluster.put_records("before", 1)
        operators = post_message(cluster, "mirror-7", b"\x00\x00").partition(read_chain())[2]
        require_condition(operators, "the reply of /v1/root lacks the chain")

        run_owner_command("rotate-signing-key")
        offer = b"\x00\x01" + drop_documents(read_chain(), 0 if is_control else DROPPED_COUNT) + operators
        for name in nodes:
            post_message(cluster, name, offer)
        run_owner_command("publish")
        for name in cluster.publishers:
            cluster.stop_nodes(name)
            shutil.copy(key_directory / "signing.key", cluster.directory / name)
            cluster.start_nodes(name)
            cluster.wait_until_ready(name)
        cluster.put_records("after", 1)
        time.sleep(OLD_VERSION_EXPIRY_SECONDS)
        run_owner_command("publish")
        new_result = run_tpir("get", "key-0", "--config", key_directory / "client.toml")
        require_condition(new_result.returncode == 0, f"the newest client.toml fails too: {new_result.stderr}")
        result = cluster.look_up_record("key-0")
        return result.returncode != 0, (
            f"the owner's chain has {len(read_chain())} bytes; a lookup with the first client.toml exits with "
            f"{result.returncode} {result.stderr.strip()[:200]!r}"
        )


run_scenario(run_rotation)
