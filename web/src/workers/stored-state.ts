// Keeps a session's floor and root records in a store.

import type { Session } from "../../wasm/tpir_wasm.js";
import { EXCHANGE_INTERVAL_MS } from "../floor/reservations.js";
import { type FloorStore, RefusalError, type RootRecord } from "../types.js";
import { clampTimeout, sleep } from "./timers.js";

/** A store gets the time until the operation's deadline, and at least this long. */
const MIN_STORAGE_TIMEOUT_MS = 2000;

/** What a client must keep if its worker fails, with or without a store. */
export interface SessionState {
  floor: bigint;
  rootRecords: RootRecord[];
}

export class StoredState {
  /** Whether the store runs on the application's thread, whose work on a previous result must delay no request. */
  readonly isOnApplicationThread: boolean;
  readonly #session: Session;
  readonly #store: FloorStore | null;
  /** Absent after a failure, so that the next lookup tries again. */
  #loading: Promise<void> | undefined;
  /** The session's trust revision that is durable once `#saving` resolves. */
  #savedRevision = 0;
  #saving: Promise<void> | undefined;
  #importedNames = new Set<string>();
  /** Present until that import starts. */
  #queuedImport: Promise<void> | undefined;
  /** Resolves when the latest import has ended or timed out. */
  #previousImport: Promise<void> = Promise.resolve();

  readonly #reportState: (addition: SessionState) => void;
  #reportedFloor = 0n;
  #operationCount = 0;
  #isExchanging = false;

  constructor(
    session: Session,
    store: FloorStore | null,
    isOnApplicationThread: boolean,
    previousState: SessionState | undefined,
    reportState: (addition: SessionState) => void,
  ) {
    this.#session = session;
    this.#store = store;
    this.isOnApplicationThread = isOnApplicationThread;
    this.#reportState = reportState;
    session.raiseFloor(previousState?.floor ?? 0n);
    if (previousState?.rootRecords.length) session.importRootRecords(previousState.rootRecords);
    // Each lookup reports the error.
    this.loadState().catch(() => {});
  }

  /** Resolves once the session knows the stored state. No lookup may start earlier. */
  loadState(): Promise<void> {
    this.#loading ??= Promise.all([this.#importRootRecords(), this.#raiseFloor(0n)]).then(
      () => {},
      (error) => {
        this.#loading = undefined;
        throw createRefusal(error);
      },
    );
    return this.#loading;
  }

  /** Like `loadState`, and also imports the root records that other clients of the store have added before this call. */
  async refreshState(): Promise<void> {
    await this.loadState();
    this.#queuedImport ??= this.#previousImport.then(() => {
      this.#queuedImport = undefined;
      const importing = this.#importRootRecords();
      this.#previousImport = limitStorageTime(importing, 0).catch(() => {});
      return importing;
    });
    await this.#queuedImport.catch((error: unknown) => {
      throw createRefusal(error);
    });
  }

  /** Precedes a search, which is otherwise repeated if another client of the store has a higher floor. */
  async refreshFloor(): Promise<void> {
    if (this.isOnApplicationThread) return;
    try {
      if (this.#store?.readVersion) this.#session.raiseFloor(await this.#store.readVersion());
      else await this.#raiseFloor(0n);
    } catch (error) {
      throw createRefusal(error);
    }
  }

  async persistFloor(version: bigint): Promise<void> {
    try {
      await (this.startSavingRootRecord() ?? this.#saving);
      await this.#raiseFloor(version);
    } catch (error) {
      throw createRefusal(error);
    }
    if (version <= this.#reportedFloor) return;
    this.#reportedFloor = version;
    this.#reportState({ floor: version, rootRecords: [] });
  }

  /** Exchanges reservations with the other clients of the store, until the returned function is called. */
  startExchange(): () => void {
    this.#operationCount++;
    if (!this.#isExchanging) void this.#runExchange();
    return () => void this.#operationCount--;
  }

  async #runExchange(): Promise<void> {
    if (!this.#store?.exchangeReservations) return;
    const name = crypto.getRandomValues(new Uint32Array(2)).join("-");
    this.#isExchanging = true;
    let bytes: Uint8Array | undefined;
    do {
      try {
        bytes = this.#session.exportReservations(performance.now());
        this.#session.importReservations(await this.#store.exchangeReservations(name, bytes), performance.now());
      } catch {
        // A lost reservation only makes its operation repeat.
      }
      await sleep(EXCHANGE_INTERVAL_MS);
    } while (this.#operationCount > 0 || bytes);
    this.#isExchanging = false;
  }

  /** Returns `undefined` if the session has learned nothing since the last call that did not fail. */
  startSavingRootRecord(): Promise<void> | undefined {
    const revision = this.#session.getTrustRevision();
    if (revision === this.#savedRevision) return undefined;
    this.#savedRevision = revision;
    const record = this.#session.exportRootRecord();
    this.#reportState({ floor: 0n, rootRecords: [record] });
    this.#saving = this.#store?.addRootRecord?.(record).catch((error: unknown) => {
      this.#savedRevision = 0;
      throw error;
    });
    return this.#saving;
  }

  async #importRootRecords(): Promise<void> {
    const records = (await this.#store?.readRootRecords?.()) ?? [];
    if (records.every(({ name }) => this.#importedNames.has(name))) return;
    const isSaved = this.#session.getTrustRevision() === this.#savedRevision;
    this.#session.importRootRecords(records);
    this.#importedNames = new Set(records.map(({ name }) => name));
    if (isSaved) this.#savedRevision = this.#session.getTrustRevision();
  }

  async #raiseFloor(version: bigint): Promise<void> {
    if (!this.#store) return;
    const floor: unknown = await this.#store.raiseVersion(version);
    // The bindings would reduce any other value modulo 2^64.
    if (typeof floor !== "bigint" || floor < version || BigInt.asUintN(64, floor) !== floor) {
      throw new RangeError(`raiseVersion(${version}) returned ${floor}, expected a 64-bit bigint that is not lower`);
    }
    this.#session.raiseFloor(floor);
  }
}

function createRefusal(error: unknown): RefusalError {
  return new RefusalError("floor_storage", `cannot persist the version floor: ${error}`);
}

/** Refuses the operation if `access` to the store has not ended at `deadlineMs`. */
export async function limitStorageTime(access: Promise<void>, deadlineMs: number): Promise<void> {
  const timeoutMs = Math.ceil(Math.max(deadlineMs - performance.now(), MIN_STORAGE_TIMEOUT_MS));
  let timer: ReturnType<typeof setTimeout> | undefined;
  const timeout = new Promise<never>((_, reject) => {
    timer = setTimeout(
      () => reject(createRefusal(`the store timed out after ${timeoutMs} ms`)),
      clampTimeout(timeoutMs),
    );
  });
  await Promise.race([access, timeout]).finally(() => clearTimeout(timer));
}
