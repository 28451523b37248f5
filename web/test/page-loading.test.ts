// The order of a visit's requests at a relay that also serves the page, and that none depends on a key or a term.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import type { IncomingMessage, ServerResponse } from "node:http";
import { join } from "node:path";
import { after, before, describe, type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { stringify } from "smol-toml";
import { type ClientConfig, loadConfig } from "tpir-client/node";
import { DecoderService } from "../src/workers/decoder-service.js";
import { FetchTransport } from "../src/workers/fetch-transport.js";
import { initSync } from "../wasm/tpir_wasm.js";
import type { BrowserName } from "./support/browser.js";
import { servePage, TestCluster } from "./support/cluster.js";
import { describeInBrowsers } from "./support/deployment.js";
import { Reader } from "./support/reader.js";
import { KIDNEY_GUIDE, RECORDS } from "./support/records.js";
import { type Certificate, createCertificate, startServer, waitUntil } from "./support/server.js";
import { startWorkerServices } from "./support/worker-services.js";

const VIEW_PATH = "/v1/relay/view";
const QUERY_PATH = "/v1/relay/query";
const PART_PATH_PREFIX = "/v1/relay/parts/";
const ENCODED_SIGNATURE_BYTES = 65;
const ANSWER_OUTCOME_INDEX = 0;
/** An offset inside the sum of a quorum's answers, behind its five nonces. */
const ANSWER_SUM_OFFSET = 100;
const MAX_FORWARDING_ATTEMPT_COUNT = 40;
/** HTTP/2 forbids these. */
const HTTP1_HEADERS = ["connection", "keep-alive", "transfer-encoding"];
const QUORUM_SIZE = 5;
const EARLY_MASK_COUNT = 3;
/** A text, a record in another row, a binary record and no record. */
const LINK_KEYS = [KIDNEY_GUIDE.key, "guide/paracetamol", "binary", "absent"];
/** Their common text gives the table a dictionary. */
const SIMILAR_RECORDS = Array.from({ length: 2000 }, (_, index) => ({
  key: `similar/${index}`,
  value: `${KIDNEY_GUIDE.value} ${RECORDS.slice(0, 12).map(({ key }) => key)} ${index}`,
}));

interface SeenRequest {
  method: string;
  path: string;
  body: Buffer<ArrayBuffer>;
}

/** A query whose headers have arrived. `request.body` has the bytes so far. */
interface Upload {
  request: SeenRequest;
  isStreamed: boolean;
  response: ServerResponse;
}

interface Origin {
  url: string;
  config: ClientConfig;
  stop(): void;
}

let cluster: TestCluster;
/** It has no TLS, so the page streams no upload to it. */
let origin: Origin;
let http1Origin: Origin;
let http2Origin: Origin;
let relayUrl: string;
let requests: SeenRequest[] = [];
/** The origin awaits it before it forwards a request. If it returns a status, that is the reply. */
let interceptRequest: (request: SeenRequest) => Promise<number | undefined> | number | undefined;

let acceptsEarlyMasks = true;
let corruptsQuorumAnswers = false;
let uploads: Upload[] = [];
const keysHashes = new Set<string>();

function skipVarint(body: Buffer, offset: number): number {
  return body.findIndex((byte, index) => index >= offset && byte < 0x80) + 1;
}

/** The advice depends on the load of the host. In a view, it follows the announcements, the preferred operators and 7 penalties. */
function replaceAdvice(body: Buffer): void {
  const keysOffset = Math.max(...[...keysHashes].map((hash) => body.indexOf(hash, 0, "hex")));
  if (keysOffset < 0) return;
  let offset = keysOffset + 32;
  for (let operator = 0; operator < 7; operator++) {
    if (body[offset++]) offset = skipVarint(body, offset + 32) + ENCODED_SIGNATURE_BYTES;
  }
  body[offset + 8] = Number(acceptsEarlyMasks);
}

/** Returns the offsets of the matrix and of the first member in a `RelayedQuery`. The member count precedes the latter. */
function findQueryOffsets(body: Buffer): { matrixOffset: number; membersOffset: number } {
  const matrixOffset = skipVarint(body, 1) + 32;
  return { matrixOffset, membersOffset: skipVarint(body, matrixOffset + 3) + 2 };
}

function describeQuery(body: Buffer): string {
  const { matrixOffset, membersOffset } = findQueryOffsets(body);
  return `${body[matrixOffset] ? "index" : "records"} ${body[membersOffset - 1]}`;
}

function listQueries(): string[] {
  return requests.filter(({ path }) => path === QUERY_PATH).map(({ body }) => describeQuery(body));
}

/**
 * Concurrent requests have no order. A slow host needs further views, and the keys' part changes every ten minutes.
 */
function describeTraffic(): string[] {
  const relevant = requests.filter(({ path }) => path !== VIEW_PATH);
  const lines = relevant.map(
    ({ method, path, body }) => `${method} ${path.replace(/[0-9a-f]{64}/, "")} ${body.length}`,
  );
  return [...new Set(lines)].sort();
}

function countRequests(prefix: string): number {
  return requests.filter(({ path }) => path.startsWith(prefix)).length;
}

async function fetchView(): Promise<{ recordsParts: string[] }> {
  const header = (await fetch(relayUrl + VIEW_PATH)).headers.get("tpir-parts") ?? "";
  return { recordsParts: (header.split(",")[0] ?? "").split(" ").map((hash) => PART_PATH_PREFIX + hash) };
}

/** On a busy host the relay can take an operator for silent. The page would then retry, so the origin resends the query instead. */
async function forwardRequest(url: URL, request: SeenRequest): Promise<{ reply: Response; body: Buffer }> {
  const { method, path } = request;
  for (let attemptCount = 1; ; attemptCount++) {
    const headers = { "accept-encoding": "identity" };
    const reply = await fetch(url, { method, headers, body: method === "POST" ? request.body : null });
    const body = Buffer.from(await reply.arrayBuffer());
    const hasFailed = reply.status === 429 || (path === QUERY_PATH && reply.ok && body[1] !== ANSWER_OUTCOME_INDEX);
    if (!hasFailed || attemptCount === MAX_FORWARDING_ATTEMPT_COUNT) return { reply, body };
    await setTimeout(50);
  }
}

async function handleRequest(incoming: IncomingMessage, response: ServerResponse, pageUrl: string): Promise<void> {
  const { method = "", url: path = "" } = incoming;
  const request = { method, path, body: Buffer.alloc(0) };
  if (path === QUERY_PATH) uploads.push({ request, isStreamed: !incoming.headers["content-length"], response });
  for await (const chunk of incoming) request.body = Buffer.concat([request.body, chunk]);
  if (incoming.aborted) return;
  requests.push(request);
  const status = await interceptRequest(request);
  response.sendDate = !status;
  if (status) return void response.writeHead(status, { "retry-after": "10" }).end();
  const { reply, body } = await forwardRequest(new URL(path, path.startsWith("/v1/") ? relayUrl : pageUrl), request);
  const keysHash = reply.headers.get("tpir-parts")?.slice(0, 64);
  if (keysHash) keysHashes.add(keysHash);
  if (path === VIEW_PATH || path === QUERY_PATH) replaceAdvice(body);
  if (corruptsQuorumAnswers && path === QUERY_PATH && describeQuery(request.body) === "records 5") {
    body.fill(0, ANSWER_SUM_OFFSET, ANSWER_SUM_OFFSET + 32);
  }
  const headers = [...reply.headers].filter(([name]) => !HTTP1_HEADERS.includes(name));
  response.writeHead(reply.status, Object.fromEntries(headers)).end(body);
}

/** Starts a server that is both the page's origin and its only relay. */
async function startOrigin(config: ClientConfig, certificate?: Certificate, usesHttp2 = false): Promise<Origin> {
  const server = await startServer(
    (incoming, response) => handleRequest(incoming, response, pageServer.url),
    certificate,
    usesHttp2,
  );
  const configFile = join(cluster.temporaryDirectory, "page.toml");
  const pageConfig = { ...config, relay_urls: [server.url], direct_fallback: false };
  await writeFile(configFile, stringify(pageConfig));
  const pageServer = await servePage(configFile);
  const stop = (): void => {
    server.stop();
    pageServer.stop();
  };
  return { url: server.url, config: pageConfig, stop };
}

describe("the page's loading", () => {
  before(async () => {
    cluster = await TestCluster.create([...RECORDS, ...SIMILAR_RECORDS], ["--relays", "1"]);
    const config = await loadConfig(cluster.configFile);
    relayUrl = config.relay_urls?.[0] ?? "";
    const certificate = await createCertificate(cluster.temporaryDirectory);
    origin = await startOrigin(config);
    http1Origin = await startOrigin(config, certificate);
    http2Origin = await startOrigin(config, certificate, true);
    initSync({ module: await readFile("wasm/tpir_wasm_bg.wasm") });
    await waitUntil(async () => (await fetchView()).recordsParts.length > 1);
  });

  after(async () => {
    for (const server of [origin, http1Origin, http2Origin]) server?.stop();
    await cluster?.destroy();
  });

  const prepare = () => {
    [interceptRequest, acceptsEarlyMasks, corruptsQuorumAnswers] = [() => undefined, true, false];
    return "about:blank";
  };

  for (const [isStalled, term] of [
    [false, "kidney"],
    [false, "xylophone"],
    [true, "kidney"],
  ] as const) {
    test(`sends masks behind the queries for "${term}", and ranks once they have ${isStalled ? "been cancelled" : "a reply"}`, async (context) => {
      prepare();
      const [transport, decoder, events] = [new FetchTransport(), new DecoderService(), [] as string[]];
      const fetchFromRelay = transport.fetchFromRelay.bind(transport);
      transport.fetchFromRelay = async (request, signal) => {
        const description = request.body && describeQuery(Buffer.from(request.body));
        // The origin would see concurrent requests in any order. A slow host may repeat the search's query.
        if (description === "index 5" && !events.includes("search query")) events.push("search query");
        if (description !== "records 3") return fetchFromRelay(request, signal);
        events.push("masks start");
        await (isStalled ? once(signal, "abort") : setTimeout(200));
        return fetchFromRelay(request, signal).finally(() => events.push("masks end"));
      };
      const rankTitles = decoder.rankTitles.bind(decoder);
      decoder.rankTitles = (...parameters) => {
        events.push("ranking");
        return rankTitles(...parameters);
      };
      const { network } = startWorkerServices(
        context,
        { config: origin.config, sendsMasksEarly: true },
        transport,
        decoder,
      );
      // This loads the records' metadata, as the page does when it starts.
      await network.getRecord(1, "absent", 0n, { acceptsLateResult: true });
      const options = { preparesGet: true, acceptsLateResult: true, decodingAllowanceMs: 1000 };
      const { hits } = await network.searchTitles(1, term, options);
      assert.equal(hits[0]?.key, term === "kidney" ? KIDNEY_GUIDE.key : undefined);
      assert.deepEqual(events, ["search query", "masks start", "masks end", "ranking"]);
    });
  }

  for (const isStreamBroken of [false, true]) {
    test(`starts a query before the directory has arrived${isStreamBroken ? ", and resends it whole if that fails" : ""}`, async (context) => {
      prepare();
      [requests, uploads] = [[], []];
      const streamedBodies: unknown[] = [];
      const originalFetch = fetch;
      context.mock.method(globalThis, "fetch", (url: string, options?: RequestInit) => {
        if (!(options?.body instanceof ReadableStream)) return originalFetch(url, options);
        streamedBodies.push(options.body);
        return isStreamBroken ? Promise.reject(new TypeError("HTTP/2 is required")) : originalFetch(url, options);
      });
      const directoryPath = (await fetchView()).recordsParts[1];
      const [transport, hasStarted] = [new FetchTransport(origin.url), () => uploads.length > 0];
      interceptRequest = async ({ path }) => {
        if (path === directoryPath) await waitUntil(() => (isStreamBroken ? streamedBodies.length > 0 : hasStarted()));
        return undefined;
      };
      const { network } = startWorkerServices(context, { config: origin.config }, transport, new DecoderService());
      assert.equal((await network.getRecord(1, KIDNEY_GUIDE.key, 0n, { acceptsLateResult: true })).status, "found");
      assert.deepEqual([streamedBodies.length, listQueries()], [1, ["records 5"]]);
    });
  }

  function defineBrowserTests(getReader: () => Reader, browserName: BrowserName): void {
    let failedUrls: string[] = [];

    /** Starts a visit with an empty cache. */
    const startVisit = async (context: TestContext, fragment = "", { url } = origin): Promise<Reader> => {
      const reader = await Reader.openTab(await getReader().page.browser().createBrowserContext());
      context.after(async () => {
        await reader.page.browserContext().close();
        assert.deepEqual(reader.errors, []);
      });
      [requests, uploads, failedUrls] = [[], [], []];
      reader.page.on("requestfailed", (request) => failedUrls.push(request.url()));
      await reader.page.goto(`${url}/${fragment}`, { waitUntil: "domcontentloaded" });
      return reader;
    };

    /** Checks the outcome and the order of the requests, and returns their description. */
    const visitLink = async (context: TestContext, key: string, linkOrigin: Origin): Promise<string[]> => {
      const reader = await startVisit(context, `#key=${key}`, linkOrigin);
      await reader.waitForOutcome();
      assert.deepEqual([await reader.getText("#alert"), await reader.isVisible("#guide-text")], ["", key !== "absent"]);
      await waitUntil(() => ["/search.", "/renderer.", "/deferred."].every((prefix) => countRequests(prefix) > 0));
      const findIndex = (prefix: string): number => requests.findIndex(({ path }) => path.startsWith(prefix));
      assert.ok(findIndex(QUERY_PATH) < Math.min(findIndex("/search."), findIndex("/deferred.")));
      assert.equal(countRequests("/lookup."), 1);
      assert.deepEqual(listQueries(), ["records 5"]);
      assert.ok(requests.every(({ path, body }) => !path.includes(key) && !body.includes(key)));
      return describeTraffic();
    };

    test("makes the same requests for a link to any key, and loads its other code only after its query", async (context) => {
      const traces: string[][] = [];
      for (const key of LINK_KEYS) traces.push(await visitLink(context, key, origin));
      for (const trace of traces) assert.deepEqual(trace, traces[0]);
    });

    /** Returns the requests of a link whose query leaves whole, and the length of that query up to its fourth member. */
    const visitWithoutStream = async (context: TestContext): Promise<{ trace: string[]; prefixLength: number }> => {
      const trace = await visitLink(context, KIDNEY_GUIDE.key, origin);
      const { body } = uploads[0]?.request ?? assert.fail("no query has arrived");
      const { membersOffset } = findQueryOffsets(body);
      return { trace, prefixLength: membersOffset + (EARLY_MASK_COUNT * (body.length - membersOffset)) / QUORUM_SIZE };
    };

    /** Delays the reply for the records' directory until `release` has resolved. */
    const delayDirectory = async (release: () => Promise<void>): Promise<void> => {
      const directoryPath = (await fetchView()).recordsParts[1];
      let gate: Promise<void> | undefined;
      interceptRequest = async ({ path }) => {
        if (path !== directoryPath) return undefined;
        gate ??= release();
        await gate;
        return undefined;
      };
    };

    // Firefox has no request streams.
    const streamOptions = { skip: browserName !== "chromium" };

    test(
      "uploads three masks before the directory has arrived, with the same sizes for any key",
      streamOptions,
      async (context) => {
        const { trace, prefixLength } = await visitWithoutStream(context);
        for (const key of LINK_KEYS) {
          let stateBeforeDirectory: unknown;
          await delayDirectory(async () => {
            await waitUntil(() => (uploads[0]?.request.body.length ?? 0) >= prefixLength);
            stateBeforeDirectory = [uploads[0]?.request.body.length, listQueries()];
          });
          assert.deepEqual(await visitLink(context, key, http2Origin), trace);
          assert.deepEqual(stateBeforeDirectory, [prefixLength, []]);
          assert.deepEqual(
            uploads.map(({ isStreamed }) => isStreamed),
            [true],
          );
        }
      },
    );

    test(
      "sends the same three masks in a whole query if the relay resets their stream",
      streamOptions,
      async (context) => {
        const { trace, prefixLength } = await visitWithoutStream(context);
        for (const key of [KIDNEY_GUIDE.key, "absent"]) {
          await delayDirectory(async () => {
            await waitUntil(() => (uploads[0]?.request.body.length ?? 0) >= prefixLength);
            uploads[0]?.response.destroy(new Error("the test resets this stream"));
          });
          assert.deepEqual(await visitLink(context, key, http2Origin), trace);
          assert.deepEqual(
            uploads.map(({ isStreamed }) => isStreamed),
            [true, false],
          );
          const [prefix, query] = uploads.map(({ request }) => request.body);
          assert.deepEqual(query?.subarray(0, prefixLength), prefix);
        }
      },
    );

    test("sends a link's query whole if the browser or the relay lacks request streams", async (context) => {
      const { trace } = await visitWithoutStream(context);
      const dictionaryPath = (await fetchView()).recordsParts[2] ?? assert.fail("the table has no dictionary");
      for (const key of [KIDNEY_GUIDE.key, "absent"]) {
        await delayDirectory(async () => {
          // Chromium refuses to send a stream over HTTP/1.1.
          if (browserName === "chromium") return waitUntil(() => failedUrls.includes(http1Origin.url + QUERY_PATH));
          // The lookup has started once it asks for the dictionary. It needs a moment more to seal three masks.
          await waitUntil(() => countRequests(dictionaryPath) > 0);
          await setTimeout(200);
        });
        assert.deepEqual(await visitLink(context, key, browserName === "chromium" ? http1Origin : http2Origin), trace);
        assert.deepEqual(
          uploads.map(({ isStreamed }) => isStreamed),
          [false],
        );
      }
    });

    test("sends three masks after the load and after any search, and two for each submission and tap", async (context) => {
      const traces: string[][] = [];
      for (const term of ["kidney", "xylophone"]) {
        const reader = await startVisit(context);
        await waitUntil(() => listQueries().length === 1);
        // Once this has ended, the page has the metadata that the masks after a search need.
        await reader.openKey("absent");
        await reader.searchTitles(term);
        await waitUntil(() => listQueries().length === 4);
        traces.push(describeTraffic());
        for (const key of [KIDNEY_GUIDE.key, "guide/paracetamol"]) {
          await reader.openKey(key);
          assert.equal(await reader.getText("#guide-key"), key);
        }
        const queries = listQueries();
        // These two travel on different connections. The tests above check the order in which they are sent.
        assert.deepEqual(queries.splice(2, 2).sort(), ["index 2", "records 3"]);
        assert.deepEqual(queries, ["index 3", "records 5", "records 2", "records 5"]);
      }
      assert.deepEqual(traces[1], traces[0]);
    });

    test("sends no mask early if the relay advises against it", async (context) => {
      acceptsEarlyMasks = false;
      const reader = await startVisit(context);
      await waitUntil(() => countRequests("/search.") > 0);
      await reader.openFirstHit("kidney");
      assert.equal(await reader.getText("#guide-text"), KIDNEY_GUIDE.value);
      assert.deepEqual(listQueries(), ["index 5", "records 5"]);
    });

    test("requests the parts before its module has arrived, and its query before the dictionary has", async (context) => {
      const [, directoryPath, dictionaryPath] = (await fetchView()).recordsParts;
      assert.ok(directoryPath && dictionaryPath);
      interceptRequest = async ({ path }) => {
        if (path.startsWith("/lookup.")) await waitUntil(() => countRequests(directoryPath) > 0);
        if (path === dictionaryPath) await waitUntil(() => countRequests(QUERY_PATH) > 0);
        return undefined;
      };
      const reader = await startVisit(context, "#key=similar/7");
      await reader.waitForOutcome();
      assert.equal(await reader.getText("#guide-text"), SIMILAR_RECORDS[7]?.value);
      assert.deepEqual([countRequests(directoryPath), countRequests(dictionaryPath)], [1, 1]);
    });

    test("decodes no row without the dictionary, if that download fails", async (context) => {
      const dictionaryPath = (await fetchView()).recordsParts[2];
      interceptRequest = async ({ path }) => {
        if (path !== dictionaryPath) return undefined;
        await waitUntil(() => countRequests(QUERY_PATH) > 0);
        return 410;
      };
      const reader = await startVisit(context, "#key=similar/7");
      await reader.waitForOutcome();
      assert.equal(await reader.getText("#guide-text"), SIMILAR_RECORDS[7]?.value);
      assert.equal(countRequests(`${VIEW_PATH}/records`), 1);
    });

    test("does not repeat a request for the view that the relay has refused", async (context) => {
      interceptRequest = ({ path }) => (path === VIEW_PATH ? 429 : undefined);
      const reader = await startVisit(context, `#key=${KIDNEY_GUIDE.key}`);
      await reader.waitForOutcome();
      assert.match(await reader.getText("#alert"), /busy/);
      assert.equal(countRequests("/v1/"), 1);
    });

    /** Shifts `Date.now` in the page and its workers, by the number in the latest message on the channel `clock`. */
    const openWithWrongClock = async (fragment = ""): Promise<Reader> => {
      const shim = `{
        let [offsetMs, readTime] = [-600000, Date.now];
        Date.now = () => readTime() + offsetMs;
        (self.clockChannel = new BroadcastChannel("clock")).onmessage = ({ data }) => (offsetMs = data);
      }`;
      await getReader().page.evaluateOnNewDocument(`${shim}; window.Blob = class extends Blob {
        constructor(parts, options) { super([${JSON.stringify(shim)}, ...parts], options) }
      }`);
      await getReader().page.goto(`${origin.url}/${fragment}`, { waitUntil: "domcontentloaded" });
      return getReader();
    };

    test("measures the origin's time again after the device has corrected its clock", async () => {
      const reader = await openWithWrongClock();
      await reader.openKey(KIDNEY_GUIDE.key);
      assert.equal(await reader.getText("#guide-text"), KIDNEY_GUIDE.value);
      await reader.page.evaluate('new BroadcastChannel("clock").postMessage(0)');
      await reader.waitUntil("Date.now() > new Date().getTime() - 1000");
      await reader.waitForGuide("guide/paracetamol");
    });

    const waitForLastView = async (): Promise<void> => {
      await waitUntil(() => countRequests(VIEW_PATH) > 1);
      for (let count = 0; count < countRequests(VIEW_PATH); await setTimeout(1500)) count = countRequests(VIEW_PATH);
    };

    for (const key of [KIDNEY_GUIDE.key, "absent"]) {
      test(`repeats a link's lookup of "${key}" that has started before the origin's time arrived`, async () => {
        // The views look expired, so the lookup asks for further ones until it is refused. Nothing else asks for a second one.
        interceptRequest = async ({ method }) => {
          if (method === "HEAD") await waitForLastView();
          return undefined;
        };
        requests = [];
        const reader = await openWithWrongClock(`#key=${key}`);
        await reader.waitForOutcome();
        assert.deepEqual(
          [await reader.getText("#alert"), await reader.isVisible("#guide-text")],
          ["", key !== "absent"],
        );
        assert.deepEqual(listQueries(), ["records 5"]);
        // A later lookup uses the same late reply.
        await reader.openKey(KIDNEY_GUIDE.key);
        assert.equal(await reader.getText("#guide-text"), KIDNEY_GUIDE.value);
        assert.equal(requests.filter(({ method }) => method === "HEAD").length, 1);
      });
    }

    test("measures the origin's time again after an error", async () => {
      interceptRequest = ({ method }) => (method === "HEAD" ? 503 : undefined);
      const reader = await openWithWrongClock();
      await reader.openKey(KIDNEY_GUIDE.key);
      assert.notEqual(await reader.getText("#alert"), "");
      interceptRequest = () => undefined;
      await reader.waitForGuide(KIDNEY_GUIDE.key);
    });

    test("loads its deferred code in the middle of a lookup that needs the full query, whatever the key", async (context) => {
      for (const key of [KIDNEY_GUIDE.key, "absent"]) {
        corruptsQuorumAnswers = true;
        const reader = await startVisit(context, `#key=${key}`);
        await reader.waitForOutcome();
        assert.equal(await reader.getText("#alert"), "");
        assert.equal(await reader.isVisible("#guide-text"), key !== "absent");
        await waitUntil(() => countRequests("/search.") > 0);
        assert.deepEqual([...new Set(listQueries())], ["records 5", "records 1"]);
        assert.equal(countRequests("/deferred."), 1);
      }
    });

    test("replaces its workers if the deferred code fails to load in the middle of a lookup", async (context) => {
      corruptsQuorumAnswers = true;
      interceptRequest = ({ path }) => (path.startsWith("/deferred.") ? 503 : undefined);
      const reader = await startVisit(context, `#key=${KIDNEY_GUIDE.key}`);
      await reader.waitForOutcome();
      assert.notEqual(await reader.getText("#alert"), "");
      interceptRequest = () => undefined;
      await reader.waitForGuide(KIDNEY_GUIDE.key);
      // The browser reports the worker's uncaught exception.
      reader.errors.length = 0;
    });

    test("searches after the search code has failed to load", async (context) => {
      interceptRequest = ({ path }) => (path.startsWith("/search.") ? 503 : undefined);
      const reader = await startVisit(context);
      await reader.searchTitles("kidney");
      assert.notEqual(await reader.getText("#alert"), "");
      interceptRequest = () => undefined;
      await reader.openFirstHit("kidney");
      assert.equal(await reader.getText("#guide-text"), KIDNEY_GUIDE.value);
    });
  }

  describeInBrowsers(prepare, defineBrowserTests, { acceptsTestCertificate: true });
});
