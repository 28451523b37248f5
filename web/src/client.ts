// The public client: validates calls and forwards them to the network worker.

import { rejectUnknownFields } from "./config-fields.js";
import type {
  ClientConfig,
  ClientOptions,
  GetOptions,
  LookupResult,
  Operation,
  OperationOptions,
  SearchOptions,
  SearchResults,
} from "./types.js";
import { type ClientState, WorkerError, type WorkerPair } from "./worker-pair.js";
import type { OperationEnd, OperationSettings } from "./workers/network-service.js";

/** A client's entry in one pair of workers. */
interface Registration {
  workers: WorkerPair;
  clientId: number;
  /** Present if the offset of the clock can change. */
  updateClockOffset: (() => Promise<void>) | undefined;
}

/** Frees the state of a client that was dropped without `close`. Its connections end at their idle timeout. */
const cleanupRegistry = new FinalizationRegistry<Registration>(({ workers, clientId }) => {
  workers.clients.delete(clientId);
  workers.network.callMethod("removeClient", clientId).catch(() => {});
});

/** A reader of one table. Create it with `createClient`. */
export class Client {
  readonly #register: () => Promise<Registration>;
  #registration: Registration;
  /** Present while the client moves to the successor of a pair that has failed. */
  #replacement: Promise<void> | undefined;
  #operationCount = 0;
  /** Whether an operation has ended since the pending `waitForCloseTime` was called. Absent if none is pending. */
  #needsCloseTime: boolean | undefined;
  /** The operations that wait for new workers or for the clock, and that the network worker does not know yet. */
  readonly #pendingStarts = new Set<Promise<void>>();
  #closing: Promise<void> | undefined;

  private constructor(register: () => Promise<Registration>, registration: Registration) {
    this.#register = register;
    this.#registration = registration;
    cleanupRegistry.register(this, registration, this);
  }

  /** @internal */
  static async open(
    getWorkers: () => Promise<WorkerPair>,
    configuration: ClientConfig,
    options: ClientOptions,
  ): Promise<Client> {
    const { timeoutMs, floorStore, clockOffsetMs: clockSource, onOutdatedConfig = warnOfOutdatedConfig } = options;
    if (timeoutMs !== undefined && !(Number.isFinite(timeoutMs) && timeoutMs > 0)) {
      throw new RangeError(`timeoutMs must be a positive number, got ${timeoutMs}`);
    }
    const state: ClientState = { floorStore, onOutdatedConfig, floor: 0n, rootRecords: [] };
    const floorLocation = floorStore ? "application" : floorStore === null ? "memory" : "platform";
    const { sendsMasksEarly, hasDeviceAllowance, deferredCodeUrl, searchModuleUrl } = options;
    let [config, pendingView] = [configuration, options.prefetchedView];
    const register = async (): Promise<Registration> => {
      const workers = await getWorkers();
      // The worker reads its stored state while a function's result and the view are still on their way.
      let clockOffsetMs = typeof clockSource === "function" ? 0 : await clockSource;
      const clientId = workers.allocateId();
      workers.clients.set(clientId, state);
      try {
        // A replacement uses this configuration, even if the application has changed its object since.
        config = structuredClone(config);
        rejectUnknownFields(config);
        const previousState = { floor: state.floor, rootRecords: state.rootRecords };
        const exchangesReservations = floorStore?.exchangeReservations !== undefined;
        const settings = {
          config,
          timeoutMs,
          clockOffsetMs,
          floorLocation,
          exchangesReservations,
          previousState,
          sendsMasksEarly,
          hasDeviceAllowance,
          deferredCodeUrl,
          searchModuleUrl,
        } as const;
        await workers.retainProcess(workers.network.callMethod("addClient", clientId, settings));
        const updateClockOffset =
          typeof clockSource === "function"
            ? async (): Promise<void> => {
                const offsetMs = await clockSource();
                if (offsetMs === clockOffsetMs) return;
                clockOffsetMs = offsetMs;
                await workers.retainProcess(workers.network.callMethod("setClockOffset", clientId, offsetMs));
              }
            : undefined;
        const [view] = await Promise.all([pendingView, updateClockOffset?.()]);
        // It is outdated when workers are replaced.
        pendingView = undefined;
        if (view) await workers.network.callMethod("importView", clientId, view);
        return { workers, clientId, updateClockOffset };
      } catch (cause) {
        workers.clients.delete(clientId);
        if (cause instanceof WorkerError) throw cause;
        throw new TypeError(`invalid client configuration: ${(cause as Error).message}`, { cause });
      }
    };
    return new Client(register, await register());
  }

  /**
   * Connects and fetches the public state that `operation` needs, by default that of both. It does not fail if
   * operators do, and need not be awaited. Do not call it when a reader starts to type: operators would learn how long
   * the typing took.
   */
  prepare(operation?: Operation): Promise<void> {
    return this.#runOperation(({ workers, clientId }) =>
      workers.network.callMethod("prepareClient", clientId, operation),
    );
  }

  /** Privately fetches the record with `key`. Rejects with a {@link RefusalError} if no result verifies. */
  async get(key: string, { minVersion = 0n, ...options }: GetOptions = {}): Promise<LookupResult> {
    validateString("key", key);
    if (typeof minVersion !== "bigint" || BigInt.asUintN(64, minVersion) !== minVersion) {
      throw new RangeError(`minVersion must be an unsigned 64-bit bigint, got ${minVersion}`);
    }
    return this.#fetchResult<LookupResult>(options, ({ workers, clientId }, settings) =>
      workers.network.callMethod("getRecord", clientId, key, minVersion, settings),
    );
  }

  /** Privately searches the table. The number and timing of its lookups do not depend on `term`. */
  async search(term: string, { preparesGet, filter, ...options }: SearchOptions = {}): Promise<SearchResults> {
    validateString("term", term);
    for (const { prefixes = [], excludedPrefixes = [] } of [filter?.only ?? {}, filter?.prefer ?? {}]) {
      if (![prefixes, excludedPrefixes].every(Array.isArray))
        throw new TypeError("the prefixes of filter must be arrays");
      for (const prefix of [...prefixes, ...excludedPrefixes]) validateString("each prefix of filter", prefix);
    }
    return this.#fetchResult<SearchResults>(options, ({ workers, clientId }, settings) =>
      workers.network.callMethod("searchTitles", clientId, term, { ...settings, preparesGet, filter }),
    );
  }

  /**
   * Waits for running operations, then for their outstanding requests for at most the timeout, and disconnects.
   * Cancelling a request sooner would reveal when a result verified.
   */
  close(): Promise<void> {
    this.#closing ??= this.#closeRegistration();
    return this.#closing;
  }

  async #closeRegistration(): Promise<void> {
    if (this.#pendingStarts.size > 0) await Promise.allSettled(this.#pendingStarts);
    const { workers, clientId } = this.#registration;
    // The connections of a failed worker have ended with it.
    if (!workers.hasFailed) await workers.retainProcess(workers.network.callMethod("closeClient", clientId));
  }

  #fetchResult<T extends LookupResult | SearchResults>(
    { onProgress, acceptsLateResult, decodingAllowanceMs }: OperationOptions,
    start: (registration: Registration, settings: OperationSettings) => Promise<OperationEnd>,
  ): Promise<T> {
    return this.#runOperation(async (registration) => {
      const { workers } = registration;
      const operationId = workers.allocateId();
      if (onProgress) workers.progressListeners.set(operationId, onProgress);
      const settings = { operationId, reportsProgress: Boolean(onProgress), acceptsLateResult, decodingAllowanceMs };
      try {
        return await workers.results.receiveResult<T>(
          operationId,
          () => start(registration, settings),
          () => this.#retainProcess(workers, workers.network.callMethod("waitForLateResult", operationId)),
        );
      } finally {
        workers.progressListeners.delete(operationId);
      }
    });
  }

  async #runOperation<T>(start: (registration: Registration) => Promise<T>): Promise<T> {
    if (this.#closing) throw new Error("the client is closed");
    if (this.#registration.workers.hasFailed || this.#registration.updateClockOffset) {
      const pendingStart = this.#updateRegistration();
      this.#pendingStarts.add(pendingStart);
      // This continuation precedes that of `close`, so the operation's call reaches the worker first.
      try {
        await pendingStart;
      } finally {
        this.#pendingStarts.delete(pendingStart);
      }
    }
    return this.#retainProcess(this.#registration.workers, start(this.#registration));
  }

  async #updateRegistration(): Promise<void> {
    if (this.#registration.workers.hasFailed) await this.#replaceWorkers();
    await this.#registration.updateClockOffset?.();
  }

  async #retainProcess<T>(workers: WorkerPair, task: Promise<T>): Promise<T> {
    this.#operationCount++;
    try {
      return await workers.retainProcess(task);
    } finally {
      if (--this.#operationCount === 0 && !this.#closing) void this.#retainProcessUntilCloseTime();
    }
  }

  #replaceWorkers(): Promise<void> {
    this.#replacement ??= this.#register()
      .then((registration) => {
        this.#registration = registration;
        cleanupRegistry.unregister(this);
        cleanupRegistry.register(this, registration, this);
      })
      .finally(() => (this.#replacement = undefined));
    return this.#replacement;
  }

  /** A process that exits closes its connections, so it must wait as `close` does. */
  async #retainProcessUntilCloseTime(): Promise<void> {
    const isPending = this.#needsCloseTime !== undefined;
    this.#needsCloseTime = true;
    if (isPending) return;
    while (this.#needsCloseTime) {
      this.#needsCloseTime = false;
      const { workers, clientId } = this.#registration;
      await workers.retainProcess(workers.network.callMethod("waitForCloseTime", clientId)).catch(() => {});
    }
    this.#needsCloseTime = undefined;
  }
}

function warnOfOutdatedConfig(message: string): void {
  console.warn(`tpir: ${message}`);
}

function validateString(parameterName: string, value: unknown): void {
  if (typeof value !== "string") throw new TypeError(`${parameterName} must be a string, got ${typeof value}`);
}
