import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, type TestContext, test } from "node:test";
import { stringify } from "smol-toml";
import {
  type Client,
  type ClientConfig,
  type ClientOptions,
  createClient,
  DirectoryFloorStore,
  loadConfig,
  type RefusalError,
} from "tpir-client/node";
import { TestCluster } from "./support/cluster.js";
import { BINARY_VALUE, LEAFLETS } from "./support/records.js";

let cluster: TestCluster;
let config: ClientConfig;

async function openClient(context: TestContext, options?: ClientOptions, clientConfig = config): Promise<Client> {
  const client = await createClient(clientConfig, options);
  context.after(() => client.close());
  return client;
}

describe("the Node.js client", () => {
  before(async () => {
    cluster = await TestCluster.create();
    config = await loadConfig(cluster.configFile);
  });

  after(() => cluster?.destroy());

  test("returns exact bytes and verified absence, also concurrently", async (context) => {
    const client = await openClient(context);
    assert.deepEqual(await Promise.all([client.prepare(), client.get("binary"), client.get("absent")]), [
      undefined,
      { status: "found", version: 1n, title: undefined, value: BINARY_VALUE },
      { status: "not_found", version: 1n },
    ]);
  });

  test("returns records that were compressed with a dictionary", async (context) => {
    const client = await openClient(context);
    for (const { key, title, value } of LEAFLETS.slice(0, 3)) {
      const expected = { status: "found", version: 1n, title, value: new TextEncoder().encode(value) };
      assert.deepEqual(await client.get(key), expected);
    }
    // Without a dictionary, each leaflet would need at least the 300 bytes of its eight distinct sentences.
    assert.ok((await cluster.countStoredRecordBytes()) < 250 * LEAFLETS.length);
  });

  test("reads an edit, finds its new title and persists its version", async (context) => {
    const client = await openClient(context);
    await cluster.putRecord("guide/gout", "Podagra", "old");
    const version = await cluster.putRecord("guide/gout", "Gout", "");
    const result = await client.get("guide/gout", { minVersion: version });
    assert.deepEqual(result, { status: "found", version, title: "Gout", value: new Uint8Array() });
    assert.deepEqual((await client.search("gout")).hits, [{ key: "guide/gout", title: "Gout" }]);
    assert.deepEqual((await client.search("podagra")).hits, []);
    assert.equal(await new DirectoryFloorStore(`${config.floor_file}.d`, config.table_id).raiseVersion(0n), version);
  });

  test("refuses versions below the stored floor", async (context) => {
    const floorStore = new DirectoryFloorStore(join(cluster.temporaryDirectory, "high-floor"), config.table_id);
    await floorStore.raiseVersion(1n << 60n);
    const client = await openClient(context, { floorStore, timeoutMs: 2000 });
    await assert.rejects(client.get("binary"), { name: "RefusalError", code: "no_common_version" });
  });

  test("refuses when a custom store returns less than it was given", async (context) => {
    const client = await openClient(context, { floorStore: { raiseVersion: async () => 0n } });
    await assert.rejects(client.get("binary"), { code: "floor_storage" });
  });

  test("reports progress, and survives a listener that throws", async (context) => {
    const client = await openClient(context);
    const onProgress = context.mock.fn(({ receivedByteCount }) => assert.fail(String(receivedByteCount)));
    assert.equal((await client.get("binary", { onProgress })).status, "found");
    assert.ok(onProgress.mock.calls[0]?.arguments[0].receivedByteCount > 0);
  });

  test("refuses when the floor cannot be stored", async (context) => {
    const client = await openClient(context, { floorStore: new DirectoryFloorStore(cluster.configFile, "table") });
    await assert.rejects(client.get("binary"), { code: "floor_storage" });
  });

  test("accepts a server only under its own operator's CA", async (context) => {
    const endpoints = config.operators[0]?.endpoints ?? [];
    const operators = config.operators.map((operator) => ({ ...operator, endpoints }));
    const client = await openClient(context, {}, { ...config, operators });
    await assert.rejects(client.get("binary"), { code: "unavailable" });
  });

  test("rejects a misspelled or misplaced setting", async () => {
    const [path, text] = [join(cluster.temporaryDirectory, "edited-client.toml"), stringify(config)];
    for (const [configText, expectedMessage] of [
      [`${text}\ndirect_fallback = false\n`, /unknown field `direct_fallback` in \[\[operators]]/],
      [`${text}\nfloor_file = "floor"\n`, /unknown field `floor_file` in \[\[operators]]/],
      [`direct-fallback = false\n${text}`, /invalid client configuration: unknown field `direct-fallback`, expected/],
    ] as const) {
      await writeFile(path, configText);
      await assert.rejects(async () => (await createClient(await loadConfig(path))).close(), expectedMessage);
    }
  });

  test("rejects invalid arguments", async (context) => {
    await assert.rejects(createClient({ ...config, operators: [] }), /invalid client configuration: .*ids 1 to 7/);
    await assert.rejects(createClient({ ...config, publisher_key: "00" }), /invalid client configuration/);
    await assert.rejects(createClient(config, { timeoutMs: -1 }), RangeError);
    const client = await openClient(context);
    await assert.rejects(client.get(""), { code: "invalid_key" });
    await assert.rejects(client.prepare("put" as never), /operation must be/);
    await assert.rejects(client.get(7 as never), TypeError);
    await assert.rejects(client.get("binary", { minVersion: -1n }), RangeError);
    await client.close();
    await assert.rejects(client.search("kidney"), /closed/);
  });

  // Last, because the operators stay down.
  test("succeeds with two operators killed, and refuses with three", async (context) => {
    const client = await openClient(context);
    const expected = await client.get("binary");
    await cluster.killOperators(1, 7);
    assert.deepEqual(await client.get("binary"), expected);
    await cluster.killOperators(3);
    await client.prepare();
    await assert.rejects(client.get("binary"), ({ code, retryAfterMs = 0 }: RefusalError) => {
      return code === "unavailable" && retryAfterMs > 0;
    });
  });
});
