// The main module of both workers in Node.js.

import { parentPort } from "node:worker_threads";
import { DirectoryFloorStore } from "../floor/directory-store.js";
import { Http2Transport } from "./http2-transport.js";
import { startWorker, type WorkerSetup } from "./start.js";

parentPort?.once("message", (setup: WorkerSetup) =>
  startWorker(setup, {
    createTransport: () => new Http2Transport(),
    createFloorStore: (config) =>
      config.floor_file ? new DirectoryFloorStore(`${config.floor_file}.d`, config.table_id) : null,
  }),
);
