// What the page sends, stores and accepts.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { servePage } from "./support/cluster.js";
import { describeInBrowsers, ProxiedDeployment } from "./support/deployment.js";
import { type Behavior, isQuery, isRecordsMetadataRequest, type QueryHeader } from "./support/proxy.js";
import { Reader } from "./support/reader.js";
import { KIDNEY_GUIDE } from "./support/records.js";
import { waitUntil } from "./support/server.js";

const LOOKUPS_PER_SEARCH = 4;
const QUORUM_SIZE = 5;
const TERMS = ["kidney", "leaflet", "xylophone", " ", "kidny stoones", "one two three four five six seven"];

let deployment: ProxiedDeployment;
let server: Awaited<ReturnType<typeof servePage>>;

function listQueries(): QueryHeader[] {
  return deployment.proxies.flatMap((proxy) => proxy.listQueries());
}

function waitForLookups(count: number): Promise<void> {
  return waitUntil(() => listQueries().length >= QUORUM_SIZE * count);
}

/** Returns the stored floor as text, and replaces it with the value of `newFloorExpression` if that is given. */
function exchangeStoredFloor(reader: Reader, newFloorExpression?: string): Promise<unknown> {
  const tableId = JSON.stringify(deployment.config.table_id);
  return reader.page.evaluate(`new Promise((resolve) => {
    indexedDB.open("tpir").onsuccess = ({ target: { result: database } }) => {
      const store = database.transaction("floors", "readwrite").objectStore("floors");
      const request = store.get(${tableId});
      ${newFloorExpression ? `store.put(${newFloorExpression}, ${tableId});` : ""}
      store.transaction.oncomplete = () => resolve(String(request.result));
    };
  })`);
}

/** Chromium is offline on a host that has only a loopback interface, which changes the message of a refusal. */
async function reportOnline(reader: Reader): Promise<void> {
  await reader.page.evaluate('void Object.defineProperty(navigator, "onLine", { value: true })');
}

async function assertGuideCanBeFoundAndRead(reader: Reader): Promise<void> {
  await reader.openFirstHit("STONE kidn");
  assert.equal(await reader.getText("#guide-text"), KIDNEY_GUIDE.value);
}

/** Repeats a visit until both faulty operators have been in a quorum. */
async function assertSuccessDespite(reader: Reader, ...behaviors: [Behavior, Behavior]): Promise<void> {
  deployment.setBehaviors(...behaviors);
  await waitUntil(async () => {
    await reader.page.goto(server.url);
    await assertGuideCanBeFoundAndRead(reader);
    return deployment.proxies.slice(0, behaviors.length).every((proxy) => proxy.listQueries().length > 0);
  });
}

describe("the page's protocol", () => {
  before(async () => {
    deployment = await ProxiedDeployment.create();
    server = await servePage(deployment.configFile);
  });

  after(async () => {
    server?.stop();
    await deployment?.destroy();
  });

  const prepare = () => {
    deployment.setBehaviors();
    return server.url;
  };

  describeInBrowsers(prepare, (getReader, browserName) => {
    test("connects and fetches the index's metadata on load, and sends nothing while the reader types", async () => {
      const reader = getReader();
      const listPaths = () => deployment.proxies.flatMap((proxy) => proxy.requests.map((request) => request.path));
      await waitUntil(() => listPaths().length >= QUORUM_SIZE + 1);
      await reader.page.type("#term", "kidney", { delay: 50 });
      assert.deepEqual(listPaths().sort(), [...Array(QUORUM_SIZE).fill("/v1/head"), "/v1/metadata"]);
      await reader.page.keyboard.press("Enter");
      await reader.waitForOutcome();
      assert.deepEqual(await reader.listTexts("#hits .key"), [KIDNEY_GUIDE.key]);
    });

    test("fetches the records' metadata after a search, whether or not it found anything", async () => {
      for (const term of ["kidney", "xylophone"]) {
        await getReader().page.reload();
        deployment.setBehaviors();
        await getReader().searchTitles(term);
        await waitUntil(() => deployment.proxies.some((proxy) => proxy.requests.some(isRecordsMetadataRequest)));
      }
    });

    test("works after the connection was down at load", async () => {
      const reader = getReader();
      deployment.setBehaviors(...Array<Behavior>(7).fill("down"));
      await reader.page.reload();
      await waitUntil(() => deployment.proxies.filter((proxy) => proxy.droppedRequestCount > 0).length >= QUORUM_SIZE);
      deployment.setBehaviors();
      assert.equal(await reader.getText("#alert"), "");
      await assertGuideCanBeFoundAndRead(reader);
    });

    test("sends no cookie, referrer, preflight or key", async () => {
      const reader = getReader();
      await reader.page.evaluate('document.cookie = "session=1"');
      await assertGuideCanBeFoundAndRead(reader);
      assert.ok(listQueries().length >= QUORUM_SIZE * (LOOKUPS_PER_SEARCH + 1));
      for (const { method, path, headers, body } of deployment.proxies.flatMap((proxy) => proxy.requests)) {
        assert.deepEqual([method, headers.cookie, headers.referer], ["POST", undefined, undefined]);
        assert.match(path, /^\/v1\/(head|metadata|query)$/);
        assert.ok(!body.includes("kidn"));
      }
      assert.equal(await reader.page.evaluate("document.cookie"), "session=1");
      assert.deepEqual([reader.page.url(), await reader.page.title()], [server.url, "Private guides"]);
    });

    test("starts the same number of equal quorum queries for any term", async () => {
      let expected: QueryHeader[] | undefined;
      for (const term of TERMS) {
        deployment.setBehaviors();
        // Until a reply arrives, no member is late, so no lookup has a reason for a second attempt.
        const firstAttempts = waitForLookups(LOOKUPS_PER_SEARCH).then(() => sleep(100).then(listQueries));
        for (const proxy of deployment.proxies) {
          proxy.interceptRequest = (request) => (isQuery(request) ? firstAttempts : undefined);
        }
        await getReader().searchTitles(term);
        const queries = await firstAttempts;
        expected ??= Array(QUORUM_SIZE * LOOKUPS_PER_SEARCH).fill({ ...queries[0], matrix: "index", kind: "quorum" });
        assert.deepEqual(queries, expected, `term "${term}"`);
      }
    });

    // With only five operators, a late reply causes no second quorum, so the totals are exact.
    test("sends each of five operators the same number and size of queries for any term or key", async () => {
      const reader = getReader();
      const listTraffic = async (action: () => Promise<void>): Promise<QueryHeader[][]> => {
        deployment.setBehaviors("down", "down");
        await action();
        return deployment.proxies.slice(2).map((proxy) => proxy.listQueries());
      };
      deployment.setBehaviors("down", "down");
      await reader.page.reload();
      await reader.openKey("absent");
      const expectedSearch = await listTraffic(() => reader.searchTitles("gout"));
      const expectedLookup = await listTraffic(() => reader.openKey("absent"));
      assert.deepEqual(expectedSearch, Array(5).fill(Array(LOOKUPS_PER_SEARCH).fill(expectedSearch[0]?.[0])));
      assert.deepEqual(expectedLookup, Array(5).fill([{ ...expectedLookup[0]?.[0], matrix: "records" }]));
      for (const term of TERMS) assert.deepEqual(await listTraffic(() => reader.searchTitles(term)), expectedSearch);
      for (const key of [KIDNEY_GUIDE.key, "binary", "leaflet/399"]) {
        assert.deepEqual(await listTraffic(() => reader.openKey(key)), expectedLookup);
      }
    });

    test("runs all rounds of a search while the page's thread is blocked", async () => {
      const reader = getReader();
      await reader.openKey("absent");
      deployment.setBehaviors();
      const proxy = deployment.proxies[0] ?? assert.fail();
      proxy.interceptRequest = ({ path }) => (path === "/block" ? waitForLookups(LOOKUPS_PER_SEARCH) : undefined);
      // The synchronous request blocks the thread until the last query has arrived, and throws if it does not.
      await reader.page.evaluate(`(async () => {
        Object.assign(document.querySelector("#term"), { value: "kidney" }).form.requestSubmit();
        await new Promise((resolve) => setTimeout(resolve));
        const request = new XMLHttpRequest();
        request.open("GET", "${proxy.server.url}/block", false);
        request.send();
      })()`);
      await reader.waitForOutcome();
      assert.deepEqual(await reader.listTexts("#hits .key"), [KIDNEY_GUIDE.key]);
    });

    test("reads every round of a search from one version", async () => {
      const reader = getReader();
      const [key, title] = [`guide/${browserName}`, browserName];
      // The edit lands after the search has chosen its version, and before its queries are answered.
      let edit: Promise<unknown> | undefined;
      for (const proxy of deployment.proxies) {
        proxy.interceptRequest = (request) => {
          if (isQuery(request)) edit ??= deployment.cluster.putVisibleRecord(key, title, "text");
          return edit;
        };
      }
      await reader.searchTitles(title);
      assert.match(await reader.getText("#status"), /^No results found/);
      assert.equal(new Set(listQueries().map((query) => query.manifestHash)).size, 1);
      await waitUntil(async () => {
        await reader.searchTitles(title);
        return (await reader.listTexts("#hits .key")).includes(key);
      });
    });

    test("succeeds with two liars, and shows nothing with three", async () => {
      const reader = getReader();
      await assertSuccessDespite(reader, "flipped bit", "random bytes");
      deployment.setBehaviors("flipped bit", "random bytes", "random bytes");
      await reader.openKey(KIDNEY_GUIDE.key);
      assert.match(await reader.getText("#alert"), /could not be verified/);
      assert.equal(await reader.getText("#guide-text"), "");
      await reader.checkAppearance("three-liars");
    });

    test("succeeds with two operators down, and refuses plainly with three", async () => {
      const reader = getReader();
      deployment.setBehaviors("down", "down");
      await assertGuideCanBeFoundAndRead(reader);
      deployment.setBehaviors("down", "down", "down");
      await reportOnline(reader);
      await reader.searchTitles("kidney");
      assert.match(await reader.getText("#alert"), /cannot be reached/);
      assert.deepEqual(await reader.listTexts("#hits li"), []);
    });

    test("tells a new reader whose connections are reset that the service is busy, and when to retry", async () => {
      const reader = getReader();
      deployment.setBehaviors(...deployment.proxies.map(() => "down" as const));
      await reader.page.reload();
      await reportOnline(reader);
      await reader.searchTitles("kidney");
      assert.match(await reader.getText("#alert"), /^The service is busy .* Try again in [2-8] seconds\.$/);
      deployment.setBehaviors();
      await assertGuideCanBeFoundAndRead(reader);
    });

    test("abandons an endless reply and follows no redirect", async () => {
      await assertSuccessDespite(getReader(), "endless reply", "redirect");
      // The bound allows for socket and browser buffers.
      assert.ok(((await deployment.proxies[0]?.endlessReplyBytes) ?? Infinity) < 64 << 20);
      assert.ok(deployment.proxies[1]?.requests.every((request) => request.path !== "/redirected"));
    });

    test("waits for slow replies that keep arriving, and shows its progress", async () => {
      const reader = getReader();
      deployment.setBehaviors(...Array<Behavior>(7).fill("slow reply"));
      await reader.submitText("#key", KIDNEY_GUIDE.key);
      await reader.waitUntil('document.querySelector("progress").checkVisibility({ visibilityProperty: true })');
      const firstText = await reader.getText("#progress-text");
      await reader.checkAppearance("progress");
      await reader.waitUntil(`document.querySelector("#progress-text").textContent !== ${JSON.stringify(firstText)}`);
      assert.match(await reader.getText("#progress-text"), /^Still working\. [1-9]\d* kB received\.$/);
      await reader.waitForOutcome();
      assert.equal(await reader.getText("#guide-text"), KIDNEY_GUIDE.value);
      await reader.traverseHistory(-1);
      assert.equal(await reader.isVisible("progress"), false);
    });

    test("stores its floor, and obeys one stored by another tab or before a reload", async () => {
      const reader = getReader();
      const otherReader = await Reader.openTab(reader.page.browserContext());
      await otherReader.page.goto(server.url);
      await otherReader.openKey(KIDNEY_GUIDE.key);
      const version = /Version (\d+)/.exec(await otherReader.getText("#guide"))?.[1];
      // No operator serves the next version yet, so both tabs must wait for the edit that creates it.
      assert.equal(await exchangeStoredFloor(reader, `${version}n + 1n`), version);
      await reader.page.reload();
      const readers = [otherReader, reader];
      for (const tab of readers) {
        await tab.page.bringToFront();
        deployment.setBehaviors();
        await tab.submitText("#key", "guide/gout");
        await waitUntil(() => deployment.proxies.every((proxy) => proxy.requests.length > 1));
      }
      await deployment.cluster.putRecord("guide/gout", "Gout", browserName);
      for (const tab of readers) {
        await tab.waitForOutcome();
        assert.equal(await tab.getText("#guide-text"), browserName);
      }
    });

    test("refuses a damaged floor instead of reading it as a lower version", async () => {
      const reader = getReader();
      await reader.openKey("absent");
      for (const floorExpression of ["null", '""', "-1n", "0"]) {
        await exchangeStoredFloor(reader, floorExpression);
        await reader.openKey(KIDNEY_GUIDE.key);
        assert.match(await reader.getText("#alert"), /Clear this site’s data/, floorExpression);
      }
    });
  });
});
