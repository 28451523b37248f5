// The Node.js client's workers: their queue, their failure, their floor and their end.

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdir, readFile, rm, symlink } from "node:fs/promises";
import { type AddressInfo, createServer } from "node:net";
import { join } from "node:path";
import { after, before, describe, type TestContext, test } from "node:test";
import { MessagePort, type Worker } from "node:worker_threads";
import { type ClientConfig, createClient, DirectoryFloorStore, type LookupResult, loadConfig } from "tpir-client/node";
import { IndexedDbFloorStore } from "../src/floor/indexeddb-store.js";
import { ReservationChannel } from "../src/floor/reservation-channel.js";
import { ResultReceiver, sendResult } from "../src/result-channel.js";
import { ActivityTracker } from "../src/workers/activity-tracker.js";
import { DecoderQueue } from "../src/workers/decoder-queue.js";
import { Http2Transport } from "../src/workers/http2-transport.js";
import { LookupDriver } from "../src/workers/lookup-driver.js";
import { Semaphore } from "../src/workers/semaphore.js";
import { StallMonitor } from "../src/workers/stall-monitor.js";
import { StartLimiter } from "../src/workers/start-limiter.js";
import { StoredState } from "../src/workers/stored-state.js";
import { sleep, spinUntil } from "../src/workers/timers.js";
import { initSync, type Session } from "../wasm/tpir_wasm.js";
import { TestCluster } from "./support/cluster.js";
import { waitUntil } from "./support/server.js";

const ACCEPTS_LATE_RESULT = { acceptsLateResult: true };
const workers: Worker[] = [];
process.on("worker", (worker) => workers.push(worker));

let cluster: TestCluster;
let config: ClientConfig;

/** Runs a lookup with a browser's `StartLimiter`. The lookup cannot verify until `unblockLookup` has been called. */
async function assertStartEndsBefore(
  context: TestContext,
  minVersion: bigint,
  transport: Http2Transport,
  unblockLookup: () => unknown,
) {
  initSync({ module: await readFile("wasm/tpir_wasm_bg.wasm") });
  const endStart = context.mock.fn();
  context.mock.method(StartLimiter.prototype, "beginStart", async () => endStart);
  const createStoredState = (session: Session) => new StoredState(session, null, false, undefined, () => {});
  // The driver limits starts only on a platform without `setImmediate`.
  const { setImmediate } = globalThis;
  Object.assign(globalThis, { setImmediate: undefined });
  const driver = new LookupDriver(config, 120_000, transport, createStoredState, () => {});
  Object.assign(globalThis, { setImmediate });
  context.after(() => driver.close());
  const lookup = driver.runOperation({
    acceptsLateResult: false,
    reportBytes: () => {},
    startPlanner: (session) => session.startLookup(Buffer.from("awaited"), minVersion, performance.now()),
    runDecoderStep: async () => ({ isLate: false, output: Promise.resolve() }),
  });
  await Promise.all([lookup, waitUntil(() => endStart.mock.callCount() > 0).finally(unblockLookup)]);
}

describe("the Node.js client's workers", () => {
  before(async () => {
    cluster = await TestCluster.create();
    config = await loadConfig(cluster.configFile);
  });

  after(() => cluster?.destroy());

  test("start one operation in each turn of the event loop", async () => {
    const semaphore = new Semaphore(8);
    let grantCount = 0;
    const grants = [1, 2, 3].map(async () => (await semaphore.acquirePermit(Infinity)) && grantCount++);
    await grants[0];
    assert.equal(grantCount, 1);
    assert.deepEqual(await Promise.all(grants), [0, 1, 2]);
  });

  test("start an operation last once it has waited for half of its timeout", async (context) => {
    context.mock.timers.enable({ apis: ["setTimeout"] });
    const [semaphore, names] = [new Semaphore(1), [] as string[]];
    const runOperation = async (name: string) => {
      if (await semaphore.acquirePermit(1000)) names.push(name);
      semaphore.releasePermit();
    };
    const operations = [runOperation("running"), runOperation("old")];
    context.mock.timers.tick(500);
    await Promise.all([...operations, runOperation("new")]);
    assert.deepEqual(names, ["running", "new", "old"]);
  });

  test("end a browser's start of a lookup that waits for a version", async (context) => {
    const minVersion = (await cluster.putRecord("awaited", "Awaited", "old")) + 1n;
    await assertStartEndsBefore(context, minVersion, new Http2Transport(), () =>
      cluster.putRecord("awaited", "Awaited", "new"),
    );
  });

  test("end a browser's start of a lookup that waits for slow operators", async (context) => {
    const transport = new Http2Transport();
    const postRequest = transport.postRequest.bind(transport);
    let resumeOperators = (): void => {};
    const resumption = new Promise<void>((resolve) => (resumeOperators = resolve));
    transport.postRequest = async (request, ...parameters) => {
      if (request.operator <= 3) await resumption;
      return postRequest(request, ...parameters);
    };
    await assertStartEndsBefore(context, 0n, transport, resumeOperators);
  });

  test("refuse a key with a lone surrogate", async (context) => {
    await cluster.putVisibleRecord("guide-\ufffd", "Replacement", "another record");
    const client = await createClient(config);
    context.after(() => client.close());
    await assert.rejects(client.get("guide-\ud83d"), { code: "invalid_key" });
    assert.equal((await client.get("guide-\u{1f600}", ACCEPTS_LATE_RESULT)).status, "not_found");
  });

  test("keep one floor behind a symbolic link, and adopt the one beside the link", async (context) => {
    const [link, target] = ["link", "target"].map((name) => join(cluster.temporaryDirectory, name)) as [string, string];
    await symlink("target", link);
    const client = await createClient({ ...config, floor_file: link });
    context.after(() => client.close());
    const { version } = await client.get("binary", ACCEPTS_LATE_RESULT);
    const targetStore = new DirectoryFloorStore(`${target}.d`, config.table_id);
    assert.equal(await targetStore.raiseVersion(0n), version);
    await new DirectoryFloorStore(`${link}.d`, config.table_id).raiseVersion(version + 100n);
    const upgradedClient = await createClient({ ...config, floor_file: link });
    await upgradedClient.prepare();
    await upgradedClient.close();
    assert.equal(await targetStore.raiseVersion(0n), version + 100n);
  });

  test("keep the floor in place when a link to its directory changes", async (context) => {
    const getPath = (name: string) => join(cluster.temporaryDirectory, name);
    await Promise.all(["first", "second"].map((name) => mkdir(getPath(name))));
    await symlink("first", getPath("current"));
    const client = await createClient({ ...config, floor_file: getPath("current/state/floor") });
    context.after(() => client.close());
    const store = new DirectoryFloorStore(getPath("current/store"), config.table_id);
    await rm(getPath("current"));
    await symlink("second", getPath("current"));
    const { version } = await client.get("binary", ACCEPTS_LATE_RESULT);
    await store.raiseVersion(version);
    for (const name of ["first/state/floor.d", "first/store"]) {
      assert.equal(await new DirectoryFloorStore(getPath(name), config.table_id).raiseVersion(0n), version, name);
    }
  });

  test("keep a relative floor path where it was at creation", async (context) => {
    const [workingDirectory, directory] = [process.cwd(), join(cluster.temporaryDirectory, "relative")];
    await mkdir(directory);
    process.chdir(directory);
    const pendingClient = createClient({ ...config, floor_file: "floor" });
    process.chdir(cluster.temporaryDirectory);
    context.after(() => process.chdir(workingDirectory));
    const client = await pendingClient;
    context.after(() => client.close());
    const { version } = await client.get("binary", ACCEPTS_LATE_RESULT);
    assert.equal(await new DirectoryFloorStore(join(directory, "floor.d"), config.table_id).raiseVersion(0n), version);
  });

  test("have one pending call for the close time, however many lookups end", async (context) => {
    const client = await createClient(config);
    context.after(() => client.close());
    const postMessage = context.mock.method(MessagePort.prototype, "postMessage");
    const startMs = performance.now();
    for (let index = 0; index < 20; index++) await client.get("binary", ACCEPTS_LATE_RESULT);
    const calls = postMessage.mock.calls.filter((call) => call.arguments[0]?.name === "waitForCloseTime");
    // A call ends only after the client has been idle for 250 ms.
    assert.ok(calls.length >= 1 && calls.length <= 1 + (performance.now() - startMs) / 250, `${calls.length}`);
  });

  test("close without waiting out the requests to silent operators", async (context) => {
    let openCount = 0;
    const server = createServer((socket) => {
      openCount++;
      socket.resume().on("error", () => {});
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => server.close());
    const endpoints = [`127.0.0.1:${(server.address() as AddressInfo).port}`];
    const operators = config.operators.map((operator) => ({ ...operator, endpoints }));
    const client = await createClient({ ...config, operators }, { timeoutMs: 300 });
    await assert.rejects(client.get("binary"), { code: "timed_out" });
    // A request's own timeout is 10 s.
    assert.equal(await Promise.race([client.close(), sleep(7000).then(() => "late")]), undefined);
    assert.ok(openCount >= 5);
  });

  test("refuse a lookup, and still close, while the floor's store hangs", { timeout: 30_000 }, async () => {
    for (const hangsAtLoad of [true, false]) {
      const raiseVersion = async (version: bigint) => (hangsAtLoad || version ? new Promise<bigint>(() => {}) : 0n);
      const client = await createClient(config, { floorStore: { raiseVersion }, timeoutMs: 3000 });
      await assert.rejects(client.get("binary", ACCEPTS_LATE_RESULT), { code: "floor_storage" });
      await client.close();
    }
  });

  test("run 1,024 lookups at once, and the others as those end", async (context) => {
    let [storageCount, maxPendingCount, returnCount] = [0, 0, 0];
    let unblockStore = (): void => {};
    const unblocked = new Promise<void>((resolve) => (unblockStore = resolve));
    const raiseVersion = async (version: bigint): Promise<bigint> => {
      if (version === 0n) return version;
      maxPendingCount = Math.max(maxPendingCount, ++storageCount - returnCount);
      if (storageCount === 1024) setTimeout(unblockStore, 1000);
      await unblocked;
      returnCount++;
      return version;
    };
    const client = await createClient(config, { floorStore: { raiseVersion }, timeoutMs: 120_000 });
    context.after(() => client.close());
    const lookups = [];
    for (let index = 0; index < 1030; index++) {
      // A burst could overload the cluster.
      while (storageCount < index - 32) await Promise.race([sleep(5), ...lookups.slice(-40)]);
      lookups.push(client.get("binary", ACCEPTS_LATE_RESULT));
    }
    await Promise.all(lookups);
    assert.equal(maxPendingCount, 1024);
  });

  test("are replaced after a failure, and the client keeps its floor", async (context) => {
    const client = await createClient(config, { floorStore: null });
    context.after(() => client.close());
    const { version } = await client.get("binary", ACCEPTS_LATE_RESULT);
    await workers.at(-2)?.terminate();
    const postMessage = context.mock.method(MessagePort.prototype, "postMessage");
    assert.equal((await client.get("binary", ACCEPTS_LATE_RESULT)).status, "found");
    const registration = postMessage.mock.calls.find((call) => call.arguments[0]?.name === "addClient");
    assert.equal(registration?.arguments[0].parameters[1].previousState.floor, version);
  });
});

test("results return in the order of the network worker's replies, whichever port is read first", async () => {
  const port: globalThis.MessagePort = {
    postMessage: (data: unknown) => port.onmessage?.({ data } as MessageEvent),
  } as unknown as globalThis.MessagePort;
  const receiver = new ResultReceiver(port);
  const versions: bigint[] = [];
  const operations = [1, 2].map(async (id) => {
    versions.push((await receiver.receiveResult<LookupResult>(id, async () => id, assert.fail)).version);
  });
  for (const id of [2, 1]) {
    sendResult(port, { operationId: id, jobId: id }, { status: "not_found", version: BigInt(id) });
    await sleep(0);
  }
  await Promise.all(operations);
  assert.deepEqual(versions, [1n, 2n]);
});

describe("the parts of the network worker", () => {
  test("give a batch of jobs one margin for preemption", async (context) => {
    const setTimer = context.mock.method(globalThis, "setTimeout");
    const queue = new DecoderQueue();
    const job = { delayMs: 15, costMs: 0.5, allowanceMs: 0, prepare: async () => {}, run: async () => {} };
    const outcomes = await Promise.all(Array.from({ length: 101 }, () => queue.runJob(job)));
    assert.ok(outcomes.every(({ isLate }) => !isLate));
    // The first job runs alone. A batch's first timer is half of its deadline.
    assert.equal(setTimer.mock.calls[2]?.arguments[1], (10 + 14.5 + 100 * 0.5) / 2);
  });

  test("allow for repeated suspensions of the process", async () => {
    const monitor = new StallMonitor();
    assert.equal(monitor.estimateAllowanceMs(15), 0);
    const suspendRepeatedly = async (): Promise<void> => {
      for (let index = 0; index < 4; index++) {
        await sleep(10);
        Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 60);
      }
    };
    await monitor.sampleDuring(suspendRepeatedly());
    assert.ok(monitor.estimateAllowanceMs(15) >= 400);
  });

  test("count no work of their own as a suspension", async () => {
    // The thread's CPU time equals the wall time.
    const monitor = new StallMonitor(() => performance.now());
    const workRepeatedly = async (): Promise<void> => {
      for (let index = 0; index < 4; index++) {
        spinUntil(performance.now() + 60);
        await sleep(10);
      }
    };
    await monitor.sampleDuring(workRepeatedly());
    assert.equal(monitor.estimateAllowanceMs(15), 0);
  });

  test("wait for a running task beyond the timeout, but not for a request", async () => {
    const tracker = new ActivityTracker(10, false);
    void tracker.trackRequest(new Promise(() => {}));
    const endTask = tracker.beginTask();
    assert.equal(await Promise.race([tracker.waitForCloseTime(), sleep(100).then(() => "waiting")]), "waiting");
    endTask();
    await tracker.waitForCloseTime();
  });

  test("exchange reservations between the IndexedDB stores of two tabs", { timeout: 60_000 }, async (context) => {
    const { mock } = context.mock.setter(BroadcastChannel.prototype, "onmessage");
    const createStore = () => new IndexedDbFloorStore("table", new ReservationChannel());
    const [exporter, importer] = [createStore(), createStore()];
    const channels = mock.calls.map((call) => call.this as BroadcastChannel);
    context.after(() => channels.map((channel) => channel.close()));
    for (const bytes of [Uint8Array.of(7), undefined]) {
      const delivery = once(channels[1] as BroadcastChannel, "message");
      assert.deepEqual(await exporter.exchangeReservations("exporter", bytes), []);
      await delivery;
      assert.deepEqual(await importer.exchangeReservations("importer", undefined), bytes ? [bytes] : []);
    }
  });

  test("share one IndexedDB update between concurrent results", async (context) => {
    const open = context.mock.fn(() => assert.fail(new DOMException("The operation is insecure.", "SecurityError")));
    Object.assign(globalThis, { indexedDB: { open } });
    context.after(() => Reflect.deleteProperty(globalThis, "indexedDB"));
    context.mock.method(console, "warn", () => {});
    const store = new IndexedDbFloorStore("table");
    assert.deepEqual(await Promise.all([3n, 9n, 7n].map((version) => store.raiseVersion(version))), [9n, 9n, 9n]);
    // An update tries twice.
    assert.equal(open.mock.callCount(), 2);
  });

  test("keep a browser's floor in memory only if storage is denied, and then warn", async (context) => {
    let error: Error;
    Object.assign(globalThis, { indexedDB: { open: () => assert.fail(error) } });
    context.after(() => Reflect.deleteProperty(globalThis, "indexedDB"));
    const warn = context.mock.method(console, "warn", () => {});
    error = new DOMException("Internal error opening backing store", "UnknownError");
    await assert.rejects(new IndexedDbFloorStore("table").raiseVersion(7n), /backing store/);
    await assert.rejects(new IndexedDbFloorStore("table").readRootRecords(), /backing store/);
    error = new DOMException("The operation is insecure.", "SecurityError");
    assert.equal(await new IndexedDbFloorStore("table").raiseVersion(7n), 7n);
    assert.equal(warn.mock.callCount(), 1);
  });
});
