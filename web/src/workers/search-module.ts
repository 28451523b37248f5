// The page's second module, which a link to a guide need not wait for. In the package, the first one has its code.

import { initSearchModule } from "./search-bindings.js";

export class SearchModuleLoader {
  readonly #url: string;
  readonly #sendToDecoder: (module: WebAssembly.Module) => void;
  /** Absent after a failure, so that the next search tries again. */
  #loading: Promise<void> | undefined;

  constructor(url: string, sendToDecoder: (module: WebAssembly.Module) => void) {
    this.#url = url;
    this.#sendToDecoder = sendToDecoder;
  }

  /** The page's origin sees the first call, so its time must not depend on a key. */
  loadModule(): Promise<void> {
    this.#loading ??= this.#fetchModule().catch((cause: unknown) => {
      this.#loading = undefined;
      throw new Error(`cannot load ${this.#url}`, { cause });
    });
    return this.#loading;
  }

  async #fetchModule(): Promise<void> {
    const module = await WebAssembly.compile(await (await fetch(this.#url)).arrayBuffer());
    initSearchModule({ module });
    this.#sendToDecoder(module);
  }
}
