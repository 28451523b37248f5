// Starts the downloads of a visit while the page is still being parsed, in the order in which they are needed. A server
// queues its replies in that order, so the link is never idle and nothing waits behind a later need.
//
// The requests depend on whether the visit follows a link, which the relay sees anyway, and never on the link's key.
//
// This thread downloads only the document, main.js and the lookup module. No lookup starts until those have ended.

import type { ClientConfig, PrefetchedView } from "../src/types.js";
import { downloadCode } from "../src/workers/download.js";
import { getElement, readMetaJson, readMetaUrl } from "./dom.js";
import { startLoader } from "./loader.js";
import { unpackModule } from "./module-packing.js";
import { OriginClock } from "./origin-clock.js";
import { PARTS_HEADER } from "./parts-header.js";

/** Once the module has loaded, the client waits this long for the view before it asks for its own. */
const VIEW_TIMEOUT_MS = 1000;

export interface Prefetch {
  module: Promise<WebAssembly.Module>;
  /** Absent without relays. */
  clock: OriginClock | undefined;
  /** It resolves after the parts have been requested, and never rejects. */
  view: Promise<PrefetchedView | undefined>;
  /** Defines `tpirRenderer`, unless the download fails. */
  runRendererScript(): Promise<void>;
}

declare global {
  /** Passes the downloads from the inline script to the main one. `tpir preview` has none. */
  var tpirPrefetch: Prefetch;
}

export function startPrefetch(): void {
  const { operators, relay_urls: relayUrls = [] } = readMetaJson<Partial<ClientConfig>>("config");
  if (!operators) return;
  const { channel, runScript } = startLoader();
  const isLinkVisit = location.hash.startsWith("#key=");
  // The page's own connection is already open.
  const relayUrl =
    relayUrls.find((url) => url === location.origin) ?? relayUrls[Math.floor(Math.random() * relayUrls.length)];
  const fetchOriginTimeMs = (): Promise<number | undefined> =>
    channel.callMethod("fetchServerTimeMs", location.origin + location.pathname);
  const clock = relayUrl ? new OriginClock(fetchOriginTimeMs) : undefined;
  const pageParts = relayUrl === location.origin ? readPageParts() : undefined;
  const view = relayUrl
    ? channel.callMethod("fetchView", relayUrl, isLinkVisit, pageParts).catch(() => undefined)
    : undefined;
  const module = compileModule(getElement<HTMLLinkElement>("module").href);
  if (!relayUrl) channel.callMethod("warmCache", readMetaUrl("deferred-code")).catch(() => {});
  const timeout = Promise.allSettled([module]).then(
    () => new Promise<undefined>((resolve) => setTimeout(resolve, VIEW_TIMEOUT_MS)),
  );
  const runRendererScript = (): Promise<void> => runScript(readMetaUrl("renderer"));
  globalThis.tpirPrefetch = { module, clock, view: Promise.race([view, timeout]), runRendererScript };
}

async function compileModule(url: string): Promise<WebAssembly.Module> {
  return WebAssembly.compile(unpackModule((await downloadCode(url)).buffer));
}

/** A relay that serves the page names its parts in that reply too, which saves the round trip of the view. */
function readPageParts(): string | undefined {
  const [navigation] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  return navigation?.serverTiming?.find(({ name }) => name === PARTS_HEADER)?.description;
}
