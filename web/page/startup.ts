// Creates the client and loads the renderer, from the downloads that prefetch.ts has started.

import { type Client, type ClientConfig, createClient, RefusalError } from "../src/browser.js";
import { prepareDatabase } from "../src/floor/indexeddb-store.js";
import type * as Renderer from "../src/renderer/index.js";
import { readMetaJson, readMetaUrl } from "./dom.js";

/** The renderer's script defines it. */
declare const tpirRenderer: typeof Renderer;

const { module, clock, view, runRendererScript } = tpirPrefetch;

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

/**
 * Repeats `request` once if a wrong clock has made it reject every announcement, which does not depend on its key. The
 * origin chooses that moment, so `isAwaited` must return `false` if this thread may be drawing the result of another request.
 */
export async function runRequest<T>(request: (client: Client) => Promise<T>, isAwaited: () => boolean): Promise<T> {
  const client = await pendingClient;
  const usedOffsetMs = (await clock?.getOffsetMs()) ?? 0;
  try {
    return await request(client);
  } catch (error) {
    const isUnavailable = error instanceof RefusalError && error.code === "unavailable";
    if (isUnavailable && (await clock?.waitForCorrection(usedOffsetMs)) && isAwaited()) return request(client);
    throw error;
  }
}

/** A reader who saw the refusal of a late result would send a second query, which would tell operators that it was late. */
export function recoverLateResult<T>(operation: Promise<T>): Promise<T> {
  return operation.catch((error: unknown) => {
    if (error instanceof RefusalError && error.waitForResult) return error.waitForResult();
    throw error;
  });
}

/** Absent after a failure, so that the next lookup tries again. */
let pendingRenderer: Promise<typeof Renderer> | undefined;

/**
 * Every visit loads it at the same moment, behind all that a query needs, so its request reveals nothing about a guide. Call
 * it only when the page loads or a lookup starts.
 */
export function loadRenderer(): Promise<typeof Renderer> {
  pendingRenderer ??= view
    .then(runRendererScript)
    .then(() => tpirRenderer)
    .catch((error: unknown) => {
      pendingRenderer = undefined;
      throw new RefusalError("unavailable", `cannot load the renderer: ${error}`);
    });
  return pendingRenderer;
}
