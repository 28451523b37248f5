// The browser's floor. IndexedDB transactions, unlike localStorage updates, are atomic across tabs.

import type { FloorStore, RootRecord } from "../types.js";
import type { ReservationChannel } from "./reservation-channel.js";
import { UpdateQueue } from "./update-queue.js";

const DATABASE_NAME = "tpir";
const DATABASE_VERSION = 1;
/** Holds each floor under its table id, and each root record under `[table id, name]`. */
const STORE_NAME = "floors";

/**
 * If the browser's settings deny storage, the floor stays in the session's memory only, with a warning. Any other
 * failure is an error, never a lower version.
 */
export class IndexedDbFloorStore implements FloorStore {
  readonly #tableId: string;
  #access: "unknown" | "granted" | "denied" = "unknown";
  readonly #updates = new UpdateQueue((version) => this.#storeVersion(version));
  readonly #channel: ReservationChannel | undefined;

  constructor(tableId: string, channel?: ReservationChannel) {
    this.#tableId = tableId;
    this.#channel = channel;
  }

  raiseVersion(version: bigint): Promise<bigint> {
    return this.#updates.raiseVersion(version);
  }

  async exchangeReservations(name: string, bytes: Uint8Array | undefined): Promise<Uint8Array[]> {
    return this.#channel?.exchangeReservations({ tableId: this.#tableId, name, bytes }) ?? [];
  }

  async #storeVersion(version: bigint): Promise<bigint> {
    const database = await this.#openDatabaseIfAllowed();
    if (!database) return version;
    return new Promise<bigint>((resolve, reject) => {
      const transaction = database.transaction(STORE_NAME, "readwrite", { durability: "strict" });
      const store = transaction.objectStore(STORE_NAME);
      const request: IDBRequest<unknown> = store.get(this.#tableId);
      transaction.onabort = () => reject(transaction.error);
      request.onsuccess = () => {
        const storedVersion = request.result === undefined ? 0n : request.result;
        if (typeof storedVersion !== "bigint" || BigInt.asUintN(64, storedVersion) !== storedVersion) {
          reject(new Error(`the stored floor of table ${this.#tableId} is not an unsigned 64-bit integer`));
          return;
        }
        const floor = version > storedVersion ? version : storedVersion;
        transaction.oncomplete = () => resolve(floor);
        if (floor > storedVersion) store.put(floor, this.#tableId);
      };
    }).finally(() => database.close());
  }

  async addRootRecord(record: RootRecord): Promise<void> {
    const database = await this.#openDatabaseIfAllowed();
    if (!database) return;
    await new Promise((resolve, reject) => {
      const transaction = database.transaction(STORE_NAME, "readwrite", { durability: "strict" });
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error);
      transaction.objectStore(STORE_NAME).put(record, [this.#tableId, record.name]);
    }).finally(() => database.close());
  }

  async readRootRecords(): Promise<RootRecord[]> {
    const database = await this.#openDatabaseIfAllowed();
    if (!database) return [];
    return new Promise<RootRecord[]>((resolve, reject) => {
      // An array sorts after every string.
      const keys = IDBKeyRange.bound([this.#tableId], [this.#tableId, []]);
      const request = database.transaction(STORE_NAME).objectStore(STORE_NAME).getAll(keys);
      request.onsuccess = () => resolve(request.result);
      request.onerror = () => reject(request.error);
    }).finally(() => database.close());
  }

  /** Browsers close idle connections, for example when the user clears site data, so callers keep none. */
  async #openDatabaseIfAllowed(): Promise<IDBDatabase | undefined> {
    try {
      // A browser's storage process may have just restarted.
      const database = await openDatabase().catch(openDatabase);
      this.#access = "granted";
      return database;
    } catch (error) {
      if (this.#access === "granted" || !isDenial(error)) throw error;
      if (this.#access === "unknown") console.warn("tpir: storage is blocked, so each page load starts a new floor");
      this.#access = "denied";
      return undefined;
    }
  }
}

/** Firefox's private windows report `InvalidStateError`, and Chromium's workers an `UnknownError` with this text. */
function isDenial(error: unknown): boolean {
  const { name, message } = (error ?? {}) as Partial<Error>;
  if (name === "SecurityError" || name === "InvalidStateError" || /denied/.test(message ?? "")) return true;
  return !globalThis.indexedDB;
}

/** Creates the database ahead of its first use, which then reports any error. */
export function prepareDatabase(): void {
  openDatabase().then(
    (database) => database.close(),
    () => {},
  );
}

function openDatabase(): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    const request = indexedDB.open(DATABASE_NAME, DATABASE_VERSION);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
