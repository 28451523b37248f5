// Drives the WebAssembly state machines, which make every decision, with a platform's network, clock and storage.

import { Search, Session } from "../wasm/tpir_wasm.js";
import { sendRequest, type Transport } from "./transport.js";
import {
  type ClientConfig,
  type ClientOptions,
  type FloorStore,
  type GetOptions,
  type LookupResult,
  type RefusalCode,
  RefusalError,
  type SearchResults,
} from "./types.js";

/** A reader of one table. Create it with `createClient`. */
export class Client {
  readonly #session: Session;
  readonly #transport: Transport;
  readonly #floorStore: FloorStore | null;
  readonly #timeoutMs: number | undefined;
  /** Lookups, searches, and the requests that outlive them. */
  readonly #pendingTasks = new Set<Promise<unknown>>();
  readonly #floorLoaded: Promise<void>;
  #isClosed = false;

  constructor(config: ClientConfig, options: ClientOptions, transport: Transport, defaultStore: FloorStore | null) {
    const { timeoutMs, floorStore = defaultStore } = options;
    if (timeoutMs !== undefined && !(Number.isFinite(timeoutMs) && timeoutMs > 0)) {
      throw new RangeError(`timeoutMs must be a positive number, got ${timeoutMs}`);
    }
    try {
      this.#session = new Session(config, transport.usesBrowserUrls);
    } catch (cause) {
      throw new TypeError(`invalid client configuration: ${(cause as Error).message}`, { cause });
    }
    this.#transport = transport;
    this.#floorStore = floorStore;
    this.#timeoutMs = timeoutMs;
    // This only avoids an attempt below the stored floor. Each lookup checks the store, and reports its errors.
    this.#floorLoaded = this.#persistFloor(0n).catch(() => {});
  }

  /** Privately fetches the record with `key`. Rejects with a {@link RefusalError} if no result verifies. */
  async get(key: string, { minVersion = 0n }: GetOptions = {}): Promise<LookupResult> {
    this.#validateCall("key", key);
    if (typeof minVersion !== "bigint" || BigInt.asUintN(64, minVersion) !== minVersion) {
      throw new RangeError(`minVersion must be an unsigned 64-bit bigint, got ${minVersion}`);
    }
    return this.#trackTask(this.#runLookup(new TextEncoder().encode(key), minVersion));
  }

  /** Privately searches the titles. The number and timing of its lookups do not depend on `term`. */
  async search(term: string): Promise<SearchResults> {
    this.#validateCall("term", term);
    return this.#trackTask(this.#runSearch(term));
  }

  /** Waits for outstanding requests, since cancelling them would reveal when a result verified, and disconnects. */
  async close(): Promise<void> {
    this.#isClosed = true;
    while (this.#pendingTasks.size > 0) {
      await Promise.allSettled(this.#pendingTasks);
    }
    this.#transport.close?.();
  }

  #validateCall(parameterName: string, value: unknown): void {
    if (this.#isClosed) throw new Error("the client is closed");
    if (typeof value !== "string") throw new TypeError(`${parameterName} must be a string, got ${typeof value}`);
  }

  #trackTask<T>(task: Promise<T>): Promise<T> {
    this.#pendingTasks.add(task);
    return task.finally(() => this.#pendingTasks.delete(task));
  }

  async #runLookup(key: Uint8Array, minVersion: bigint): Promise<LookupResult> {
    await this.#floorLoaded;
    const lookup = this.#session.startLookup(key, minVersion, this.#timeoutMs, performance.now());
    const requests: Promise<void>[] = [];
    let notifyReply: (() => void) | undefined;
    try {
      for (;;) {
        const step = lookup.poll(performance.now());
        switch (step.kind) {
          case "send":
            requests.push(
              sendRequest(this.#transport, step).then((body) => {
                lookup.handleReply(step.requestIndex, body, performance.now());
                notifyReply?.();
              }),
            );
            break;
          case "wait":
            await new Promise<void>((resolve) => {
              const timer = setTimeout(resolve, Math.max(0, Math.ceil(step.untilMs - performance.now())));
              notifyReply = () => {
                clearTimeout(timer);
                resolve();
              };
            });
            break;
          case "persistFloor":
            await this.#persistFloor(step.version);
            break;
          case "found":
            return { status: "found", version: step.version, title: step.title, value: step.value };
          case "notFound":
            return { status: "not_found", version: step.version };
          case "refused":
            throw new RefusalError(step.code as RefusalCode, step.message);
        }
      }
    } finally {
      void this.#trackTask(Promise.all(requests).finally(() => lookup.free()));
    }
  }

  async #runSearch(term: string): Promise<SearchResults> {
    const roundDelayMs = Search.measureRoundDelayMs();
    const search = new Search(term);
    try {
      let keys = search.listKeys();
      for (;;) {
        const records = await Promise.all(keys.map((key) => this.#trackTask(this.#runLookup(key, 0n))));
        const delay = new Promise((resolve) => setTimeout(resolve, roundDelayMs));
        const values = records.map((record) => (record.status === "found" ? record.value : undefined));
        const results: SearchResults | undefined = search.advance(values);
        if (results) return results;
        keys = search.listKeys();
        await delay;
      }
    } finally {
      search.free();
    }
  }

  async #persistFloor(version: bigint): Promise<void> {
    if (!this.#floorStore) return;
    try {
      this.#session.raiseFloor(await this.#floorStore.raiseVersion(version));
    } catch (error) {
      throw new RefusalError("floor_storage", `cannot persist the version floor: ${error}`);
    }
  }
}
