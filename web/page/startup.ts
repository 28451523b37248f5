// Creates the client and loads the renderer, from the downloads that prefetch.ts has started.

import { type Client, type ClientConfig, createClient, RefusalError } from "../src/browser.js";
import { prepareDatabase } from "../src/floor/indexeddb-store.js";
import { getElement, readMetaJson } from "./dom.js";

const { module, clock, view } = tpirPrefetch;

function readMetaUrl(id: string): string {
  return new URL(getElement<HTMLMetaElement>(id).content, document.baseURI).href;
}

export const config = readMetaJson<ClientConfig>("config");

// No lookup starts before the floor has been read, and the module is still loading.
prepareDatabase();

export const pendingClient = createClient(config, {
  module,
  deferredCodeUrl: readMetaUrl("deferred-code"),
  searchModuleUrl: readMetaUrl("search-module"),
  prefetchedView: view,
  clockOffsetMs: clock ? () => clock.getOffsetMs() : 0,
  sendsMasksEarly: true,
  hasDeviceAllowance: true,
});

/** Repeats `request` once if a wrong clock has made it reject every announcement. That does not depend on its key. */
export async function runRequest<T>(request: (client: Client) => Promise<T>): Promise<T> {
  const client = await pendingClient;
  const usedOffsetMs = (await clock?.getOffsetMs()) ?? 0;
  try {
    return await request(client);
  } catch (error) {
    const isUnavailable = error instanceof RefusalError && error.code === "unavailable";
    if (isUnavailable && (await clock?.waitForCorrection(usedOffsetMs))) return request(client);
    throw error;
  }
}

/** Every visit loads it at the same moment, behind all that a query needs, so its request reveals nothing about a guide. */
export const pendingRenderer = view.then(() => import("../src/renderer/index.js"));
