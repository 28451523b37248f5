// The package behind proxies that reply with status 429.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createSecureServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { after, before, describe, type TestContext, test } from "node:test";
import { type ClientConfig, createClient, loadConfig } from "tpir-client/node";
import { BROWSER_NAMES, launchBrowser } from "./support/browser.js";
import { TestCluster } from "./support/cluster.js";
import { createCertificate, startServer, waitUntil } from "./support/server.js";

const HEADERS = {
  "retry-after": "10",
  "access-control-allow-origin": "*",
  "access-control-expose-headers": "retry-after",
};
/** The longest delay that a refusal gives if the client has not read `Retry-After`. */
const MAX_DEFAULT_RETRY_AFTER_MS = 9000;
const LOOKUP_COUNT = 10;

type Refusal = { code: string; retryAfterMs: number };

let cluster: TestCluster;
let config: ClientConfig;

/** `runOperation` starts a lookup or a search of one client. */
async function assertRateLimitIsHonoured(
  runOperation: (name: "get" | "search") => Promise<Refusal>,
  countRequests: () => number,
) {
  const { code, retryAfterMs } = await runOperation("search");
  assert.equal(code, "overloaded");
  assert.ok(retryAfterMs > MAX_DEFAULT_RETRY_AFTER_MS, String(retryAfterMs));
  for (let index = 0; index < LOOKUP_COUNT; index++) assert.equal((await runOperation("get")).code, "overloaded");
  // Only the search has sent requests. Each lookup would have needed at least three.
  assert.ok(countRequests() < 3 * LOOKUP_COUNT, String(countRequests()));
}

async function servePackage(context: TestContext): Promise<string> {
  const server = await startServer(async ({ url = "" }, response) => {
    response.setHeader("content-type", url.endsWith(".js") ? "text/javascript" : "text/html");
    response.end(/^\/(lib|wasm)\/[-\w]+\.\w+$/.test(url) ? await readFile(`.${url}`) : "");
  });
  context.after(server.stop);
  return server.url;
}

describe("a client whose operators reply with status 429", () => {
  before(async () => {
    cluster = await TestCluster.create();
    config = await loadConfig(cluster.configFile);
  });

  after(() => cluster?.destroy());

  test("waits for Retry-After in Node.js, and keeps its connections", async (context) => {
    const certificate = await createCertificate(cluster.temporaryDirectory);
    const streamIds: number[] = [];
    let headers = HEADERS;
    const operators = config.operators.map(async (operator) => {
      const server = createSecureServer(certificate, (request, response) => {
        streamIds.push(request.stream.id ?? 0);
        response.writeHead(429, headers).end("too many requests");
      });
      await once(server.listen(0, "127.0.0.1"), "listening");
      context.after(() => server.close());
      const endpoints = [`127.0.0.1:${(server.address() as AddressInfo).port}`];
      return { ...operator, endpoints, ca_certificate_pem: certificate.cert.toString() };
    });
    const openClient = async () => {
      const client = await createClient({ ...config, operators: await Promise.all(operators) });
      context.after(() => client.close());
      return (name: "get" | "search"): Promise<Refusal> => client[name]("kidney").catch((error) => error);
    };
    await assertRateLimitIsHonoured(await openClient(), () => streamIds.length);

    headers = { ...HEADERS, "retry-after": "1" };
    const runOperation = await openClient();
    // Stream 7 is the fourth request of its connection.
    await waitUntil(() => runOperation("get").then(() => streamIds.includes(7)));
  });

  for (const browserName of BROWSER_NAMES) {
    test(`waits for Retry-After in ${browserName}`, async (context) => {
      let requestCount = 0;
      const operators = config.operators.map(async (operator) => {
        const server = await startServer(async (_, response) => {
          requestCount++;
          response.writeHead(429, HEADERS).end("too many requests");
        });
        context.after(server.stop);
        return { ...operator, browser_urls: [server.url] };
      });
      const configText = JSON.stringify({ ...config, operators: await Promise.all(operators) });
      const browser = await launchBrowser(browserName);
      context.after(() => browser.close());
      const page = await browser.newPage();
      await page.goto(await servePackage(context));
      await page.evaluate(`import("/lib/browser.js").then(async ({ createClient }) => {
        globalThis.client = await createClient(${configText});
      })`);
      const runOperation = (name: string) =>
        page.evaluate(`client.${name}("kidney").catch(({ code, retryAfterMs }) => ({ code, retryAfterMs }))`);
      await assertRateLimitIsHonoured(runOperation as (name: string) => Promise<Refusal>, () => requestCount);
    });
  }
});
