// What operators can learn from the timing and the randomness of the client's traffic.

import assert from "node:assert/strict";
import { closeSync, existsSync, openSync, readdirSync } from "node:fs";
import { open, readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, type TestContext, test } from "node:test";
import { type ClientConfig, createClient, loadConfig } from "tpir-client/node";
import { DecoderService } from "../src/workers/decoder-service.js";
import { Http2Transport } from "../src/workers/http2-transport.js";
import { LookupDriver } from "../src/workers/lookup-driver.js";
import { StoredState } from "../src/workers/stored-state.js";
import { sleep } from "../src/workers/timers.js";
import { initSync, type Session } from "../wasm/tpir_wasm.js";
import { runProgram, TestCluster } from "./support/cluster.js";
import { waitUntil } from "./support/server.js";
import { startWorkerServices } from "./support/worker-services.js";

/** The close interval, less a margin for the delivery of the result. */
const MIN_CLOSE_DELAY_MS = 245;
const ACCEPTS_LATE_RESULT = { acceptsLateResult: true };
const LONG_DEADLINES = { ...ACCEPTS_LATE_RESULT, decodingAllowanceMs: 1000 };

let cluster: TestCluster;
let config: ClientConfig;

/** Runs both workers' services on this thread, and records the time of each query and of the close. */
function startServices(context: TestContext, decoder = new DecoderService()) {
  const record = { queryTimes: [] as number[], lastReplyTime: 0, closeTime: 0 };
  const transport = new Http2Transport();
  context.after(() => transport.close());
  const recordingTransport = {
    usesBrowserUrls: false,
    fetchFromRelay: () => assert.fail("the cluster has no relay"),
    async postRequest(...parameters: Parameters<Http2Transport["postRequest"]>) {
      if (parameters[0].path.endsWith("/query")) record.queryTimes.push(performance.now());
      const reply = await transport.postRequest(...parameters);
      record.lastReplyTime = performance.now();
      return reply;
    },
    close() {
      record.closeTime = performance.now();
    },
  };
  return { ...startWorkerServices(context, { config }, recordingTransport, decoder), record };
}

describe("the client's traffic", () => {
  before(async () => {
    cluster = await TestCluster.create();
    config = await loadConfig(cluster.configFile);
    initSync({ module: await readFile("wasm/tpir_wasm_bg.wasm") });
  });

  after(() => cluster?.destroy());

  test("continues while the application's thread is blocked", async (context) => {
    const floorFile = join(cluster.temporaryDirectory, "blocked-floor");
    const client = await createClient({ ...config, floor_file: floorFile });
    context.after(() => client.close());
    const lookup = client.get("binary");
    // The client stores its floor after the answers have verified.
    const hasVerified = () => existsSync(`${floorFile}.d`) && readdirSync(`${floorFile}.d`).length > 0;
    const deadlineMs = performance.now() + 20_000;
    while (!hasVerified() && performance.now() < deadlineMs)
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 10);
    assert.ok(hasVerified());
    assert.equal((await lookup).status, "found");
  });

  for (const operation of ["get", "search"] as const) {
    test(`of ${operation} starts while a custom store is blocked, and its result waits for the records`, async (context) => {
      let [blocker, unblockStore, isBlocked] = [Promise.resolve(), (): void => {}, false];
      const floorStore = {
        raiseVersion: (version: bigint) => blocker.then(() => version),
        readRootRecords: () => blocker.then(() => (isBlocked ? [{ name: "a.record", bytes: new Uint8Array(40) }] : [])),
      };
      const client = await createClient(config, { floorStore, timeoutMs: 120_000 });
      context.after(() => {
        unblockStore();
        return client.close();
      });
      [blocker, isBlocked] = [new Promise((resolve) => (unblockStore = resolve)), true];
      const onProgress = context.mock.fn();
      const result = client[operation]("binary", { onProgress, ...LONG_DEADLINES });
      await waitUntil(() => onProgress.mock.callCount() > 0);
      unblockStore();
      await assert.rejects(result, { code: "floor_storage", message: /a.record is damaged/ });
    });

    test(`of ${operation} starts while the application occupies libuv's thread pool`, async (context) => {
      const client = await createClient(config, { timeoutMs: 120_000 });
      context.after(() => client.close());
      const fifoPath = join(cluster.temporaryDirectory, `${operation}.fifo`);
      await runProgram("mkfifo", [fifoPath]);
      // Each call occupies a thread until the FIFO has a writer.
      const readers = Array.from({ length: Number(process.env.UV_THREADPOOL_SIZE ?? 4) }, () => open(fifoPath, "r"));
      const onProgress = context.mock.fn();
      const result = client[operation]("binary", { onProgress, ...LONG_DEADLINES });
      try {
        await waitUntil(() => onProgress.mock.callCount() > 0);
      } finally {
        const writer = openSync(fifoPath, "r+");
        await Promise.all(readers.map(async (reader) => (await reader).close()));
        closeSync(writer);
        await result;
      }
    });
  }

  // Only a poll discards a version whose signing key the records retire.
  test("chooses no version to persist before a custom store's records have been read", async (context) => {
    let [blocker, unblockStore] = [Promise.resolve(), (): void => {}];
    const events: string[] = [];
    const store = {
      raiseVersion: async (version: bigint) => version,
      readRootRecords: async () => {
        await blocker;
        events.push("read");
        return [];
      },
    };
    const createStoredState = (session: Session) => new StoredState(session, store, true, undefined, () => {});
    const driver = new LookupDriver(config, 120_000, new Http2Transport(), createStoredState, () => {});
    context.after(() => driver.close());
    await waitUntil(() => events.length > 0);
    blocker = new Promise((resolve) => (unblockStore = resolve));
    await driver.runOperation({
      acceptsLateResult: false,
      reportBytes: () => {},
      startPlanner: (session) => {
        const planner = session.startLookup(new TextEncoder().encode("binary"), 0n, performance.now());
        const poll = planner.poll.bind(planner);
        planner.poll = (nowMs) => {
          const step = poll(nowMs);
          if (step.kind !== "send" && step.kind !== "wait") events.push(step.kind);
          return step;
        };
        return planner;
      },
      runDecoderStep: async () => {
        setImmediate(unblockStore);
        return { isLate: false, output: Promise.resolve() };
      },
    });
    assert.deepEqual(events, ["read", "findRecord", "read", "persistFloor", "return"]);
  });

  test("continues while the decoder is blocked", async (context) => {
    const decoder = new DecoderService();
    const decodeRecord = context.mock.method(decoder, "decodeRecord", () => new Promise(() => {}));
    const { network } = startServices(context, decoder);
    for (const [index, key] of ["binary", "absent"].entries()) {
      void network.getRecord(1, key, 0n, ACCEPTS_LATE_RESULT);
      await waitUntil(() => decodeRecord.mock.callCount() > index);
    }
  });

  test("refuses a record at the deadline while the decoder is blocked, unless a late result is accepted", async (context) => {
    const decoder = new DecoderService();
    const decodeRecord = decoder.decodeRecord.bind(decoder);
    let releaseDecoder = (): void => {};
    const release = new Promise<void>((resolve) => (releaseDecoder = resolve));
    context.mock.method(decoder, "decodeRecord", (row: Uint8Array) => release.then(() => decodeRecord(row)));
    const { network } = startServices(context, decoder);
    const lateLookup = network.getRecord(1, "binary", 0n, ACCEPTS_LATE_RESULT);
    for (const key of ["binary", "absent"]) {
      await assert.rejects(network.getRecord(1, key, 0n), { code: "decoding_timed_out" });
    }
    await network.closeClient(1);
    releaseDecoder();
    assert.equal((await lateLookup).status, "found");
  });

  test("starts a record's deadline only after the work that is the same for every key", async (context) => {
    const decoder = new DecoderService();
    const decodeRecord = decoder.decodeRecord.bind(decoder);
    let preparation = Promise.resolve();
    context.mock.method(decoder, "prepareDecoder", () => (preparation = sleep(300)));
    context.mock.method(decoder, "decodeRecord", (row: Uint8Array) => {
      const result = decodeRecord(row);
      return preparation.then(() => result);
    });
    const { network } = startServices(context, decoder);
    assert.equal((await network.getRecord(1, "binary", 0n)).status, "found");
  });

  test("has dummy queries on time, and ends in a refusal, if the keys are late", async (context) => {
    const decoder = new DecoderService();
    const chooseKeys = context.mock.method(decoder, "chooseKeys", () => new Promise(() => {}));
    const { network, record } = startServices(context, decoder);
    await assert.rejects(network.searchTitles(1, "kidney", ACCEPTS_LATE_RESULT), { code: "decoding_timed_out" });
    assert.ok(record.queryTimes.length >= 4 * 5);
    assert.equal(chooseKeys.mock.callCount(), 1);
  });

  test("ends at the deadline if the ranking is late", async (context) => {
    const decoder = new DecoderService();
    context.mock.method(decoder, "rankTitles", () => new Promise(() => {}));
    const { network } = startServices(context, decoder);
    await assert.rejects(network.searchTitles(1, "kidney"), { code: "decoding_timed_out" });
    await network.closeClient(1);
  });

  test("gives a slow device a longer deadline before and after a search's lookups", async (context) => {
    const workloadMs = 100;
    const decoder = new DecoderService();
    const handoverTimes: number[] = [];
    // Each run of the reference workload reads the clock twice, from the module.
    const readClock = performance.now.bind(performance);
    let readingCount = 0;
    context.mock.method(performance, "now", () =>
      new Error().stack?.includes("__wbg_now") ? workloadMs * readingCount++ : readClock(),
    );
    for (const name of ["chooseKeys", "rankTitles"] as const) {
      const method = decoder[name].bind(decoder);
      context.mock.method(decoder, name, async (...parameters: Parameters<DecoderService["rankTitles"]>) => {
        handoverTimes.push(performance.now());
        await sleep(2 * workloadMs);
        return method(...parameters);
      });
    }
    const { network, record } = startServices(context, decoder);
    assert.equal((await network.searchTitles(1, "kidney")).hits.length, 1);
    const [planningTime = NaN, rankingTime = NaN, ...laterTimes] = handoverTimes;
    assert.deepEqual(laterTimes, []);
    assert.ok((record.queryTimes[0] ?? NaN) - planningTime > 4 * workloadMs);
    assert.ok(performance.now() - rankingTime > 4 * workloadMs);
  });

  test("passes no result through the network worker", async (context) => {
    const { network, decoderPort, resultPort } = startServices(context);
    const messages: { source: string; value: unknown }[] = [];
    decoderPort.addEventListener("message", ({ data }) => messages.push({ source: "decoder", value: data.value }));
    resultPort.addEventListener("message", ({ data }) => messages.push({ source: "result", value: data.result }));
    const result = await network.getRecord(1, "binary", 0n, ACCEPTS_LATE_RESULT);
    assert.equal(result.status, "found");
    assert.deepEqual(
      messages.filter(({ value }) => value !== undefined),
      [{ source: "result", value: result }],
    );
  });

  test("ends one close interval or more after the last reply", async (context) => {
    const { network, record } = startServices(context);
    await network.getRecord(1, "binary", 0n, ACCEPTS_LATE_RESULT);
    await network.closeClient(1);
    assert.ok(record.closeTime - record.lastReplyTime >= MIN_CLOSE_DELAY_MS);
  });

  test("ends equally late in a process that exits without closing", async () => {
    const program = `import { createClient, loadConfig } from "tpir-client/node";
      const client = await createClient(await loadConfig(${JSON.stringify(cluster.configFile)}));
      await client.get("binary");
      const startMs = performance.now();
      await client.get("binary");
      process.on("exit", () => console.log(performance.now() - startMs));`;
    const { stdout } = await runProgram(process.execPath, ["--input-type=module", "--eval", program]);
    assert.ok(Number(stdout) >= MIN_CLOSE_DELAY_MS, stdout);
  });

  test("uses a new seed from the platform for each lookup, and no other randomness if that fails", async (context) => {
    const { network, record } = startServices(context);
    const generator = context.mock.method(crypto, "getRandomValues");
    for (let index = 0; index < 3; index++) await network.getRecord(1, "binary", 0n, ACCEPTS_LATE_RESULT);
    const seeds = generator.mock.calls.map((call) => Buffer.from(call.arguments[0] as Uint8Array));
    assert.deepEqual(
      seeds.map((seed) => seed.length),
      [32, 32, 32],
    );
    const queryCount = record.queryTimes.length;
    generator.mock.mockImplementation(() => assert.fail("the generator is unavailable"));
    await assert.rejects(network.getRecord(1, "binary", 0n, ACCEPTS_LATE_RESULT));
    assert.equal(record.queryTimes.length, queryCount);
  });
});
