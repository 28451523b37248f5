// A third worker in Node.js, which performs the reads of the default store that precede an operation's requests.
//
// Asynchronous file calls queue in libuv's thread pool, behind the application's work on a previous result. Synchronous
// calls in the network worker would suspend its timeouts while a disk hangs.

import { type Transferable, Worker, workerData } from "node:worker_threads";
import { type AsynchronousReads, SYNCHRONOUS_READS } from "../floor/directory-store.js";
import { RpcChannel } from "../rpc.js";

export interface StorageWorkerSetup {
  role: "storage";
  port: MessagePort;
}

let reads: AsynchronousReads | undefined;

export function startStorageWorker({ port }: StorageWorkerSetup): void {
  new RpcChannel(port, SYNCHRONOUS_READS);
}

/** The first call spawns the worker. Its `error` event has no listener, so its failure is the calling worker's. */
export function connectToStorageWorker(): AsynchronousReads {
  if (reads) return reads;
  const { port1, port2 } = new MessageChannel();
  const setup: StorageWorkerSetup = { role: "storage", port: port2 };
  new Worker(workerData, { eval: true }).postMessage(setup, [port2 as unknown as Transferable]);
  const channel = new RpcChannel<typeof SYNCHRONOUS_READS>(port1);
  reads = {
    readVersion: (directories, tableId) => channel.callMethod("readVersion", directories, tableId),
    readRootRecords: (directories) => channel.callMethod("readRootRecords", directories),
  };
  return reads;
}
