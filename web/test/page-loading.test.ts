// The order of a visit's requests at a relay that also serves the page, and that none depends on a key or a term.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { stringify } from "smol-toml";
import { type ClientConfig, loadConfig } from "tpir-client/node";
import { DecoderService } from "../src/workers/decoder-service.js";
import { FetchTransport } from "../src/workers/fetch-transport.js";
import { initSync } from "../wasm/tpir_wasm.js";
import { servePage, TestCluster } from "./support/cluster.js";
import { describeInBrowsers } from "./support/deployment.js";
import { Reader } from "./support/reader.js";
import { KIDNEY_GUIDE, RECORDS } from "./support/records.js";
import { startServer, type TestServer, waitUntil } from "./support/server.js";
import { startWorkerServices } from "./support/worker-services.js";

const VIEW_PATH = "/v1/relay/view";
const QUERY_PATH = "/v1/relay/query";
const PART_PATH_PREFIX = "/v1/relay/parts/";
const ENCODED_SIGNATURE_BYTES = 65;
const ANSWER_OUTCOME_INDEX = 0;
/** An offset inside the sum of a quorum's answers, behind its five nonces. */
const ANSWER_SUM_OFFSET = 100;
const MAX_FORWARDING_ATTEMPT_COUNT = 40;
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

let cluster: TestCluster;
let origin: TestServer;
let pageServer: Awaited<ReturnType<typeof servePage>>;
let pageConfig: ClientConfig;
let relayUrl: string;
let requests: SeenRequest[] = [];
/** The origin awaits it before it forwards a request. If it returns a status, that is the reply. */
let interceptRequest: (request: SeenRequest) => Promise<number | undefined> | number | undefined;

let acceptsEarlyMasks = true;
let corruptsQuorumAnswers = false;
/** The paths of the requests whose headers have arrived. */
let startedPaths: string[] = [];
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

/** Returns the matrix and the number of operators of a `RelayedQuery`. */
function describeQuery(body: Buffer): string {
  const matrixOffset = skipVarint(body, 1) + 32;
  return `${body[matrixOffset] ? "index" : "records"} ${body[skipVarint(body, matrixOffset + 3) + 1]}`;
}

function listQueries(): string[] {
  return requests.filter(({ path }) => path === QUERY_PATH).map(({ body }) => describeQuery(body));
}

/**
 * Concurrent requests have no order, and a browser asks for the icon as it likes. A slow host needs further views, and
 * the keys' part changes every ten minutes.
 */
function describeTraffic(): string[] {
  const relevant = requests.filter(({ path }) => path !== "/icon.svg" && path !== VIEW_PATH);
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

describe("the page's loading", () => {
  before(async () => {
    cluster = await TestCluster.create([...RECORDS, ...SIMILAR_RECORDS], ["--relays", "1"]);
    const config = await loadConfig(cluster.configFile);
    relayUrl = config.relay_urls?.[0] ?? "";
    origin = await startServer(async (incoming, response) => {
      const { method = "", url: path = "" } = incoming;
      startedPaths.push(path);
      const request = { method, path, body: Buffer.concat(await incoming.toArray()) };
      requests.push(request);
      const status = await interceptRequest(request);
      response.sendDate = !status;
      if (status) return void response.writeHead(status, { "retry-after": "10" }).end();
      const url = new URL(path, path.startsWith("/v1/") ? relayUrl : pageServer.url);
      const { reply, body } = await forwardRequest(url, request);
      const keysHash = reply.headers.get("tpir-parts")?.slice(0, 64);
      if (keysHash) keysHashes.add(keysHash);
      if (path === VIEW_PATH || path === QUERY_PATH) replaceAdvice(body);
      if (corruptsQuorumAnswers && path === QUERY_PATH && describeQuery(request.body) === "records 5") {
        body.fill(0, ANSWER_SUM_OFFSET, ANSWER_SUM_OFFSET + 32);
      }
      response.writeHead(reply.status, Object.fromEntries(reply.headers)).end(body);
    });
    const configFile = join(cluster.temporaryDirectory, "page.toml");
    pageConfig = { ...config, relay_urls: [origin.url], direct_fallback: false };
    await writeFile(configFile, stringify(pageConfig));
    initSync({ module: await readFile("wasm/tpir_wasm_bg.wasm") });
    pageServer = await servePage(configFile);
    await waitUntil(async () => (await fetchView()).recordsParts.length > 1);
  });

  after(async () => {
    for (const server of [origin, pageServer]) server?.stop();
    await cluster?.destroy();
  });

  const prepare = () => {
    [interceptRequest, acceptsEarlyMasks, corruptsQuorumAnswers] = [() => undefined, true, false];
    return "about:blank";
  };

  for (const isStalled of [false, true]) {
    test(`ranks only after the masks of the next lookup have ${isStalled ? "been cancelled" : "a reply"}`, async (context) => {
      prepare();
      const [transport, decoder, events] = [new FetchTransport(), new DecoderService(), [] as string[]];
      const fetchFromRelay = transport.fetchFromRelay.bind(transport);
      transport.fetchFromRelay = async (request, signal) => {
        if (!request.body || describeQuery(Buffer.from(request.body)) !== "records 3") {
          return fetchFromRelay(request, signal);
        }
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
        { config: pageConfig, sendsMasksEarly: true },
        transport,
        decoder,
      );
      // This loads the records' metadata, as the page does when it starts.
      await network.getRecord(1, "absent", 0n, { acceptsLateResult: true });
      const options = { preparesGet: true, acceptsLateResult: true, decodingAllowanceMs: 1000 };
      assert.equal((await network.searchTitles(1, "kidney", options)).hits[0]?.key, KIDNEY_GUIDE.key);
      assert.deepEqual(events, ["masks start", "masks end", "ranking"]);
    });
  }

  for (const isStreamBroken of [false, true]) {
    test(`starts a query before the directory has arrived${isStreamBroken ? ", and resends it whole if that fails" : ""}`, async (context) => {
      prepare();
      [requests, startedPaths] = [[], []];
      const streamedBodies: unknown[] = [];
      const originalFetch = fetch;
      context.mock.method(globalThis, "fetch", (url: string, options?: RequestInit) => {
        if (!(options?.body instanceof ReadableStream)) return originalFetch(url, options);
        streamedBodies.push(options.body);
        return isStreamBroken ? Promise.reject(new TypeError("HTTP/2 is required")) : originalFetch(url, options);
      });
      const directoryPath = (await fetchView()).recordsParts[1];
      const [transport, hasStarted] = [new FetchTransport(origin.url), () => startedPaths.includes(QUERY_PATH)];
      interceptRequest = async ({ path }) => {
        if (path === directoryPath) await waitUntil(() => (isStreamBroken ? streamedBodies.length > 0 : hasStarted()));
        return undefined;
      };
      const { network } = startWorkerServices(context, { config: pageConfig }, transport, new DecoderService());
      assert.equal((await network.getRecord(1, KIDNEY_GUIDE.key, 0n, { acceptsLateResult: true })).status, "found");
      assert.deepEqual([streamedBodies.length, listQueries()], [1, ["records 5"]]);
    });
  }

  describeInBrowsers(prepare, (getReader) => {
    /** Starts a visit with an empty cache. */
    const startVisit = async (context: TestContext, fragment = ""): Promise<Reader> => {
      const reader = await Reader.openTab(await getReader().page.browser().createBrowserContext());
      context.after(async () => {
        await reader.page.browserContext().close();
        assert.deepEqual(reader.errors, []);
      });
      requests = [];
      await reader.page.goto(`${origin.url}/${fragment}`, { waitUntil: "domcontentloaded" });
      return reader;
    };

    test("makes the same requests for a link to any key, and loads its other code only after its query", async (context) => {
      const traces: string[][] = [];
      for (const key of [KIDNEY_GUIDE.key, "guide/paracetamol", "binary", "absent"]) {
        const reader = await startVisit(context, `#key=${key}`);
        await reader.waitForOutcome();
        assert.equal(await reader.isVisible("#guide-text"), key !== "absent");
        await waitUntil(() => countRequests("/search.") > 0 && countRequests("/renderer.") > 0);
        const findIndex = (prefix: string): number => requests.findIndex(({ path }) => path.startsWith(prefix));
        await waitUntil(() => countRequests("/deferred.") > 0);
        assert.ok(findIndex(QUERY_PATH) < Math.min(findIndex("/search."), findIndex("/deferred.")));
        assert.equal(countRequests("/lookup."), 1);
        assert.deepEqual(listQueries(), ["records 5"]);
        assert.ok(requests.every(({ path, body }) => !path.includes(key) && !body.includes(key)));
        traces.push(describeTraffic());
      }
      for (const trace of traces) assert.deepEqual(trace, traces[0]);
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
        // The search's masks and those of the next lookup are concurrent.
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
    const openWithWrongClock = async (): Promise<Reader> => {
      const shim = `{
        let [offsetMs, readTime] = [-600000, Date.now];
        Date.now = () => readTime() + offsetMs;
        (self.clockChannel = new BroadcastChannel("clock")).onmessage = ({ data }) => (offsetMs = data);
      }`;
      await getReader().page.evaluateOnNewDocument(`${shim}; window.Blob = class extends Blob {
        constructor(parts, options) { super([${JSON.stringify(shim)}, ...parts], options) }
      }`);
      await getReader().page.goto(origin.url, { waitUntil: "domcontentloaded" });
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

    test("repeats a first lookup that has started before the origin's time arrived", async () => {
      // The views look expired, so the lookup asks for further ones until it is refused.
      interceptRequest = async ({ method }) => {
        if (method === "HEAD") await waitForLastView();
        return undefined;
      };
      requests = [];
      const reader = await openWithWrongClock();
      await reader.openKey(KIDNEY_GUIDE.key);
      assert.equal(await reader.getText("#guide-text"), KIDNEY_GUIDE.value);
    });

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
  });
});
