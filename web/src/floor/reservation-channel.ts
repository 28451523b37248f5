// Exchanges reservations between the tabs of one origin, and between the clients of one tab.

import { MAX_EXPORT_AGE_MS } from "./reservations.js";

interface Entry {
  tableId: string;
  name: string;
  bytes: Uint8Array | undefined;
}

export class ReservationChannel {
  readonly #entries = new Map<string, Entry & { receivedAtMs: number }>();
  readonly #channel: BroadcastChannel | undefined;

  constructor() {
    try {
      this.#channel = new BroadcastChannel("tpir-reservations");
      this.#channel.onmessage = ({ data }) => this.#addEntry(data);
    } catch {
      // A browser that blocks storage may block the channel too. Its tabs share no floor.
    }
  }

  exchangeReservations(entry: Entry): Uint8Array[] {
    if (entry.bytes || this.#entries.has(entry.name)) this.#channel?.postMessage(entry);
    this.#addEntry(entry);
    const imports = [];
    for (const { tableId, name, bytes, receivedAtMs } of this.#entries.values()) {
      if (performance.now() > receivedAtMs + MAX_EXPORT_AGE_MS) this.#entries.delete(name);
      else if (bytes && tableId === entry.tableId && name !== entry.name) imports.push(bytes);
    }
    return imports;
  }

  #addEntry(entry: Entry): void {
    if (entry.bytes) this.#entries.set(entry.name, { ...entry, receivedAtMs: performance.now() });
    else this.#entries.delete(entry.name);
  }
}
