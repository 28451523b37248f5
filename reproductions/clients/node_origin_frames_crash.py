"""One operator permanently breaks every client of a Node.js process with HTTP/2 ORIGIN frames (B5, C13, C22).

Cause: Node.js adds each entry of an ORIGIN frame (RFC 8336) to a Set of the session, without a limit, and
Http2Transport (web/src/workers/http2-transport.ts) neither listens for `origin` nor bounds the bytes that a connection
receives outside replies. The network worker's heap grows until the worker ends with an error. WorkerPair
(web/src/worker-pair.ts) then fails all pending and future calls of all clients with a WorkerError, not a refusal.

In the control the operator sends the same bytes with an unassigned frame type, which Node.js discards.
"""

from client_test_support import IS_CONTROL, run_main, run_node, start_cluster, start_frame_proxy

HANDLER_SOURCE = """
const FRAME_TYPE = %d, MAX_FRAME_COUNT = 200_000, ORIGIN_BYTES = %d, ORIGINS_PER_FRAME = Math.floor(16384 / (2 + ORIGIN_BYTES));
let frameCount = 0, originCount = 0;
function sendOrigins(client) {
  while (!client.destroyed && frameCount++ < MAX_FRAME_COUNT && originCount < 20e6) {
    const payload = Buffer.alloc(ORIGINS_PER_FRAME * (2 + ORIGIN_BYTES), "a");
    for (let offset = 0; offset < payload.length; offset += 2 + ORIGIN_BYTES) {
      payload.writeUInt16BE(ORIGIN_BYTES, offset);
      payload.latin1Write((originCount++).toString(36), offset + 2);
    }
    if (!client.write(createFrame(FRAME_TYPE, 0, 0, payload))) return client.once("drain", () => setImmediate(sendOrigins, client));
  }
}
function handleFrame(connection, { bytes, type, flags }) {
  connection.client.write(bytes);
  if (type !== 0 || !(flags & 1) || connection.isSending) return;
  connection.isSending = true;
  sendOrigins(connection.client);
}
""" % (0x7F if IS_CONTROL else 0x0C, 8)

READER_SOURCE = """
const client = await createClient(await loadConfig(parameters[0]));
const counts = {}, startMs = performance.now();
let errorCount = 0, lastError, maxResidentMib = 0;
while (performance.now() < startMs + 60_000 && errorCount < 5) {
  const outcome = await client.get("key-1", { acceptsLateResult: true }).then(
    (result) => result.status,
    (error) => error.code ?? (errorCount++, (lastError = `${error.message} (${error.cause})`), "error"),
  );
  counts[outcome] = (counts[outcome] ?? 0) + 1;
  maxResidentMib = Math.max(maxResidentMib, Math.round(process.memoryUsage.rss() / 2 ** 20));
  await new Promise((resolve) => setTimeout(resolve, 200));
}
console.log(JSON.stringify({ counts, lastError, maxResidentMib, seconds: Math.round((performance.now() - startMs) / 1000) }));
process.exit();
"""


def check_behavior():
    with start_cluster("--synthetic", "2000x256", advertises_endpoints=False) as cluster:
        with start_frame_proxy(cluster, 1, HANDLER_SOURCE) as replacements:
            report = run_node(READER_SOURCE, cluster.write_client_config("reader", replacements))
    return "error" in report["counts"] or report["maxResidentMib"] > 800, str(report)


run_main(check_behavior)
