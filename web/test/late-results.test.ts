// A result that has missed its deadline can be awaited without a second query, and nothing on the wire precedes a deadline
// on one core.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { after, before, describe, type TestContext, test } from "node:test";
import { type ClientConfig, createClient, loadConfig } from "tpir-client/node";
import { type LookupResult, RefusalError, type SearchResults } from "../src/types.js";
import { DecoderService } from "../src/workers/decoder-service.js";
import { Http2Transport } from "../src/workers/http2-transport.js";
import { sleep } from "../src/workers/timers.js";
import { initSync } from "../wasm/tpir_wasm.js";
import { runProgram, TestCluster } from "./support/cluster.js";
import { KIDNEY_GUIDE } from "./support/records.js";
import { startWorkerServices } from "./support/worker-services.js";

const REFUSAL = { code: "decoding_timed_out" };

let cluster: TestCluster;
let config: ClientConfig;

/** Runs both workers' services with a decoder whose records and rankings wait for `releaseDecoder`. */
function startBlockedServices(context: TestContext) {
  const [decoder, transport, store] = [new DecoderService(), new Http2Transport(), { version: 0n }];
  let releaseDecoder = (): void => {};
  const release = new Promise<void>((resolve) => (releaseDecoder = resolve));
  for (const name of ["decodeRecord", "rankTitles"] as const) {
    const method = decoder[name].bind(decoder) as (...parameters: unknown[]) => unknown;
    context.mock.method(decoder, name, (...parameters: unknown[]) => release.then(() => method(...parameters)));
  }
  const { mock: requests } = context.mock.method(transport, "fetchFromRelay");
  context.after(() => transport.close());
  const raiseVersion = async (version: bigint) => (store.version = version > store.version ? version : store.version);
  const { network } = startWorkerServices(context, { config }, transport, decoder, { raiseVersion });
  return { network, releaseDecoder, requests, store };
}

async function getContinuation<T>(operation: Promise<T>): Promise<() => Promise<T>> {
  const error = await operation.then(
    () => assert.fail("the operation was not refused"),
    (error: unknown) => error,
  );
  assert.ok(error instanceof RefusalError && error.code === REFUSAL.code, String(error));
  return error.waitForResult ?? assert.fail("the refusal has no continuation");
}

describe("a late result", () => {
  before(async () => {
    cluster = await TestCluster.create(undefined, ["--relays", "1"]);
    config = { ...(await loadConfig(cluster.configFile)), direct_fallback: false };
    initSync({ module: await readFile("wasm/tpir_wasm_bg.wasm") });
  });

  after(() => cluster?.destroy());

  test("is returned once by its refusal, without a request and after the close", async (context) => {
    const { network, releaseDecoder, requests } = startBlockedServices(context);
    const waitForRecord = await getContinuation<LookupResult>(network.getRecord(1, KIDNEY_GUIDE.key, 0n));
    const waitForRanking = await getContinuation<SearchResults>(
      network.searchTitles(1, "kidney", { decodingAllowanceMs: 1000 }),
    );
    const results = Promise.all([waitForRecord(), waitForRanking()]);
    await network.closeClient(1);
    const requestCount = requests.callCount();
    releaseDecoder();
    const [record, { hits }] = await results;
    assert.equal(record.status === "found" && Buffer.from(record.value).toString(), KIDNEY_GUIDE.value);
    assert.equal(hits[0]?.key, KIDNEY_GUIDE.key);
    await assert.rejects(waitForRecord(), REFUSAL);
    assert.ok(requestCount > 0 && requests.callCount() === requestCount);
  });

  test("is refused if another client has raised the stored floor", async (context) => {
    const { network, releaseDecoder, store } = startBlockedServices(context);
    const waitForRecord = await getContinuation(network.getRecord(1, KIDNEY_GUIDE.key, 0n));
    store.version++;
    releaseDecoder();
    await assert.rejects(waitForRecord(), REFUSAL);
  });

  test("is refused if the device has slept for its lifetime", async (context) => {
    const { network, releaseDecoder } = startBlockedServices(context);
    const waitForRecord = await getContinuation(network.getRecord(1, KIDNEY_GUIDE.key, 0n));
    const laterTimeMs = Date.now() + 30_001;
    context.mock.method(Date, "now", () => laterTimeMs);
    releaseDecoder();
    await assert.rejects(waitForRecord(), REFUSAL);
  });

  const linuxOnly = { skip: process.platform !== "linux" };

  test("or a timely one shows in no ping to a process with one core", linuxOnly, async (context) => {
    const allowanceMs = 1000;
    const server = createServer(async (request, response) => {
      const body = request.method === "POST" ? await buffer(request) : null;
      const reply = await fetch(config.relay_urls?.[0] + request.url, { method: request.method, body });
      response.writeHead(reply.status).end(Buffer.from(await reply.arrayBuffer()));
    });
    let longestPingMs = 0;
    server.on("session", (session) => {
      const sendPing = (): unknown =>
        session.destroyed ||
        session.ping((error, durationMs) => {
          if (!error) longestPingMs = Math.max(longestPingMs, durationMs);
          setTimeout(sendPing, 20);
        });
      session.on("error", () => {}).once("connect", sendPing);
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => server.close());
    const relayUrl = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    const program = `import { createClient } from "tpir-client/node";
      const client = await createClient(${JSON.stringify({ ...config, relay_urls: [relayUrl] })}, { floorStore: null });
      console.log((await client.get("binary", { decodingAllowanceMs: ${allowanceMs} })).status);`;
    const core = /Cpus_allowed_list:\s*(\d+)/.exec(await readFile("/proc/self/status", "utf8"))?.[1] ?? "0";
    const command = ["-c", core, process.execPath, "--input-type=module", "--eval", program];
    assert.equal((await runProgram("taskset", command)).stdout, "found\n");
    // The first ping after the start of the decoding is acknowledged at its deadline.
    assert.ok(longestPingMs > allowanceMs / 2, `${longestPingMs} ms`);
  });

  test("of an operation that waits for its clock offset precedes the close", async () => {
    const client = await createClient(config, { floorStore: null, clockOffsetMs: () => sleep(50).then(() => 1) });
    const lookup = client.get(KIDNEY_GUIDE.key, { acceptsLateResult: true });
    const [result] = await Promise.all([lookup, client.close()]);
    assert.equal(result.status, "found");
  });
});
