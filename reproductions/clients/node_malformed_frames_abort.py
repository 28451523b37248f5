"""One operator aborts the whole process of a Node.js reader with 29 bytes (B5, C13, C22, L11).

In place of a reply, operator 1 sends an ALTSVC frame that has both a stream and an origin, and then a PRIORITY frame
of the wrong length. The other six operators are honest.

Cause: Http2Transport (web/src/workers/http2-transport.ts) hands an untrusted operator's bytes to node:http2 inside
the application's process. Node.js ends the session from the callback for the first frame, and the bundled nghttp2
(1.61.0 in Node.js 20.20.2) then fails `assert(iframe->state == NGHTTP2_IB_IGN_ALL)` on the second. A worker thread
does not contain an abort. The package declares support for Node.js 20.

In the control the operator sends only the second frame.
"""

import resource
import subprocess

from client_test_support import IS_CONTROL, build_node_command, run_main, start_cluster, start_frame_proxy

HANDLER_SOURCE = """
const invalidAltsvcFrame = createFrame(0x0a, 0, 1, Buffer.from([0, 1, 97, 98]));
const oversizedPriorityFrame = createFrame(0x02, 0, 1, Buffer.alloc(7));
function handleFrame({ client }, { bytes, type }) {
  client.write(type === 1 ? Buffer.concat([%s]) : bytes);
}
""" % ("oversizedPriorityFrame" if IS_CONTROL else "invalidAltsvcFrame, oversizedPriorityFrame")

# After 16 lookups a client has contacted all seven operators.
READER_SOURCE = """
const client = await createClient(await loadConfig(parameters[0]));
for (let index = 0; index < 40; index++) console.log((await client.get("key-1", { acceptsLateResult: true })).status);
process.exit();
"""


def check_behavior():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with start_cluster("--synthetic", "2000x256", advertises_endpoints=False) as cluster:
        with start_frame_proxy(cluster, 1, HANDLER_SOURCE) as replacements:
            command = build_node_command(READER_SOURCE, cluster.write_client_config("reader", replacements))
            result = subprocess.run(command, capture_output=True, text=True, timeout=90)
    summary = f"exit status {result.returncode} after {result.stdout.count('found')} of 40 lookups {result.stderr.strip()[-200:]!r}"
    if result.returncode > 0:
        raise RuntimeError(summary)
    return result.returncode < 0, summary


run_main(check_behavior)
