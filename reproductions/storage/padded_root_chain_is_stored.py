"""F602: honest nodes store and serve a genuine root chain with 64 KB of unsigned padding that one operator has appended.

Promises: O17 and the runbook ("ROOT shows each operator's root document"); L1 (30 s suffice from about 200 kbit/s). A gap beside F462.

Cause: `verify_successor` skips every document whose serial is not newer, without checking its signature. `adopt_update` stores
the chain as it came, and ignores the owner's later copy. `get_claimed_serial` reads the last document, which is padding.

The owner rotates the signing key and publishes. For under a second, only operator 7's mirror gets the owner's packets. That
operator passes the document on to every node. With --control, it appends nothing. Needs root and nft.
"""

import http.client
import os
import re
import ssl
import subprocess
import time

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
MAGIC = b"tpir root document 2"
TABLE_ID_BYTES = 17
PADDING_BYTES = 64_000
OWNER_GROUP_ID = 5000
READER_GROUP_ID = 5001


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def post_message(cluster: Cluster, name: str, body: bytes) -> bytes:
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    connection = http.client.HTTPSConnection(cluster.read_setting(name, "listen"), context=context, timeout=10)
    connection.request("POST", "/v1/root", WIRE_FORMAT + body)
    return connection.getresponse().read()


def append_padding(update: bytes) -> bytes:
    """`update` is an encoded `RootUpdate` with one document. Appends a long, unsigned copy with serial 1."""
    require_condition(update[0] == 1 and update[3:].startswith(MAGIC), "the update has an unexpected encoding")
    document_end = 3 + (update[1] & 127 | update[2] << 7)
    serial_offset = 3 + len(MAGIC) + TABLE_ID_BYTES
    padding = update[3:serial_offset] + b"\x01" + update[serial_offset + 1 : document_end] + os.urandom(PADDING_BYTES)
    return b"\x02" + update[1:document_end] + encode_varint(len(padding)) + padding + update[document_end:]


def run_nft(command: str) -> str:
    return subprocess.run(["nft", command], check=True, capture_output=True, text=True).stdout


def measure_lookup_download(cluster: Cluster) -> int:
    run_nft("flush chain inet faults output")
    run_nft(f"add rule inet faults output meta skgid {READER_GROUP_ID} ct mark set 1")
    run_nft("add rule inet faults output ct mark 1 ct direction reply counter")
    command = [TPIR, "get", "key-0", "--config", str(cluster.client_config)]
    subprocess.run(command, check=True, capture_output=True, group=READER_GROUP_ID)
    return int(re.findall(r"bytes (\d+)", run_nft("list chain inet faults output"))[0])


def run_publication(is_control: bool) -> tuple[bool, str]:
    enter_network_namespace()
    run_nft("table inet faults { chain output { type filter hook output priority 0; }; }")
    with Cluster() as cluster:
        cluster.start_nodes()
        cluster.wait_until_ready()
        nodes = cluster.scan_servers + cluster.publishers + cluster.mirrors
        key_options = ["--keys", str(cluster.directory / "keys/owner")]
        require_condition(run_tpir("owner", "rotate-signing-key", *key_options).returncode == 0, "the rotation failed")
        cluster.stop_nodes("scan-7-r0-s0", "mirror-7")
        # The faulty operator's mirror gives the document to no other node.
        faulty_port = cluster.read_setting("mirror-7", "listen").split(":")[1]
        run_nft(f"add rule inet faults output meta skgid {os.getgid()} tcp dport {faulty_port} drop")
        run_nft(f"add rule inet faults output meta skgid {OWNER_GROUP_ID} tcp dport != {faulty_port} drop")
        cluster.start_nodes("mirror-7")
        time.sleep(3)
        publication = subprocess.Popen(
            [TPIR, "owner", "publish", "--force", *key_options], stdout=subprocess.DEVNULL, group=OWNER_GROUP_ID
        )
        os.setegid(READER_GROUP_ID)
        # A reply has the format, the serial, a hash and the tag of its optional update.
        update = require_condition(
            wait_until(lambda: post_message(cluster, "mirror-7", b"\x01\x00")[35:], 5, 0.005), "no document arrived"
        )
        os.setegid(os.getgid())
        offer = b"\x02\x01" + (update if is_control else append_padding(update))
        for name in (name for name in nodes if "-7" not in name):
            post_message(cluster, name, offer)
        run_nft("flush chain inet faults output")
        require_condition(publication.wait(30) == 0, "the publication failed")

        cluster.stop_nodes(*filter(cluster.is_running, nodes))
        cluster.start_nodes()
        cluster.wait_until_ready()
        repetition = run_tpir("owner", "publish", *key_options)
        download_bytes = measure_lookup_download(cluster)
        status = run_tpir("status", "--json", "--config", cluster.client_config)
        shown_serials = set(re.findall(r'"root_serial":\s*(\d+)', status.stdout))
        held_serials = {cluster.read_metric(name, "tpir_root_serial") for name in nodes}
        return download_bytes > 5 * PADDING_BYTES or shown_serials != {"2"}, (
            f"after a restart of every node and a second publication (exit {repetition.returncode}), a lookup downloads "
            f"{download_bytes} bytes; tpir status shows the root serials {shown_serials}, and the nodes hold {held_serials}"
        )


run_scenario(run_publication)
