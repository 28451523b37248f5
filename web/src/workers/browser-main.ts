// The main module of both workers in a browser. `scripts/build-package.ts` bundles it into a string.

import { IndexedDbFloorStore } from "../floor/indexeddb-store.js";
import { FetchTransport } from "./fetch-transport.js";
import { startWorker, type WorkerSetup } from "./start.js";

self.onmessage = (event: MessageEvent<WorkerSetup>) =>
  startWorker(event.data, {
    createTransport: () => new FetchTransport(),
    createFloorStore: (config) => new IndexedDbFloorStore(config.table_id),
  });
