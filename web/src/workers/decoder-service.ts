// The decoder worker: all work whose duration depends on a key or a term. It makes no request.

import { decodeRecord, prepareDecoder } from "../../wasm/tpir_wasm.js";
import { type ResultId, sendResult } from "../result-channel.js";
import { createRefusalError } from "../rpc.js";
import type { LookupResult, SearchFilter, SearchResults } from "../types.js";
import { initSearchModule, TitleSearch } from "./search-bindings.js";

/** The methods that the network worker calls. */
export interface DecoderHandlers extends Pick<DecoderService, "prepareDecoder" | "prepareSearch" | "chooseKeys"> {
  loadSearchModule(module: WebAssembly.Module): void;
  sendRecord(id: ResultId, row: Uint8Array): Promise<void>;
  sendRanking(id: ResultId, term: string, rows: Uint8Array[], filter?: SearchFilter): Promise<void>;
}

/** The handlers send records and rankings to `resultPort`. */
export function createDecoderHandlers(service: DecoderService, resultPort: MessagePort): DecoderHandlers {
  return {
    loadSearchModule: (module) => void initSearchModule({ module }),
    prepareDecoder: (row) => service.prepareDecoder(row),
    prepareSearch: (searchId, publicPage) => service.prepareSearch(searchId, publicPage),
    chooseKeys: (searchId, term) => service.chooseKeys(searchId, term),
    sendRecord: async (id, row) => sendResult(resultPort, id, await service.decodeRecord(row)),
    sendRanking: async (id, term, rows, filter) =>
      sendResult(resultPort, id, await service.rankTitles(id.jobId, term, rows, filter)),
  };
}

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

  rankTitles(searchId: number, term: string, rows: Uint8Array[], filter?: SearchFilter): SearchResults {
    const search = this.#takeSearch(searchId);
    for (const name of ["only", "prefer"] as const) {
      const { prefixes = [], excludedPrefixes = [] } = filter?.[name] ?? {};
      for (const prefix of prefixes) search.addFilterPrefix(prefix, name === "prefer", false);
      for (const prefix of excludedPrefixes) search.addFilterPrefix(prefix, name === "prefer", true);
    }
    const ranking = search.rankTitles(term, rows);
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
