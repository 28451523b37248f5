// The entry point for browsers and web workers.

import initializeWasm from "../wasm/tpir_wasm.js";
import { Client } from "./client.js";
import { FetchTransport } from "./fetch-transport.js";
import { IndexedDbFloorStore } from "./indexeddb-floor-store.js";
import type { ClientConfig, ClientOptions } from "./types.js";

export * from "./types.js";
export type { Client };

export interface BrowserClientOptions extends ClientOptions {
  /** The URL of `tpir_wasm_bg.wasm`, for bundlers that do not resolve `new URL(..., import.meta.url)`. */
  wasmUrl?: string | URL;
}

/** Concurrent calls must share one instance of the module. */
let initialization: Promise<unknown> | undefined;

/** Creates a client that contacts each operator's `browser_urls` and keeps its floor in IndexedDB. */
export async function createClient(config: ClientConfig, options: BrowserClientOptions = {}): Promise<Client> {
  initialization ??= initializeWasm(options.wasmUrl ? { module_or_path: options.wasmUrl } : undefined);
  try {
    await initialization;
  } catch (cause) {
    initialization = undefined;
    throw new Error('cannot load tpir_wasm_bg.wasm; set wasmUrl, or import "tpir-client/node" in Node.js', { cause });
  }
  return new Client(config, options, new FetchTransport(), new IndexedDbFloorStore(config?.table_id));
}
