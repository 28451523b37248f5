// The application thread's handle of the two workers, which all clients of a page or process share.
//
// The network worker makes every request, and does no work that depends on a key. The decoder worker does that work.
// Neither it nor the application can therefore delay a request, a reply to a ping, or the closing of a connection.

import { RpcChannel } from "./rpc.js";
import type { FloorStore, Progress } from "./types.js";
import type { ApplicationService, NetworkService } from "./workers/network-service.js";
import type { WorkerSetup } from "./workers/start.js";

export interface WorkerHandle {
  postMessage(setup: WorkerSetup, transfer: MessagePort[]): void;
  terminate(): unknown;
}

/** Starts a worker that calls `startWorker` with its first message. `handleFailure` receives its fatal errors. */
export type SpawnWorker = (handleFailure: (cause: unknown) => void) => WorkerHandle;

export class WorkerPair {
  readonly network: RpcChannel<NetworkService>;
  /** The stores that the application supplied, by client id. */
  readonly floorStores = new Map<number, FloorStore>();
  /** By client id. */
  readonly outdatedConfigListeners = new Map<number, (message: string) => void>();
  /** By operation id. */
  readonly progressListeners = new Map<number, (progress: Progress) => void>();
  hasFailed = false;
  /** Only Node.js has `ref` and `unref`. */
  readonly #port: MessagePort & { ref?(): void; unref?(): void };
  #lastId = 0;
  #activeTaskCount = 0;

  constructor(module: WebAssembly.Module, spawnWorker: SpawnWorker) {
    const [application, decoder] = [new MessageChannel(), new MessageChannel()];
    const getStore = (clientId: number): FloorStore => {
      const store = this.floorStores.get(clientId);
      if (!store) throw new Error(`client ${clientId} has no floorStore`);
      return store;
    };
    const service: ApplicationService = {
      raiseFloor: async (clientId, version) => getStore(clientId).raiseVersion(version),
      addRootRecord: async (clientId, record) => getStore(clientId).addRootRecord?.(record),
      readRootRecords: async (clientId) => getStore(clientId).readRootRecords?.() ?? [],
      reportProgress: (operationId, progress) => this.progressListeners.get(operationId)?.(progress),
      reportOutdatedConfig: (clientId, message) => this.outdatedConfigListeners.get(clientId)?.(message),
    };
    this.network = new RpcChannel(application.port1, service);
    this.#port = application.port1;
    this.#port.unref?.();

    const handleFailure = (cause: unknown): void => {
      this.hasFailed = true;
      this.network.failCalls(
        new WorkerError("a tpir worker failed; a page's policy must allow `worker-src blob:`", { cause }),
      );
      for (const worker of workers) worker.terminate();
    };
    const workers = [spawnWorker(handleFailure), spawnWorker(handleFailure)] as const;
    const [applicationPort, decoderPort, networkPort] = [application.port2, decoder.port1, decoder.port2];
    workers[0].postMessage({ role: "network", module, applicationPort, decoderPort }, [applicationPort, decoderPort]);
    workers[1].postMessage({ role: "decoder", module, networkPort }, [networkPort]);
  }

  allocateId(): number {
    return ++this.#lastId;
  }

  /** Keeps a Node.js process running until `task` settles. */
  async retainProcess<T>(task: Promise<T>): Promise<T> {
    if (this.#activeTaskCount++ === 0) this.#port.ref?.();
    try {
      return await task;
    } finally {
      if (--this.#activeTaskCount === 0) this.#port.unref?.();
    }
  }
}

export class WorkerError extends Error {}

/** Returns a function that yields one shared pair, and replaces the pair after a failure. */
export function createWorkerPairCache(
  spawnWorker: SpawnWorker,
): (compileModule: () => Promise<WebAssembly.Module>) => Promise<WorkerPair> {
  let compilation: Promise<WebAssembly.Module> | undefined;
  let pair: WorkerPair | undefined;
  return async (compileModule) => {
    compilation ??= compileModule().catch((error: unknown) => {
      compilation = undefined;
      throw error;
    });
    const module = await compilation;
    if (!pair || pair.hasFailed) pair = new WorkerPair(module, spawnWorker);
    return pair;
  };
}
