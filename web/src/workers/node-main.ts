// The main module of all workers in Node.js. `scripts/build-package.ts` bundles it into a string, which is also the
// `workerData` of the network worker.

import { availableParallelism } from "node:os";
import { setImmediate } from "node:timers/promises";
import { parentPort } from "node:worker_threads";
import { openFloorStore } from "../floor/directory-store.js";
import { Http2Transport } from "./http2-transport.js";
import { StallMonitor } from "./stall-monitor.js";
import { startWorker, type WorkerSetup } from "./start.js";
import { connectToStorageWorker, type StorageWorkerSetup, startStorageWorker } from "./storage-worker.js";

const stallMonitor = new StallMonitor();

async function blockThread(timeMs: number): Promise<void> {
  const durationMs = Math.max(0, timeMs - performance.now());
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, durationMs);
  stallMonitor.excludeTime(durationMs);
  // The event loop reads its message ports between any two of these.
  await setImmediate();
  await setImmediate();
}

parentPort?.once("message", (setup: WorkerSetup | StorageWorkerSetup) => {
  if (setup.role === "storage") return startStorageWorker(setup);
  startWorker(setup, {
    createTransport: (config) => new Http2Transport(config.relay_ca_certificate_pem),
    createFloorStore: (config) =>
      config.floor_file ? openFloorStore(config.floor_file, config.table_id, connectToStorageWorker()) : null,
    stallMonitor,
    blockThread: availableParallelism() === 1 ? blockThread : undefined,
  });
});
