// No server can time the drawing of a guide or of search results, whichever request of the visit it interferes with.
//
// The test blocks the main thread in its first drawing. Every request must then reach its end without that thread.

import assert from "node:assert/strict";
import { Readable } from "node:stream";
import { describe, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser } from "puppeteer-core";
import { describeWithBrowsers } from "./support/deployment.js";
import { KIDNEY_GUIDE } from "./support/records.js";
import {
  forwardRequest,
  type OriginRequest,
  PART_PATH_PREFIX,
  sendReply,
  type UpstreamReply,
  useRelayedSite,
  VIEW_PATH,
  Visit,
} from "./support/relay-origin.js";
import { waitUntil } from "./support/server.js";

const DRAWING_PATH = "/drawing";
/** The client does not read the header that names these, so the visit succeeds whatever happens to their prefetches. */
const DECOY_HASHES = ["a", "b"].map((digit) => digit.repeat(64));
/** A request is taken to be necessary, and is released, if it has been held this long without any drawing or other request. */
const MAX_IDLE_MS = 1200;
/** The main thread may make only these, without which there is no lookup. */
const MAIN_THREAD_PATHS = ["/lookup", "/main"];
const FILLER = Buffer.alloc(64 << 10);
/** The undisturbed visit has these, in an order that depends on the host. */
const EXPECTED_PATH_PREFIXES = ["/renderer.", "/deferred.", "/search.", PART_PATH_PREFIX + DECOY_HASHES[1]];

/** Also submits the search, and repeats it if a busy host has refused it, so that the test evaluates nothing in a blocked page. */
const BLOCKING_SCRIPT = `
  new MutationObserver((_, observer) => {
    if (!document.querySelector("#hits > *, #guide-text > *")) return;
    observer.disconnect();
    const request = new XMLHttpRequest();
    request.open("GET", "${DRAWING_PATH}", false);
    request.send();
  }).observe(document, { childList: true, subtree: true });
  setInterval(() => document.querySelector("#retry:not([hidden])")?.click(), 200);
  if (!location.hash) addEventListener("DOMContentLoaded", () => {
    Object.assign(document.getElementById("term") ?? {}, { value: "kidney" }).form?.requestSubmit();
  });`;

/** "delayed" sends nothing until the drawing. "open" sends the headers and one byte. */
type Interference = "delayed" | "open";

interface Target {
  name: string;
  interference: Interference;
  /** Sorted. */
  expectedNames: string[];
}

/** Omits the hashes, which change, except those of the decoys. */
function nameRequest({ method, path }: OriginRequest): string {
  const isDecoy = DECOY_HASHES.some((hash) => path.endsWith(hash));
  return `${method} ${isDecoy ? path : path.replace(/\.[0-9a-f]{16}\..*|[0-9a-f]{64}/, "")}`;
}

async function fetchReplyWithDecoys(request: OriginRequest): Promise<UpstreamReply> {
  if (nameRequest(request).length > `GET ${PART_PATH_PREFIX}`.length + 32) {
    return { status: 200, headers: { "cache-control": "no-store" }, body: Buffer.alloc(2) };
  }
  const reply = await request.fetchReply();
  if (request.path === VIEW_PATH) reply.headers["tpir-parts"] = `${DECOY_HASHES.join(" ")},${DECOY_HASHES.join(" ")}`;
  return reply;
}

/** Sends filler as fast as flow control allows, until the browser resets the stream. */
function sendEndlessBody({ response }: OriginRequest): void {
  const filler = new Readable({ read: () => setImmediate(() => filler.push(FILLER)) });
  response.once("close", () => filler.destroy());
  filler.pipe(response);
}

// The browsers run concurrently, each with one visit at a time.
describe("the page's traffic during a drawing", { concurrency: true }, () => {
  const site = useRelayedSite();

  /** Returns the names of the visit's requests. It interferes with the first request that has `target.name`. */
  async function runVisit(
    context: TestContext,
    browser: Browser,
    fragment: string,
    target?: Target,
  ): Promise<string[]> {
    const visit = await Visit.create(context, site, browser);
    try {
      const names = await checkVisit(visit, browser, fragment, target);
      if (target) assert.deepEqual(names, target.expectedNames);
      return names;
    } catch (cause) {
      const requests = visit.requests.map(
        (request) => `${nameRequest(request)} ${request.isClosed ? request.response.statusCode : "is open"}`,
      );
      const visitName = target ? `with ${target.name} ${target.interference}` : "without interference";
      throw new Error(`the visit ${visitName} has failed after these requests: ${requests.join(", ")}`, { cause });
    }
  }

  async function checkVisit(visit: Visit, browser: Browser, fragment: string, target?: Target): Promise<string[]> {
    const isDrawing = (): boolean => visit.listRequests(DRAWING_PATH).length > 0;
    const listRequests = (): OriginRequest[] => visit.requests.filter(({ path }) => path !== DRAWING_PATH);
    // Firefox often stops reading a cancelled stream without resetting it, also with an idle main thread.
    const resetsStreams = !(await browser.version()).toLowerCase().startsWith("firefox");
    let [hasInterfered, lastRequestMs] = [false, 0];
    visit.handleRequest = async (request) => {
      if (request.path === DRAWING_PATH) return;
      lastRequestMs = performance.now();
      const isTarget = !hasInterfered && nameRequest(request) === target?.name;
      hasInterfered ||= isTarget;
      const reply = await fetchReplyWithDecoys(request);
      if (!isTarget) return sendReply(request, reply);
      const sendStart = () => request.response.writeHead(reply.status, reply.headers).write(reply.body.subarray(0, 1));
      if (target?.interference === "open") sendStart();
      await waitUntil(() => isDrawing() || performance.now() > lastRequestMs + MAX_IDLE_MS);
      if (target?.interference === "delayed") sendStart();
      if (isDrawing() && request.method !== "HEAD" && resetsStreams) sendEndlessBody(request);
      else request.response.end(reply.body.subarray(1));
    };
    await visit.reader.page.evaluateOnNewDocument(BLOCKING_SCRIPT);
    await visit.startLoading(fragment);
    await waitUntil(isDrawing);

    const listUnfinishedNames = (): string[] => [
      ...listRequests().flatMap((request) => (request.isClosed ? [] : [nameRequest(request)])),
      ...(target?.expectedNames ?? []).filter((name) => !listRequests().map(nameRequest).includes(name)),
    ];
    await waitUntil(() => listUnfinishedNames().length === 0).catch(() => {
      assert.fail(`these wait for the drawing: ${listUnfinishedNames()}`);
    });
    visit.listRequests(DRAWING_PATH)[0]?.response.writeHead(204).end();
    await visit.reader.waitUntil('document.readyState === "complete"');
    // The undisturbed visit shows which requests there are, including any that follow the drawing.
    if (!target) {
      await waitUntil(() => EXPECTED_PATH_PREFIXES.every((prefix) => visit.listRequests(prefix).length > 0));
      await sleep(MAX_IDLE_MS);
    }
    const mainThreadPaths = await visit.reader.page.evaluate(`performance.getEntriesByType("resource")
      .filter(({ name }) => name.startsWith("http")).map(({ name }) => new URL(name).pathname.split(".")[0])`);
    assert.deepEqual((mainThreadPaths as string[]).filter((path) => path !== DRAWING_PATH).sort(), MAIN_THREAD_PATHS);
    assert.deepEqual(visit.reader.errors, []);
    await visit.close();
    // A client whose view has failed or aged asks for one of these.
    return [...new Set(listRequests().map(nameRequest))].filter((name) => !name.includes(`${VIEW_PATH}/`)).sort();
  }

  describeWithBrowsers((getBrowser) => {
    for (const [visitName, fragment, interference] of [
      ["link", `#key=${KIDNEY_GUIDE.key}`, "delayed"],
      ["search", "", "open"],
    ] as const) {
      test(`does not follow the drawing of a ${visitName}, whichever reply is ${interference}`, async (context) => {
        const expectedNames = await runVisit(context, getBrowser(), fragment);
        for (const name of expectedNames) {
          await runVisit(context, getBrowser(), fragment, { name, interference, expectedNames });
        }
      });
    }

    test("has no layout of a link's key before the query", async (context) => {
      const visit = await Visit.create(context, site, getBrowser());
      visit.handleRequest = (request) => (request.method === "POST" ? undefined : forwardRequest(request));
      await visit.loadPage(`#key=${KIDNEY_GUIDE.key}`);
      await waitUntil(() => visit.requests.some(({ method }) => method === "POST"));
      const text = await visit.reader.page.evaluate(
        'document.body.innerHTML + [...document.querySelectorAll("input")].map(({ value }) => value)',
      );
      assert.ok(!String(text).includes(KIDNEY_GUIDE.key));
    });
  });
});
