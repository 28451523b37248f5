"""B5, C13, R10: one faulty operator's reply makes honest mirrors allocate over 6 GB each before any signature check.

Operator 2's mirror is replaced by a server with its certificate, which claims a newer head. To the mirrors of three
operators it answers /v1/replication/versions with 128 MiB, the allowed size, that encode 67 million empty versions.
Each mirror may use MEMORY_LIMIT_BYTES (RLIMIT_DATA stands for the host's size), for a table of 0.5 MB. They abort, and
lookups are refused once their scan servers' leases have expired.

Cause: `FetchedVersions::append` decodes the whole `Vec<EncodedVersion>` before it verifies the first manifest. An empty
version takes 2 bytes on the wire and 56 in memory, and the count has no limit.

With --control the reply has the same size and holds one invalid version. With --no-limit the script prints peak sizes.
Needs node.
"""

import re
import subprocess
import sys
import time
from pathlib import Path

from cluster_support import IS_CONTROL, SetupError, encode_varint, run_scenario, wait_until

MIRRORS = ("mirror-1", "mirror-3", "mirror-4")
MEMORY_LIMIT_BYTES = 3 << 30
LIMIT_PREFIX = [] if "--no-limit" in sys.argv else ["prlimit", f"--data={MEMORY_LIMIT_BYTES}", "--core=0"]
PAYLOAD_BYTES = (128 << 20) - 16
FAULTY_MIRROR = """
const fs = require("fs"), [directory, port, prefixHex, payloadBytes] = process.argv.slice(1);
const versions = Buffer.concat([Buffer.from(prefixHex, "hex"), Buffer.alloc(Number(payloadBytes))]);
const head = Buffer.concat([Buffer.from([2, 1, 100]), Buffer.alloc(32 + 5)]);
const options = { key: fs.readFileSync(directory + "/node.key"), cert: fs.readFileSync(directory + "/node.crt"),
                  requestCert: true, rejectUnauthorized: false, maxSessionMemory: 1000 };
require("http2").createSecureServer(options).on("stream", (stream, headers) => {
  const isTarget = /operator [134]/.test(stream.session.socket.getPeerCertificate().issuer?.CN);
  const body = isTarget && { "/v1/replication/head": head, "/v1/replication/versions": versions }[headers[":path"]];
  stream.on("error", () => {}).resume().respond({ ":status": body ? 200 : 503 });
  stream.end(body || "");
}).listen(Number(port), "127.0.0.1");
"""


def run(cluster):
    cluster.create_local("--synthetic", "2000x256")
    for name in MIRRORS:
        cluster.start_node(name, LIMIT_PREFIX)
    cluster.start_nodes([name for name in cluster.list_nodes() if name not in MIRRORS])
    if not wait_until(lambda: all(map(cluster.is_ready, cluster.list_nodes())), 30):
        raise SetupError("some node is not ready")
    cluster.stop_node("mirror-2")
    prefix = b"\x01\x00" + encode_varint(PAYLOAD_BYTES) if IS_CONTROL else encode_varint(PAYLOAD_BYTES // 2)
    faulty_mirror = cluster.processes["faulty"] = subprocess.Popen(
        [
            "node",
            "-e",
            FAULTY_MIRROR,
            cluster.directory / "mirror-2",
            str(cluster.get_address("mirror-2")[1]),
            (b"\x02\x00" + prefix).hex(),
            str(PAYLOAD_BYTES),
        ]
    )

    def list_exited():
        return [name for name in MIRRORS if cluster.processes[name].poll() is not None]

    wait_until(lambda: len(list_exited()) == len(MIRRORS), 25)
    if faulty_mirror.poll() is not None:
        raise SetupError("the faulty mirror has exited")
    faulty_mirror.kill()
    if not list_exited():
        statuses = [Path(f"/proc/{cluster.processes[name].pid}/status").read_text() for name in MIRRORS]
        peak_mib = [int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10 for status in statuses]
        return max(
            peak_mib
        ) << 20 > MEMORY_LIMIT_BYTES, f"no mirror has exited; their peak resident sizes are {peak_mib} MiB"
    print(re.findall(r"memory allocation .*", (cluster.directory / list_exited()[0] / "node.log").read_text()))
    time.sleep(32)
    return True, f"{list_exited()} aborted; lookup: {cluster.look_up() or 'succeeded'}"


run_scenario(run)
