// The main module of all workers in Node.js. `scripts/build-package.ts` bundles it into a string, which is also the
// `workerData` of the network worker.

import { parentPort } from "node:worker_threads";
import { openFloorStore } from "../floor/directory-store.js";
import { Http2Transport } from "./http2-transport.js";
import { StallMonitor } from "./stall-monitor.js";
import { startWorker, type WorkerSetup } from "./start.js";
import { connectToStorageWorker, type StorageWorkerSetup, startStorageWorker } from "./storage-worker.js";

parentPort?.once("message", (setup: WorkerSetup | StorageWorkerSetup) => {
  if (setup.role === "storage") return startStorageWorker(setup);
  startWorker(setup, {
    createTransport: (config) => new Http2Transport(config.relay_ca_certificate_pem),
    createFloorStore: (config) =>
      config.floor_file ? openFloorStore(config.floor_file, config.table_id, connectToStorageWorker()) : null,
    stallMonitor: new StallMonitor(),
  });
});
