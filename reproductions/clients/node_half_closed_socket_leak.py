"""One operator exhausts the file descriptors of a Node.js reader, which then refuses every lookup (B5, C13, C22).

The operator answers correctly, sends GOAWAY after each reply, and does not close its side of the TCP connection.

Cause: Http2Transport (web/src/workers/http2-transport.ts) forgets a session once it is `closed`. A gracefully closed
Node.js session only half-closes its socket and waits for the peer without a timeout, and neither the idle timeout,
MAX_SESSIONS_PER_OPERATOR nor `client.close()` reaches it. The transport's own `session.close()` after any failed
request has the same effect.

The reader runs with a limit of 1,024 descriptors. In the control the operator also closes its side.
"""

import json
import resource
import subprocess

from client_test_support import IS_CONTROL, build_node_command, run_main, start_cluster, start_frame_proxy

DESCRIPTOR_LIMIT = 1024

HANDLER_SOURCE = """
function handleFrame(connection, { bytes, type, flags, streamId }) {
  connection.keepsOpen = %s;
  connection.client.write(bytes);
  const isEndOfReply = type === 0 && flags & 1;
  // GOAWAY with NO_ERROR and the highest last stream id, which lets the open streams finish.
  if (isEndOfReply) connection.client.write(createFrame(7, 0, 0, Buffer.from("7fffffff00000000", "hex")));
}
""" % json.dumps(not IS_CONTROL)

READER_SOURCE = """
const { readdirSync } = await import("node:fs");
function countDescriptors() {
  try { return readdirSync("/proc/self/fd").length; } catch (error) { return error.code; }
}
const client = await createClient(await loadConfig(parameters[0]));
const counts = {}, endMs = performance.now() + 100_000;
let refusalCount = 0, lastRefusal;
for (let index = 0; index < 2500 && refusalCount < 20 && performance.now() < endMs; index++) {
  const outcome = await client.get("key-1", { acceptsLateResult: true }).then(
    (result) => result.status,
    (error) => (refusalCount++, (lastRefusal = error.message), error.code),
  );
  counts[outcome] = (counts[outcome] ?? 0) + 1;
}
await client.close();
await new Promise((resolve) => setTimeout(resolve, 2000));
console.log(JSON.stringify({ counts, refusalCount, lastRefusal, descriptorsAfterClose: countDescriptors() }));
"""


def limit_descriptors():
    resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))


def check_behavior():
    with start_cluster("--synthetic", "2000x256", advertises_endpoints=False) as cluster:
        with start_frame_proxy(cluster, 1, HANDLER_SOURCE) as replacements:
            command = build_node_command(READER_SOURCE, cluster.write_client_config("reader", replacements))
            result = subprocess.run(
                command, stdout=subprocess.PIPE, preexec_fn=limit_descriptors, check=True, timeout=170
            )
    report = json.loads(result.stdout)
    descriptor_count = report["descriptorsAfterClose"]
    return descriptor_count == "EMFILE" or descriptor_count > 200, str(report)


run_main(check_behavior)
