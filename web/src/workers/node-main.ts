// The main module of both workers in Node.js.

import { parentPort } from "node:worker_threads";
import { openFloorStore } from "../floor/directory-store.js";
import { Http2Transport } from "./http2-transport.js";
import { StallMonitor } from "./stall-monitor.js";
import { startWorker, type WorkerSetup } from "./start.js";

parentPort?.once("message", (setup: WorkerSetup) =>
  startWorker(setup, {
    createTransport: () => new Http2Transport(),
    createFloorStore: (config) => (config.floor_file ? openFloorStore(config.floor_file, config.table_id) : null),
    stallMonitor: new StallMonitor(),
  }),
);
