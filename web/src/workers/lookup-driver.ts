// Drives the WebAssembly state machine, which makes every decision, with a platform's network, clock and storage.

import { type Lookup, type OutgoingRequest, type Preparation, Session, type VersionPin } from "../../wasm/tpir_wasm.js";
import { type ClientConfig, type FloorStore, type Operation, type RefusalCode, RefusalError } from "../types.js";
import { StoredState } from "./stored-state.js";
import { clampTimeout, sleep } from "./timers.js";
import { sendRequest, type Transport } from "./transport.js";

/**
 * Connections close a whole number of these intervals after the last task. Operators therefore cannot measure shorter
 * work that the application does with a result before it calls `close` or exits.
 */
const CLOSE_INTERVAL_MS = 250;
/** A timer fires up to this much late, by an amount that depends on when the application last sent a message. */
const TIMER_ERROR_MS = 2;

/** Receives the length of each chunk of a reply. */
export type ReportBytes = (byteCount: number) => void;

/** The network state of one client. */
export class LookupDriver {
  readonly #session: Session;
  readonly #transport: Transport;
  readonly #storedState: StoredState;
  readonly #timeoutMs: number | undefined;
  /** Lookups, searches, and the requests that outlive them. */
  readonly #pendingTasks = new Set<Promise<unknown>>();
  #decodingDelayMs = 0;
  #lastTaskEndMs: number | undefined;
  #pendingCloseTime: Promise<void> | undefined;

  /** Calls `createFloorStore` once `config` has been validated. */
  constructor(
    config: ClientConfig,
    timeoutMs: number | undefined,
    transport: Transport,
    createFloorStore: () => FloorStore | null,
  ) {
    this.#session = new Session(config, transport.usesBrowserUrls);
    this.#transport = transport;
    this.#storedState = new StoredState(this.#session, createFloorStore());
    this.#timeoutMs = timeoutMs;
  }

  async prepare(operation?: Operation): Promise<void> {
    const preparation = this.#session.startPreparation(operation, performance.now());
    await Promise.all(preparation.takeRequests().map((request) => this.#runRequest(preparation, request)));
    preparation.free();
  }

  /** Returns the verified row of `key`, serialized for the decoder worker. */
  async fetchRow(key: Uint8Array, minVersion: bigint, reportBytes: ReportBytes): Promise<Uint8Array> {
    await this.#storedState.loadState();
    return this.#runLookup(this.#session.startLookup(key, minVersion, this.#timeoutMs, performance.now()), reportBytes);
  }

  async fetchPinnedRow(key: Uint8Array, pin: VersionPin, reportBytes: ReportBytes): Promise<Uint8Array> {
    await this.#storedState.loadState();
    return this.#runLookup(this.#session.startPinnedLookup(key, pin, this.#timeoutMs, performance.now()), reportBytes);
  }

  /** The longest that the sizes of any row so far call for. A delay that shrank could reorder results. */
  get decodingDelayMs(): number {
    return this.#decodingDelayMs;
  }

  trackTask<T>(task: Promise<T>): Promise<T> {
    this.#pendingTasks.add(task);
    return task.finally(() => {
      this.#pendingTasks.delete(task);
      this.#lastTaskEndMs = performance.now();
    });
  }

  /** Waits for all tasks, since cancelling a request would reveal when a result verified, and then for the interval. */
  waitForCloseTime(): Promise<void> {
    this.#pendingCloseTime ??= this.#waitUntilIdle().finally(() => {
      this.#pendingCloseTime = undefined;
    });
    return this.#pendingCloseTime;
  }

  async close(): Promise<void> {
    await this.waitForCloseTime();
    this.#transport.close?.();
  }

  async #waitUntilIdle(): Promise<void> {
    for (;;) {
      while (this.#pendingTasks.size > 0) await Promise.allSettled(this.#pendingTasks);
      const endMs = this.#lastTaskEndMs;
      // A browser closes its connections by itself.
      if (endMs === undefined || !this.#transport.close) return;
      const closeMs = endMs + CLOSE_INTERVAL_MS * (1 + Math.floor((performance.now() - endMs) / CLOSE_INTERVAL_MS));
      await sleep(closeMs - TIMER_ERROR_MS - performance.now());
      if (this.#pendingTasks.size > 0 || this.#lastTaskEndMs !== endMs) continue;
      while (performance.now() < closeMs);
      return;
    }
  }

  async #runRequest(owner: Lookup | Preparation, request: OutgoingRequest, reportBytes?: ReportBytes): Promise<void> {
    const body = await sendRequest(this.#transport, this.#session, request, (byteCount) => {
      owner.handleProgress(request.requestIndex, performance.now());
      reportBytes?.(byteCount);
    });
    owner.handleReply(request.requestIndex, body, performance.now());
    // A lookup that is refused stores no floor. One that succeeds retries this and reports the error.
    const saving = this.#storedState.startSavingRootRecord();
    if (saving) this.trackTask(saving).catch(() => {});
  }

  async #runLookup(lookup: Lookup, reportBytes: ReportBytes): Promise<Uint8Array> {
    const requests: Promise<void>[] = [];
    let notifyReply: (() => void) | undefined;
    try {
      for (;;) {
        const step = lookup.poll(performance.now());
        switch (step.kind) {
          case "send":
            requests.push(this.#runRequest(lookup, step.request, reportBytes).then(() => notifyReply?.()));
            break;
          case "wait":
            await new Promise<void>((resolve) => {
              const timer = setTimeout(resolve, clampTimeout(Math.ceil(step.untilMs - performance.now())));
              notifyReply = () => {
                clearTimeout(timer);
                resolve();
              };
            });
            break;
          case "persistFloor":
            await this.#storedState.persistFloor(step.version);
            break;
          case "fetched":
            this.#decodingDelayMs = Math.max(this.#decodingDelayMs, step.decodingDelayMs);
            return step.row;
          case "refused":
            throw new RefusalError(step.code as RefusalCode, step.message);
        }
      }
    } finally {
      void this.trackTask(Promise.all(requests).finally(() => lookup.free()));
    }
  }
}
