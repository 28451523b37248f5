// What clients with an old configuration learn from root documents.

import assert from "node:assert/strict";
import { readdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type ClientConfig, type ClientOptions, createClient, loadConfig, type RootRecord } from "tpir-client/node";
import { runTpir, servePage, TestCluster } from "./support/cluster.js";
import { describeInBrowsers } from "./support/deployment.js";
import { waitUntil } from "./support/server.js";

let cluster: TestCluster;
let config: ClientConfig;

async function startCluster(): Promise<void> {
  cluster = await TestCluster.create();
  config = await loadConfig(cluster.configFile);
}

async function getWithNewClient(options?: ClientOptions): Promise<string> {
  const client = await createClient(config, options);
  return (await client.get("binary").finally(() => client.close())).status;
}

/** Publishes a new CA for each of `ids`, at its old addresses. */
async function publishNewOperators(...ids: number[]): Promise<void> {
  for (const id of ids) {
    const directory = cluster.getPath(`new-${id}`);
    const { mirror_address, endpoints } = config.operators[id - 1] ?? assert.fail(`no operator ${id}`);
    const addresses = ["--mirror", mirror_address, "--endpoint", endpoints.join(",")];
    await runTpir("operator", "init", "--keys", directory, "--id", String(id), "--name", "new", ...addresses);
    await cluster.runOwnerCommand("update", join(directory, "descriptor.toml"));
  }
  await cluster.runOwnerCommand("publish");
}

describe("the Node.js client with an old configuration", () => {
  before(startCluster);
  after(() => cluster?.destroy());

  test("stores a newer root document, also in a custom store, and refuses a damaged record", async () => {
    await cluster.runOwnerCommand("rotate-signing-key");
    await cluster.runOwnerCommand("publish");
    assert.equal(await getWithNewClient(), "found");
    const directory = `${config.floor_file}.d`;
    const names = (await readdir(directory)).filter((name) => name.endsWith(".record"));
    assert.equal(names.length, 1);

    const records: RootRecord[] = [];
    const floorStore = {
      raiseVersion: async (version: bigint) => version,
      addRootRecord: async (record: RootRecord) => void records.push(record),
      readRootRecords: async () => records,
    };
    for (let restartCount = 0; restartCount < 2; restartCount++) await getWithNewClient({ floorStore });
    assert.deepEqual(
      records.map(({ name }) => name),
      names,
    );

    await writeFile(join(directory, names[0] ?? ""), "");
    await assert.rejects(getWithNewClient(), { code: "floor_storage", message: /is damaged/ });
  });

  test("reads the records that were stored after its start before each result", async (context) => {
    const records: RootRecord[] = [];
    const floorStore = { raiseVersion: async (version: bigint) => version, readRootRecords: async () => records };
    const client = await createClient(config, { floorStore });
    context.after(() => client.close());
    const getRecord = () => client.get("binary", { acceptsLateResult: true });
    await getRecord();
    records.push({ name: "other.record", bytes: new Uint8Array(40) });
    await assert.rejects(getRecord(), { code: "floor_storage", message: /other.record is damaged/ });
    records.pop();
    assert.equal((await getRecord()).status, "found");
  });

  test("reads the default store's new records before any request", async (context) => {
    const floorFile = cluster.getPath("running.floor");
    const client = await createClient({ ...config, floor_file: floorFile });
    context.after(() => client.close());
    await client.get("binary", { acceptsLateResult: true });
    await writeFile(`${floorFile}.d/other.record`, new Uint8Array(40));
    const onProgress = context.mock.fn();
    await assert.rejects(client.get("binary", { onProgress }), { code: "floor_storage", message: /is damaged/ });
    assert.equal(onProgress.mock.callCount(), 0);
  });

  test("refuses revoked servers, also on open connections", async (context) => {
    const client = await createClient(config, { floorStore: null });
    context.after(() => client.close());
    await client.get("binary");
    for (const id of [1, 2, 3]) {
      await cluster.runOwnerCommand("revoke-certificate", cluster.getPath(`scan-${id}-r0-s0/node.crt`));
    }
    await cluster.runOwnerCommand("publish");
    // The revoked servers keep their leases for 30 s, and a client in use asks for heads after 16 lookups. If a
    // late reply has made it contact all seven operators before, it does so only 2 s after its last heads.
    await sleep(2000);
    const repeatLookups = async (): Promise<void> => {
      for (let count = 0; count < 40; count++) await client.get("binary");
    };
    await assert.rejects(repeatLookups(), { code: "unavailable", message: /operators 1, 2, 3 / });
  });
});

describe("the Node.js client after two operators have been replaced", () => {
  before(async () => {
    await startCluster();
    await publishNewOperators(6, 7);
  });
  after(() => cluster?.destroy());

  test("reports the outdated configuration once, and counts both operators as gone", async (context) => {
    const messages: string[] = [];
    const client = await createClient(config, { onOutdatedConfig: (message) => void messages.push(message) });
    context.after(() => client.close());
    for (let count = 0; count < 3; count++) assert.equal((await client.get("binary")).status, "found");
    await waitUntil(() => messages.length > 0);
    assert.equal(messages.length, 1);
    assert.match(messages[0] ?? "", /configuration is outdated/);
    // The former operators 6 and 7 still serve, and either would complete a quorum.
    await cluster.killOperators(1);
    await assert.rejects(client.get("binary"), { code: "outdated_config" });
    await assert.rejects(getWithNewClient({ onOutdatedConfig: () => {} }), { code: "outdated_config" });
  });

  test("prepares nothing before the stored root documents have loaded", async (context) => {
    const events: string[] = [];
    const floorStore = {
      raiseVersion: async (version: bigint) => version,
      addRootRecord: async () => void events.push("added"),
      readRootRecords: async () => {
        // Longer than `createClient` waits for the store.
        await sleep(3000);
        events.push("loaded");
        return [];
      },
    };
    const client = await createClient(config, { floorStore });
    context.after(() => client.close());
    await client.prepare();
    await waitUntil(() => events.length > 1);
    assert.deepEqual(events, ["loaded", "added"]);
  });
});

describe("an outdated page", () => {
  let server: Awaited<ReturnType<typeof servePage>>;
  before(async () => {
    await startCluster();
    server = await servePage(cluster.configFile);
    await publishNewOperators(1, 2, 3);
    await cluster.killOperators(1, 2, 3);
  });
  after(() => {
    server?.stop();
    return cluster?.destroy();
  });

  describeInBrowsers(
    () => server.url,
    (getReader) => {
      test("says so, and stores the root document", async () => {
        const reader = getReader();
        const assertAlert = async (pattern: RegExp): Promise<void> => {
          await reader.submitText("#key", "binary");
          await reader.waitUntil('document.querySelector("[role=alert]").textContent !== ""');
          assert.match(await reader.getText("[role=alert]"), pattern);
        };
        await assertAlert(/out of date/);
        // A damaged record beside the stored one shows that the next visit reads them.
        await reader.waitUntil(`new Promise((resolve) => {
          indexedDB.open("tpir").onsuccess = ({ target: { result: database } }) => {
            const store = database.transaction("floors", "readwrite").objectStore("floors");
            const request = store.openCursor(IDBKeyRange.lowerBound([]));
            request.onsuccess = () => request.result &&
              store.put({ name: "other", bytes: new Uint8Array(40) }, [request.result.key[0], "other"]);
            store.transaction.oncomplete = () => resolve(request.result !== null);
          };
        })`);
        await reader.page.reload();
        await assertAlert(/cannot be read/);
      });
    },
  );
});
