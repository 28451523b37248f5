// The part of the page's lookup module that a first lookup through a relay does not run, such as the direct path.
// In the package, the module is whole.

import { RefusalError } from "../types.js";
import { DOWNLOAD_IDLE_TIMEOUT_MS, downloadCode } from "./download.js";

declare global {
  /** The lookup module calls it before each deferred function. The decoder worker has none, so it makes no request. */
  var tpirLinkDeferredCode: () => void;
}

export class DeferredCodeLoader {
  readonly #url: string;
  readonly #imports: WebAssembly.Imports;
  /** Absent after a failure, so that the next operation tries again. */
  #loading: Promise<void> | undefined;
  #isLinked = false;

  constructor(url: string, lookupExports: object) {
    this.#url = url;
    this.#imports = { lookup: lookupExports as WebAssembly.ModuleImports };
    globalThis.tpirLinkDeferredCode = () => {
      if (!this.#isLinked) this.#loadSynchronously();
    };
  }

  /** The page's origin sees the first call, so its time must not depend on a key. */
  loadCode(): Promise<void> {
    if (this.#isLinked) return Promise.resolve();
    this.#loading ??= fetchModule(this.#url).then(
      (module) => this.#linkModule(module),
      (error: unknown) => {
        this.#loading = undefined;
        throw error;
      },
    );
    return this.#loading;
  }

  /** The state machine cannot be suspended. It gets here only if a first lookup leaves the usual path, whatever its key. */
  #loadSynchronously(): void {
    try {
      const request = new XMLHttpRequest();
      request.open("GET", this.#url, false);
      request.responseType = "arraybuffer";
      request.timeout = DOWNLOAD_IDLE_TIMEOUT_MS;
      request.send();
      this.#linkModule(new WebAssembly.Module(request.response));
    } catch (cause) {
      const error = new Error(`cannot load ${this.#url}`, { cause });
      // The exception leaves the session in the middle of a step. An uncaught one makes the client replace this worker.
      queueMicrotask(() => {
        throw error;
      });
      throw error;
    }
  }

  #linkModule(module: WebAssembly.Module): void {
    if (!this.#isLinked) new WebAssembly.Instance(module, this.#imports);
    this.#isLinked = true;
  }
}

export async function fetchModule(url: string): Promise<WebAssembly.Module> {
  try {
    return await WebAssembly.compile(await downloadCode(url));
  } catch (error) {
    throw new RefusalError("unavailable", `cannot load ${url}: ${error}`);
  }
}
