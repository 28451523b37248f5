// Lookups and searches through real relays, from Node.js and from the page.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, type TestContext, test } from "node:test";
import { stringify } from "smol-toml";
import { type Client, type ClientConfig, type ClientOptions, createClient, loadConfig } from "tpir-client/node";
import { servePage, TestCluster } from "./support/cluster.js";
import { describeInBrowsers } from "./support/deployment.js";
import { KIDNEY_GUIDE, RECORDS } from "./support/records.js";
import { startServer, type TestServer, waitUntil } from "./support/server.js";

const ACCEPTS_LATE_RESULT = { acceptsLateResult: true };
const HOUR_MS = 3_600_000;

let cluster: TestCluster;
let config: ClientConfig;

async function createCluster(...options: string[]): Promise<void> {
  cluster = await TestCluster.create(RECORDS, ["--relays", "1", ...options]);
  config = await loadConfig(cluster.configFile);
  await waitUntil(async () => (await sumMetric("relay", "tpir_relay_usable_operators")) === 7);
}

/** Returns the sum of all series of the metric `name` over the processes with `role`. */
async function sumMetric(role: string, name: string): Promise<number> {
  let sum = 0;
  for (const process of await cluster.listProcesses()) {
    if (process.role !== role) continue;
    const nodeConfig = await readFile(cluster.getPath(`${process.name}/config.toml`), "utf8");
    const address = /metrics_listen = "(.+)"/.exec(nodeConfig)?.[1];
    const lines = (await (await fetch(`http://${address}/metrics`)).text()).split("\n");
    for (const line of lines) if (line.split(/[{ ]/)[0] === name) sum += Number(line.split(" ").at(-1));
  }
  return sum;
}

async function openClient(context: TestContext, changes: Partial<ClientConfig>, options: ClientOptions = {}) {
  const client = await createClient({ ...config, ...changes }, { floorStore: null, ...options });
  context.after(() => client.close());
  return client;
}

async function assertGuideIsFound(client: Client): Promise<void> {
  const { hits } = await client.search("kidney stones", ACCEPTS_LATE_RESULT);
  const result = await client.get(hits[0]?.key ?? assert.fail("the search has no hit"), ACCEPTS_LATE_RESULT);
  assert.equal(result.status === "found" && Buffer.from(result.value).toString(), KIDNEY_GUIDE.value);
}

for (const options of [[], ["--browser-tls"]]) {
  describe(`the Node.js client with a relay ${options.length ? "over TLS" : "on this host"}`, () => {
    before(() => createCluster(...options));
    after(() => cluster?.destroy());

    test("prepares, searches and reads an edit without any operator's address", async (context) => {
      const operators = config.operators.map((operator) => ({ ...operator, endpoints: ["127.0.0.1:1"] }));
      const client = await openClient(context, { operators, direct_fallback: false });
      await client.prepare();
      await assertGuideIsFound(client);
      const minVersion = await cluster.putRecord("new", "New", "text");
      assert.equal((await client.get("new", { minVersion, ...ACCEPTS_LATE_RESULT })).status, "found");
      assert.equal((await client.get("absent", ACCEPTS_LATE_RESULT)).status, "not_found");
    });

    test("goes direct if its clock rejects every announcement, unless that is forbidden", async (context) => {
      const directCount = await sumMetric("scan", "tpir_scan_queries_total");
      const forbidden = await openClient(context, { direct_fallback: false }, { clockOffsetMs: HOUR_MS });
      await assert.rejects(forbidden.get("absent"), { code: "unavailable", message: /clock/ });
      assert.equal(await sumMetric("scan", "tpir_scan_queries_total"), directCount);
      await assertGuideIsFound(await openClient(context, {}, { clockOffsetMs: HOUR_MS }));
      assert.ok((await sumMetric("scan", "tpir_scan_queries_total")) > directCount);
    });

    if (options.length === 0) return;
    test("sends nothing to a relay whose certificate is from another CA", async (context) => {
      const relayedCount = await sumMetric("relay", "tpir_relay_queries_total");
      const otherCa = config.operators[0]?.ca_certificate_pem ?? assert.fail("there is no operator");
      await assertGuideIsFound(await openClient(context, { relay_ca_certificate_pem: otherCa }));
      assert.equal(await sumMetric("relay", "tpir_relay_queries_total"), relayedCount);
    });
  });
}

describe("the page with a relay", () => {
  /** Stands in for a CDN in front of the relay. */
  let proxy: TestServer;
  let requestPaths: string[] = [];
  let isRelayDown = false;
  const pages = {} as Record<"relayOnly" | "withFallback", Awaited<ReturnType<typeof servePage>>>;

  before(async () => {
    await createCluster();
    proxy = await startServer(async (request, response) => {
      requestPaths.push(request.url ?? "");
      if (isRelayDown) throw new Error("the relay is down");
      const body = request.method === "POST" ? Buffer.concat(await request.toArray()) : null;
      const reply = await fetch(`${config.relay_urls?.[0]}${request.url}`, { method: request.method ?? "", body });
      response.writeHead(reply.status, Object.fromEntries(reply.headers)).end(Buffer.from(await reply.arrayBuffer()));
    });
    // Every operator of the first page lacks a browser URL, and two of the second page's do.
    for (const [name, closedCount] of [
      ["relayOnly", 7],
      ["withFallback", 2],
    ] as const) {
      const configFile = join(cluster.temporaryDirectory, `${name}.toml`);
      const operators = config.operators.map((operator, index) =>
        index < closedCount ? { ...operator, browser_urls: [] } : operator,
      );
      const changes = { relay_urls: [proxy.url], direct_fallback: name === "withFallback", operators };
      await writeFile(configFile, stringify({ ...config, ...changes }));
      pages[name] = await servePage(configFile);
    }
  });

  after(async () => {
    for (const server of [proxy, ...Object.values(pages)]) server?.stop();
    await cluster?.destroy();
  });

  const prepare = () => {
    [requestPaths, isRelayDown] = [[], false];
    // A page that is loaded here would send its early masks during the test.
    return "about:blank";
  };
  const countRequests = (prefix: string) => requestPaths.filter((path) => path.startsWith(prefix)).length;

  describeInBrowsers(prepare, (getReader) => {
    test("downloads the parts before a search, and takes them from the browser's cache in the next visit", async () => {
      const reader = getReader();
      await reader.page.goto(pages.relayOnly.url);
      await waitUntil(() => countRequests("/v1/relay/parts/") > 0);
      await reader.openFirstHit("kidney stones");
      assert.equal(await reader.getText("#guide-text"), KIDNEY_GUIDE.value);
      await reader.page.goto(pages.relayOnly.url);
      await reader.openFirstHit("kidney stones");
      assert.equal(await reader.getText("#guide-text"), KIDNEY_GUIDE.value);
      const partPaths = requestPaths.filter((path) => path.startsWith("/v1/relay/parts/"));
      assert.deepEqual(partPaths, [...new Set(partPaths)]);
    });

    test("opens a guide on the direct path while the relay is down", async () => {
      const reader = getReader();
      isRelayDown = true;
      await reader.page.goto(pages.withFallback.url);
      await reader.openFirstHit("kidney stones");
      assert.equal(await reader.getText("#guide-text"), KIDNEY_GUIDE.value);
      assert.equal(countRequests("/v1/relay/query"), 0);
      // Firefox reports the page's failed request for the view as an error, although the page handles it.
      const isViewFailure = (error: string): boolean => error.includes(`${proxy.url}/v1/relay/view. (Reason: CORS`);
      reader.errors.push(...reader.errors.splice(0).filter((error) => !isViewFailure(error)));
    });

    test("takes the time from its origin", async (context) => {
      const reader = getReader();
      const origin = await startServer(async (request, response) => {
        const reply = await fetch(new URL(request.url ?? "", pages.relayOnly.url));
        const headers = { ...Object.fromEntries(reply.headers), date: new Date(Date.now() + HOUR_MS).toUTCString() };
        const { "content-encoding": _, "content-length": __, ...plainHeaders } = headers as Record<string, string>;
        response.writeHead(reply.status, plainHeaders).end(Buffer.from(await reply.arrayBuffer()));
      });
      context.after(() => origin.stop());
      await reader.page.goto(origin.url);
      await reader.openKey(KIDNEY_GUIDE.key);
      assert.ok(!(await reader.isVisible("#guide")) && countRequests("/v1/relay/view") > 0);
      assert.equal(countRequests("/v1/relay/query"), 0);
    });
  });
});
