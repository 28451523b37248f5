// The application thread's handle of the two workers, which all clients of a page or process share.
//
// The network worker makes every request, and does no work that depends on a key. The decoder worker does that work.
// Neither it nor the application can therefore delay a request, a reply to a ping, or the closing of a connection.

import { ResultReceiver } from "./result-channel.js";
import { RpcChannel } from "./rpc.js";
import type { FloorStore, Progress } from "./types.js";
import type { ApplicationService, NetworkService } from "./workers/network-service.js";
import type { WorkerSetup } from "./workers/start.js";
import type { SessionState } from "./workers/stored-state.js";

export interface WorkerHandle {
  postMessage(setup: WorkerSetup, transfer: MessagePort[]): void;
  terminate(): unknown;
}

/** Starts a worker that calls `startWorker` with its first message. `handleFailure` receives its fatal errors. */
export type SpawnWorker = (handleFailure: (cause: unknown) => void) => WorkerHandle;

/** Only Node.js has `ref` and `unref`. */
type ReferencedPort = MessagePort & { ref?(): void; unref?(): void };

/** What the application's thread keeps of one client. It outlasts a pair that fails. */
export interface ClientState extends SessionState {
  /** The store that the application supplied. */
  floorStore: FloorStore | null | undefined;
  onOutdatedConfig(message: string): void;
}

export class WorkerPair {
  readonly network: RpcChannel<NetworkService>;
  readonly results: ResultReceiver;
  /** By client id. */
  readonly clients = new Map<number, ClientState>();
  /** By operation id. */
  readonly progressListeners = new Map<number, (progress: Progress) => void>();
  hasFailed = false;
  readonly #port: ReferencedPort;
  #lastId = 0;
  #activeTaskCount = 0;

  constructor(module: WebAssembly.Module, spawnWorker: SpawnWorker) {
    const [application, decoder, results] = [new MessageChannel(), new MessageChannel(), new MessageChannel()];
    const getStore = (clientId: number): FloorStore => {
      const store = this.clients.get(clientId)?.floorStore;
      if (!store) throw new Error(`client ${clientId} has no floorStore`);
      return store;
    };
    const service: ApplicationService = {
      raiseFloor: async (clientId, version) => getStore(clientId).raiseVersion(version),
      addRootRecord: async (clientId, record) => getStore(clientId).addRootRecord?.(record),
      readRootRecords: async (clientId) => getStore(clientId).readRootRecords?.() ?? [],
      exchangeReservations: async (clientId, name, bytes) =>
        getStore(clientId).exchangeReservations?.(name, bytes) ?? [],
      reportProgress: (operationId, progress) => this.progressListeners.get(operationId)?.(progress),
      reportOutdatedConfig: (clientId, message) => this.clients.get(clientId)?.onOutdatedConfig(message),
      reportState: (clientId, { floor, rootRecords }) => {
        const state = this.clients.get(clientId);
        if (state && floor > state.floor) state.floor = floor;
        state?.rootRecords.push(
          ...rootRecords.filter(({ name }) => !state.rootRecords.some((old) => old.name === name)),
        );
      },
    };
    this.network = new RpcChannel(application.port1, service);
    this.#port = application.port1;
    this.#port.unref?.();
    this.results = new ResultReceiver(results.port1);
    (results.port1 as ReferencedPort).unref?.();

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
    const resultPort = results.port2;
    workers[1].postMessage({ role: "decoder", module, networkPort, resultPort }, [networkPort, resultPort]);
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
