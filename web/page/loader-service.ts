// The loader worker, which makes the page's own requests. The main thread draws guides and results, and a server could time
// that work by any request, read or cancellation that waits for that thread.

import type { PrefetchedView } from "../src/types.js";
import { collectBody, downloadCode, startDownload } from "../src/workers/download.js";
import { sleep } from "../src/workers/timers.js";
import { PARTS_HEADER } from "./parts-header.js";

/** `VIEW_PATH` and `PART_PATH_PREFIX` in the `tpir-protocol` crate. */
const VIEW_PATH = "/v1/relay/view";
const PART_PATH_PREFIX = "/v1/relay/parts/";
/** The client makes its own request for a longer view or part. */
const MAX_VIEW_BYTES = 1 << 20;
const MAX_PART_BYTES = 16 << 20;
/** The keys and the directory. The dictionary would share the link with them, and is not needed before the row. */
const LOOKUP_PART_COUNT = 2;
/** Also the dictionary and the public page. */
const SEARCH_PART_COUNT = 4;
/**
 * The directory follows the view and the keys, which let three masks upload during its download. A browser's cache reorders
 * requests that start together.
 */
const DIRECTORY_DELAY_MS = 25;
/** As in `FetchTransport`, so that the client finds the parts in the browser's cache. */
const RELAY_OPTIONS: RequestInit = { credentials: "same-origin", referrerPolicy: "no-referrer", redirect: "error" };

export class LoaderService {
  /** The client repeats the request if this fails. */
  warmCache(url: string, options?: RequestInit): void {
    startDownload(url, MAX_PART_BYTES, options)
      .then(({ readBody }) => readBody(() => {}))
      .catch(() => {});
  }

  /** Also requests the parts that `pagePartLists` and the reply name. */
  async fetchView(
    relayUrl: string,
    isLinkVisit: boolean,
    pagePartLists: string | undefined,
  ): Promise<PrefetchedView | undefined> {
    const [requestedAtMs, requestedHashes] = [performance.now(), new Set<string>()];
    const requestParts = async (partLists: string | null | undefined): Promise<void> => {
      const hashes = partLists?.split(",")[isLinkVisit ? 0 : 1]?.match(/[0-9a-f]{64}/g) ?? [];
      for (const [index, hash] of hashes.slice(0, isLinkVisit ? LOOKUP_PART_COUNT : SEARCH_PART_COUNT).entries()) {
        if (requestedHashes.has(hash)) continue;
        requestedHashes.add(hash);
        this.warmCache(relayUrl + PART_PATH_PREFIX + hash, RELAY_OPTIONS);
        if (index === 0) await sleep(DIRECTORY_DELAY_MS);
      }
    };
    // After Back or in a restored tab, a browser would otherwise reuse a view of any age.
    const pendingDownload = startDownload(relayUrl + VIEW_PATH, MAX_VIEW_BYTES, {
      ...RELAY_OPTIONS,
      cache: "no-cache",
    });
    // The `await` below reports a failure.
    pendingDownload.catch(() => {});
    await requestParts(pagePartLists);
    const download = await pendingDownload;
    const { status, headers } = download.response;
    if (status === 429) return { relayUrl, retryAfter: headers.get("retry-after") ?? undefined };
    if (status !== 200) return undefined;
    await requestParts(headers.get(PARTS_HEADER));
    return { relayUrl, body: await collectBody(download), latencyMs: performance.now() - requestedAtMs };
  }

  /** Resolves to `undefined` if the server does not state its time. */
  async fetchServerTimeMs(url: string): Promise<number | undefined> {
    const { headers, ok } = (await startDownload(url, 0, { method: "HEAD", cache: "no-store" })).response;
    // A cache keeps the `Date` of a stored reply, and states the time since then as `Age` (RFC 9111, section 5.1).
    const ageSeconds = Number(/^\d+/.exec(headers.get("age") ?? "")?.[0] ?? 0);
    const timeMs = Date.parse(headers.get("date") ?? "") + 1000 * ageSeconds;
    if (Number.isFinite(timeMs)) return timeMs;
    if (!ok) throw new Error("the origin has refused the request");
    return undefined;
  }

  async fetchScript(url: string): Promise<string> {
    return new TextDecoder().decode(await downloadCode(url));
  }
}
