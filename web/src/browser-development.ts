// The browser entry point under the `development` export condition. A development server such as Vite's moves the
// package's scripts without its module, so this one carries the module.

import MODULE_BASE64 from "../generated/module-base64.js";
import { type BrowserClientOptions, type Client, type ClientConfig, createClient as openClient } from "./browser.js";

export * from "./browser.js";

export function createClient(config: ClientConfig, options: BrowserClientOptions = {}): Promise<Client> {
  return openClient(config, {
    ...options,
    wasmUrl: options.wasmUrl ?? `data:application/wasm;base64,${MODULE_BASE64}`,
  });
}
