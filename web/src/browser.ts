// The entry point for browsers and web workers.

import WORKER_SOURCE from "../generated/browser-worker-source.js";
import { Client } from "./client.js";
import type { ClientConfig, ClientOptions } from "./types.js";
import { createWorkerPairCache } from "./worker-pair.js";

export * from "./types.js";
export type { Client };

export interface BrowserClientOptions extends ClientOptions {
  /** The URL of `tpir_wasm_bg.wasm`, for bundlers that do not resolve `new URL(..., import.meta.url)`. */
  wasmUrl?: string | URL;
  /** @internal Replaces `wasmUrl`. */
  module?: Promise<WebAssembly.Module>;
}

declare const trustedTypes:
  | { createPolicy(name: string, rules: { createScriptURL(): string }): { createScriptURL(input: string): string } }
  | undefined;

let workerUrl: string | undefined;

/** A worker with a blob URL needs no support from a bundler, and inherits the page's Content Security Policy. */
function createWorkerUrl(): string {
  const url = URL.createObjectURL(new Blob([WORKER_SOURCE], { type: "text/javascript" }));
  if (typeof trustedTypes === "undefined") return url;
  return trustedTypes.createPolicy("tpir-worker", { createScriptURL: () => url }).createScriptURL("");
}

function spawnWorker(): Worker {
  workerUrl ??= createWorkerUrl();
  return new Worker(workerUrl);
}

/** These have started while the module was loading. */
const spareWorkers = new Set<Worker>();

const getWorkerPair = createWorkerPairCache((handleFailure) => {
  const [worker = spawnWorker()] = spareWorkers;
  spareWorkers.delete(worker);
  return Object.assign(worker, { onerror: handleFailure });
});

/** A spare worker that fails is dropped, and its replacement reports the same failure. */
function spawnSpareWorkers(): void {
  while (spareWorkers.size < 2) {
    const worker = spawnWorker();
    spareWorkers.add(Object.assign(worker, { onerror: () => spareWorkers.delete(worker) }));
  }
}

async function compileModule(wasmUrl: string | URL | undefined): Promise<WebAssembly.Module> {
  try {
    const response = await fetch(wasmUrl ?? new URL("../wasm/tpir_wasm_bg.wasm", import.meta.url));
    return await WebAssembly.compile(await response.arrayBuffer());
  } catch (cause) {
    throw new Error('cannot load tpir_wasm_bg.wasm; set wasmUrl, or import "tpir-client/node" in Node.js', { cause });
  }
}

/** Creates a client that contacts each operator's `browser_urls` and keeps its floor in IndexedDB. */
export async function createClient(config: ClientConfig, options: BrowserClientOptions = {}): Promise<Client> {
  if (options.module) spawnSpareWorkers();
  return Client.open(() => getWorkerPair(() => options.module ?? compileModule(options.wasmUrl)), config, options);
}
