// The browser's floor. IndexedDB transactions, unlike localStorage updates, are atomic across tabs.

import type { FloorStore } from "./types.js";

const DATABASE_NAME = "tpir";
const DATABASE_VERSION = 1;
const STORE_NAME = "floors";

export class IndexedDbFloorStore implements FloorStore {
  readonly #tableId: string;

  constructor(tableId: string) {
    this.#tableId = tableId;
  }

  async raiseVersion(version: bigint): Promise<bigint> {
    // Browsers close idle connections, for example when the user clears site data, so none is kept.
    const database = await openDatabase();
    return new Promise<bigint>((resolve, reject) => {
      const transaction = database.transaction(STORE_NAME, "readwrite", { durability: "strict" });
      const store = transaction.objectStore(STORE_NAME);
      const request: IDBRequest<bigint | undefined> = store.get(this.#tableId);
      request.onsuccess = () => {
        const storedVersion = request.result ?? 0n;
        if (version > storedVersion) store.put(version, this.#tableId);
        transaction.oncomplete = () => resolve(version > storedVersion ? version : storedVersion);
      };
      transaction.onabort = () => reject(transaction.error);
    }).finally(() => database.close());
  }
}

function openDatabase(): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    const request = indexedDB.open(DATABASE_NAME, DATABASE_VERSION);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
