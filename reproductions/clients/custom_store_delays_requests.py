"""F841: with a custom `floorStore`, one operator can time the work that an application does after its next call (B1, C4).

The application starts its next lookup, and only then works on the previous record, for WORK_MS if it was found. Operator 1 measures
the time from its answer to the next request. The script reports how well one such observation separates a present key from an absent
one, as the area under the ROC curve (0.5 is no information). A saturated host hides the difference.

Cause: since the fix of F811, `StoredState.refreshState` (web/src/workers/stored-state.ts) precedes each operation. For a custom store
it calls the application's thread, even if the store has no `readRootRecords`.

With --thread-pool, the store is the default one, and the work is four jobs of libuv's thread pool, which the store now needs first.
The control has the same work, and the default store, or with --thread-pool no store.
"""

import asyncio
import json
import random
import signal
import statistics
import sys
import time

from client_test_support import IS_CONTROL, TcpProxy, run_main, run_node, start_cluster

SAMPLE_COUNT, WORK_MS, MAX_AUC = 100, 100, 0.8
MIN_REQUEST_BYTES, MIN_GAP_MS = 60, 10

NODE_SOURCE = """
const { pbkdf2, pbkdf2Sync } = await import("node:crypto");
const [configPath, keysJson, workMs, storeKind, workKind] = parameters;
let floor = 0n;
const customStore = { raiseVersion: async (version) => (floor = version > floor ? version : floor) };
const options = { custom: { floorStore: customStore }, none: { floorStore: null }, default: {} }[storeKind];
const client = await createClient(await loadConfig(configPath), options);
function processRecord() {
  if (workKind === "pool") for (let index = 0; index < 4; index++) pbkdf2("", "", 200_000, 32, "sha256", () => {});
  else for (const endMs = performance.now() + Number(workMs); performance.now() < endMs; );
}
const startTimes = [];
for (const key of JSON.parse(keysJson)) {
  const result = await client.get(key).catch(() => undefined);
  startTimes.push(result ? Date.now() : 0);
  const nextResult = client.get("key-0").catch(() => {});
  if (result?.status === "found") processRecord();
  await nextResult;
  await new Promise((resolve) => setTimeout(resolve, workKind === "pool" ? 200 : 30));
}
await client.close();
console.log(JSON.stringify(startTimes));
"""


class ObservingProxy(TcpProxy):
    """Records (time in ms, ms since the latest reply) for each request to operator 1 that follows a pause."""

    def __init__(self, cluster):
        self.observations, self._replied_at_ms = [], None
        super().__init__(cluster)

    async def _copy(self, connection, reader: asyncio.StreamReader, writer, client_writer):
        while data := await reader.read(1 << 16):
            now_ms, is_observed = 1000 * time.time(), connection.operator_id == 1
            gap_ms = now_ms - (self._replied_at_ms or now_ms)
            if is_observed and client_writer is None:
                self._replied_at_ms = now_ms
            elif is_observed and len(data) >= MIN_REQUEST_BYTES and gap_ms > MIN_GAP_MS:
                self.observations.append((now_ms, gap_ms))
            writer.write(data)
        writer.close()


def check_behavior() -> tuple[bool, str]:
    uses_pool = "--thread-pool" in sys.argv
    store_kind = (("custom", "default"), ("default", "none"))[uses_pool][IS_CONTROL]
    with start_cluster("--synthetic", "100x100", advertises_endpoints=False) as cluster:
        for operator_id in (6, 7):
            cluster.send_signal(f"scan-{operator_id}-r0-s0", signal.SIGKILL)
        proxy = ObservingProxy(cluster)
        config_path = cluster.write_client_config("reader", proxy.replacements)
        labels = [random.randrange(2) for _ in range(SAMPLE_COUNT)]
        keys = json.dumps([("absent", "key-1")[label] for label in labels])
        start_times = run_node(NODE_SOURCE, config_path, keys, WORK_MS, store_kind, "pool" if uses_pool else "thread")
    gaps: list[list[float]] = [[], []]
    for label, start_ms in zip(labels, start_times, strict=True):
        gaps[label] += [gap_ms for time_ms, gap_ms in proxy.observations if 0 < start_ms <= time_ms][:1]
    if min(map(len, gaps)) < SAMPLE_COUNT // 4:
        raise RuntimeError(f"too few observations: {list(map(len, gaps))}")
    auc = statistics.mean(present > absent for absent in gaps[0] for present in gaps[1])
    medians = " and ".join(f"{statistics.median(values):.1f} ms (n={len(values)})" for values in gaps)
    return auc > MAX_AUC, f"store {store_kind}: median gaps after an absent and a present key {medians}, AUC {auc:.2f}"


run_main(check_behavior)
