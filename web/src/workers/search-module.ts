// The page's second module, which a link to a guide need not wait for. In the package, the first one has its code.

import { fetchModule } from "./deferred-code.js";
import { initSearchModule, measureRoundDelayMs } from "./search-bindings.js";

/** After this many measurements, V8 has optimised the functions that they run. */
const WARM_UP_COUNT = 3;

/** Makes the host compile and optimise the costliest part of a search. Both workers share that machine code. */
export function warmUpSearchCode(): void {
  for (let count = 0; count < WARM_UP_COUNT; count++) measureRoundDelayMs();
}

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
    this.#loading ??= this.#fetchModule().catch((error: unknown) => {
      this.#loading = undefined;
      throw error;
    });
    return this.#loading;
  }

  async #fetchModule(): Promise<void> {
    const module = await fetchModule(this.#url);
    initSearchModule({ module });
    this.#sendToDecoder(module);
  }
}
