// The decoder worker: all work whose duration depends on a key or a term. It makes no request.

import { decodeRecord, prepareDecoder, TitleSearch } from "../../wasm/tpir_wasm.js";
import { createRefusalError } from "../rpc.js";
import type { LookupResult, SearchResults } from "../types.js";

export class DecoderService {
  readonly #searches = new Map<number, TitleSearch>();

  /** Does the part of `decodeRecord` that is slow the first time, and the same for every key. */
  prepareDecoder(row: Uint8Array): void {
    prepareDecoder(row);
  }

  decodeRecord(row: Uint8Array): LookupResult {
    const decoded = decodeRecord(row);
    if (decoded.status === "refused") throw createRefusalError(decoded.refusal);
    return decoded;
  }

  /** Decodes the vocabulary for one call of `chooseKeys` or `rankTitles`. */
  prepareSearch(searchId: number, publicPage: Uint8Array): void {
    this.#searches.set(searchId, new TitleSearch(publicPage));
  }

  chooseKeys(searchId: number, term: string): Uint8Array {
    return this.#takeSearch(searchId).chooseKeys(term);
  }

  rankTitles(searchId: number, term: string, rows: Uint8Array[]): SearchResults {
    const ranking = this.#takeSearch(searchId).rankTitles(term, rows);
    if (ranking.kind === "refused") throw createRefusalError(ranking.refusal);
    return ranking.results;
  }

  #takeSearch(searchId: number): TitleSearch {
    const search = this.#searches.get(searchId);
    if (!search) throw new Error(`search ${searchId} has not been prepared`);
    this.#searches.delete(searchId);
    return search;
  }
}
