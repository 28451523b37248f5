// The public client: validates calls and forwards them to the network worker.

import type {
  ClientConfig,
  ClientOptions,
  GetOptions,
  LookupResult,
  Operation,
  SearchOptions,
  SearchResults,
} from "./types.js";
import { WorkerError, type WorkerPair } from "./worker-pair.js";

/** Frees the state of a client that was dropped without `close`. Its connections end at their idle timeout. */
const cleanupRegistry = new FinalizationRegistry<{ workers: WorkerPair; clientId: number }>(({ workers, clientId }) => {
  workers.floorStores.delete(clientId);
  workers.outdatedConfigListeners.delete(clientId);
  workers.network.callMethod("removeClient", clientId).catch(() => {});
});

/** A reader of one table. Create it with `createClient`. */
export class Client {
  readonly #workers: WorkerPair;
  readonly #clientId: number;
  #operationCount = 0;
  #closing: Promise<void> | undefined;

  private constructor(workers: WorkerPair, clientId: number) {
    this.#workers = workers;
    this.#clientId = clientId;
    cleanupRegistry.register(this, { workers, clientId });
  }

  /** @internal */
  static async open(workers: WorkerPair, config: ClientConfig, options: ClientOptions): Promise<Client> {
    const { timeoutMs, floorStore, onOutdatedConfig = warnOfOutdatedConfig } = options;
    if (timeoutMs !== undefined && !(Number.isFinite(timeoutMs) && timeoutMs > 0)) {
      throw new RangeError(`timeoutMs must be a positive number, got ${timeoutMs}`);
    }
    const client = new Client(workers, workers.allocateId());
    workers.outdatedConfigListeners.set(client.#clientId, onOutdatedConfig);
    if (floorStore) workers.floorStores.set(client.#clientId, floorStore);
    const floorLocation = floorStore ? "application" : floorStore === null ? "memory" : "platform";
    try {
      const settings = { config, timeoutMs, floorLocation } as const;
      await workers.retainProcess(workers.network.callMethod("addClient", client.#clientId, settings));
    } catch (cause) {
      if (cause instanceof WorkerError) throw cause;
      throw new TypeError(`invalid client configuration: ${(cause as Error).message}`, { cause });
    }
    return client;
  }

  /**
   * Connects and fetches the public state that `operation` needs, by default that of both. It does not fail if
   * operators do, and need not be awaited. Do not call it when a reader starts to type: operators would learn how long
   * the typing took.
   */
  prepare(operation?: Operation): Promise<void> {
    return this.#runOperation(undefined, () =>
      this.#workers.network.callMethod("prepareClient", this.#clientId, operation),
    );
  }

  /** Privately fetches the record with `key`. Rejects with a {@link RefusalError} if no result verifies. */
  async get(key: string, { minVersion = 0n, onProgress, acceptsLateResult }: GetOptions = {}): Promise<LookupResult> {
    validateString("key", key);
    if (typeof minVersion !== "bigint" || BigInt.asUintN(64, minVersion) !== minVersion) {
      throw new RangeError(`minVersion must be an unsigned 64-bit bigint, got ${minVersion}`);
    }
    return this.#runOperation(onProgress, (operationId) =>
      this.#workers.network.callMethod("getRecord", this.#clientId, key, minVersion, {
        operationId,
        acceptsLateResult,
      }),
    );
  }

  /** Privately searches the table. The number and timing of its lookups do not depend on `term`. */
  async search(
    term: string,
    { onProgress, acceptsLateResult, preparesGet }: SearchOptions = {},
  ): Promise<SearchResults> {
    validateString("term", term);
    return this.#runOperation(onProgress, (operationId) =>
      this.#workers.network.callMethod("searchTitles", this.#clientId, term, {
        operationId,
        acceptsLateResult,
        preparesGet,
      }),
    );
  }

  /** Waits for outstanding requests, since cancelling them would reveal when a result verified, and disconnects. */
  close(): Promise<void> {
    this.#closing ??= this.#workers.retainProcess(this.#workers.network.callMethod("closeClient", this.#clientId));
    return this.#closing;
  }

  /** `start` receives the id under which the network worker reports progress, if `onProgress` is given. */
  async #runOperation<T>(
    onProgress: SearchOptions["onProgress"],
    start: (operationId: number | undefined) => Promise<T>,
  ): Promise<T> {
    if (this.#closing) throw new Error("the client is closed");
    const workers = this.#workers;
    const operationId = workers.allocateId();
    if (onProgress) workers.progressListeners.set(operationId, onProgress);
    this.#operationCount++;
    try {
      return await workers.retainProcess(start(onProgress && operationId));
    } finally {
      workers.progressListeners.delete(operationId);
      // A process that exits closes its connections, so it must wait as `close` does.
      if (--this.#operationCount === 0 && !this.#closing) {
        workers.retainProcess(workers.network.callMethod("waitForCloseTime", this.#clientId)).catch(() => {});
      }
    }
  }
}

function warnOfOutdatedConfig(message: string): void {
  console.warn(`tpir: ${message}`);
}

function validateString(parameterName: string, value: unknown): void {
  if (typeof value !== "string") throw new TypeError(`${parameterName} must be a string, got ${typeof value}`);
}
