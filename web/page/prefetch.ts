// Starts the downloads of a visit while the page is still being parsed, in the order in which they are needed. A server
// queues its replies in that order, so the link is never idle and nothing waits behind a later need.
//
// The requests depend on whether the visit follows a link, which the relay sees anyway, and never on the link's key.

import type { ClientConfig, PrefetchedView } from "../src/types.js";
import { getElement, readMetaJson } from "./dom.js";
import { unpackModule } from "./module-packing.js";
import { OriginClock } from "./origin-clock.js";

/** `VIEW_PATH`, `PART_PATH_PREFIX` and `PARTS_HEADER` in the `tpir-protocol` crate. */
const VIEW_PATH = "/v1/relay/view";
const PART_PATH_PREFIX = "/v1/relay/parts/";
const PARTS_HEADER = "tpir-parts";
/** The keys and the directory. The dictionary would share the link with them, and is not needed before the row. */
const LOOKUP_PART_COUNT = 2;
/** Also the dictionary and the public page. */
const SEARCH_PART_COUNT = 4;
/**
 * The directory follows the view and the keys, which let three masks upload during its download. A browser's cache reorders
 * requests that start together.
 */
const DIRECTORY_DELAY_MS = 25;
/** Once the module has loaded, the client waits this long for the view before it asks for its own. */
const VIEW_TIMEOUT_MS = 1000;
/** As in `FetchTransport`, so that the client finds the parts in the browser's cache. */
const RELAY_OPTIONS: RequestInit = { credentials: "same-origin", referrerPolicy: "no-referrer", redirect: "error" };

export interface Prefetch {
  module: Promise<WebAssembly.Module>;
  /** Absent without relays. */
  clock: OriginClock | undefined;
  /** It resolves after the parts have been requested, and never rejects. */
  view: Promise<PrefetchedView | undefined>;
}

declare global {
  /** Passes the downloads from the inline script to the main one. `tpir preview` has none. */
  var tpirPrefetch: Prefetch;
}

export function startPrefetch(): void {
  const { operators, relay_urls: relayUrls = [] } = readMetaJson<Partial<ClientConfig>>("config");
  if (!operators) return;
  const isLinkVisit = location.hash.startsWith("#key=");
  // The page's own connection is already open.
  const relayUrl =
    relayUrls.find((url) => url === location.origin) ?? relayUrls[Math.floor(Math.random() * relayUrls.length)];
  const clock = relayUrl ? new OriginClock() : undefined;
  const view = relayUrl ? fetchView(relayUrl, isLinkVisit).catch(() => undefined) : undefined;
  const module = compileModule(getElement<HTMLLinkElement>("module").href);
  if (!relayUrl) warmCache(getElement<HTMLMetaElement>("deferred-code").content);
  const timeout = Promise.allSettled([module]).then(
    () => new Promise<undefined>((resolve) => setTimeout(resolve, VIEW_TIMEOUT_MS)),
  );
  globalThis.tpirPrefetch = { module, clock, view: Promise.race([view, timeout]) };
}

async function compileModule(url: string): Promise<WebAssembly.Module> {
  return WebAssembly.compile(unpackModule(await (await fetch(url)).arrayBuffer()));
}

/** The client repeats the request if this fails. */
function warmCache(url: string, options?: RequestInit): void {
  fetch(url, options)
    .then((response) => response.body?.pipeTo(new WritableStream()))
    .catch(() => {});
}

/** A relay that serves the page names its parts in that reply too, which saves the round trip of the view. */
function readPageParts(): string | undefined {
  const [navigation] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  return navigation?.serverTiming?.find(({ name }) => name === PARTS_HEADER)?.description;
}

async function fetchView(relayUrl: string, isLinkVisit: boolean): Promise<PrefetchedView | undefined> {
  const [requestedAtMs, requestedHashes] = [performance.now(), new Set<string>()];
  const requestParts = async (partLists: string | null | undefined): Promise<void> => {
    const hashes = partLists?.split(",")[isLinkVisit ? 0 : 1]?.match(/[0-9a-f]{64}/g) ?? [];
    for (const [index, hash] of hashes.slice(0, isLinkVisit ? LOOKUP_PART_COUNT : SEARCH_PART_COUNT).entries()) {
      if (requestedHashes.has(hash)) continue;
      requestedHashes.add(hash);
      warmCache(relayUrl + PART_PATH_PREFIX + hash, RELAY_OPTIONS);
      if (index === 0) await new Promise((resolve) => setTimeout(resolve, DIRECTORY_DELAY_MS));
    }
  };
  const pendingResponse = fetch(relayUrl + VIEW_PATH, RELAY_OPTIONS);
  // The `await` below reports a failure.
  pendingResponse.catch(() => {});
  if (relayUrl === location.origin) await requestParts(readPageParts());
  const response = await pendingResponse;
  const { status, headers } = response;
  if (status === 429) return { relayUrl, retryAfter: headers.get("retry-after") ?? undefined };
  if (status !== 200) return undefined;
  await requestParts(headers.get(PARTS_HEADER));
  const body = new Uint8Array(await response.arrayBuffer());
  return { relayUrl, body, latencyMs: performance.now() - requestedAtMs };
}
