// The decoder worker: all work whose duration depends on a key or a term. It makes no request.

import { decodeRecord, prepareDecoder, Search, type SearchStep } from "../../wasm/tpir_wasm.js";
import { type LookupResult, type RefusalCode, RefusalError } from "../types.js";

export class DecoderService {
  readonly #searches = new Map<number, Search>();

  /** Does the part of the first `decodeRecord` that is slow, and the same for every key. */
  prepareDecoder(row: Uint8Array): void {
    prepareDecoder(row);
  }

  decodeRecord(row: Uint8Array): LookupResult {
    const decoded = decodeRecord(row);
    if (decoded.status === "refused") throw new RefusalError(decoded.code as RefusalCode, decoded.message);
    return decoded;
  }

  /** Returns the time that hides one call of `advanceSearch` on this device. */
  startSearch(searchId: number, term: string): number {
    const roundDelayMs = Search.measureRoundDelayMs();
    this.#searches.set(searchId, new Search(term));
    return roundDelayMs;
  }

  advanceSearch(searchId: number, rows: Uint8Array[]): Exclude<SearchStep, { kind: "refused" }> {
    const search = this.#searches.get(searchId);
    if (!search) throw new Error(`search ${searchId} has not started`);
    const step = search.advance(rows);
    if (step.kind === "refused") throw new RefusalError(step.code as RefusalCode, step.message);
    return step;
  }

  removeSearch(searchId: number): void {
    this.#searches.get(searchId)?.free();
    this.#searches.delete(searchId);
  }
}
