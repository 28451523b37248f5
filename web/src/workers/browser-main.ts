// The main module of both workers in a browser. `scripts/build-package.ts` bundles it into a string.

import { IndexedDbFloorStore } from "../floor/indexeddb-store.js";
import { ReservationChannel } from "../floor/reservation-channel.js";
import { FetchTransport } from "./fetch-transport.js";
import { startWorker, type WorkerSetup } from "./start.js";

let reservationChannel: ReservationChannel | undefined;

self.onmessage = (event: MessageEvent<WorkerSetup>) =>
  startWorker(event.data, {
    createTransport: () => new FetchTransport(self.origin.startsWith("https:") ? self.origin : undefined),
    createFloorStore: (config) => {
      reservationChannel ??= new ReservationChannel();
      return new IndexedDbFloorStore(config.table_id, reservationChannel);
    },
  });
