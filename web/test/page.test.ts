import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import axe from "axe-core";
import type { Browser, Page } from "playwright-core";
import { stringify } from "smol-toml";
import { type ClientConfig, loadConfig } from "../src/node.js";
import { BINARY_VALUE, KIDNEY_GUIDE, MARKUP, servePage, TestCluster } from "./support/cluster.js";
import { launchChromium, openKey, PHONE, searchTitles, waitForOutcome } from "./support/page.js";
import { type Behavior, isQuery, OperatorProxy } from "./support/proxy.js";

let cluster: TestCluster;
let config: ClientConfig;
let server: Awaited<ReturnType<typeof servePage>>;
let browser: Browser;
let page: Page;
let pageErrors: string[];
let pendingResponses: Promise<unknown>[];
const proxies: OperatorProxy[] = [];

/** Sets the behavior of the first operators, and makes the others honest. */
function setBehaviors(...behaviors: Behavior[]): void {
  for (const [index, proxy] of proxies.entries()) {
    proxy.behavior = behaviors[index] ?? "honest";
    proxy.requests = [];
  }
}

/** A lookup returns on five answers, so two of its requests may not have arrived yet. */
async function waitForRequests(): Promise<void> {
  await Promise.all(pendingResponses);
}

async function getText(selector: string, target: Page = page): Promise<string> {
  return (await target.locator(selector).textContent()) ?? "";
}

/** Checks accessibility and width. Also saves a screenshot if SCREENSHOT_DIRECTORY is set. */
async function checkAppearance(name: string): Promise<void> {
  await page.evaluate(axe.source);
  const { violations } = await page.evaluate<axe.AxeResults>("axe.run({ preload: false })");
  assert.deepEqual(
    violations.map((violation) => `${violation.id}: ${violation.nodes[0]?.html}`),
    [],
  );
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), PHONE.viewport.width);
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`), caret: "initial" });
}

/** Returns the stored floor, and replaces it if `newVersion` is given. */
function exchangeStoredFloor(newVersion?: bigint): Promise<bigint | undefined> {
  return page.evaluate(
    ([tableId, version]) =>
      new Promise<bigint | undefined>((resolve) => {
        const opening = indexedDB.open("tpir");
        opening.addEventListener("success", () => {
          const store = opening.result.transaction("floors", "readwrite").objectStore("floors");
          const request = store.get(tableId);
          if (version) store.put(version, tableId);
          store.transaction.addEventListener("complete", () => resolve(request.result));
        });
      }),
    [config.table_id, newVersion] as const,
  );
}

async function assertGuideCanBeFoundAndRead(): Promise<void> {
  await searchTitles(page, "STONE kidn");
  await page.getByRole("button", { name: KIDNEY_GUIDE.title }).click();
  await waitForOutcome(page);
  assert.equal(await getText("#guide-text"), KIDNEY_GUIDE.value);
}

describe("the page", () => {
  before(async () => {
    cluster = await TestCluster.create();
    config = await loadConfig(cluster.configFile);
    for (const operator of config.operators) {
      const proxy = await OperatorProxy.start(operator.browser_urls?.[0] ?? assert.fail("browser_urls is empty"));
      proxies.push(proxy);
      operator.browser_urls = [proxy.url];
    }
    const configFile = join(cluster.temporaryDirectory, "proxied.toml");
    await writeFile(configFile, stringify(config));
    server = await servePage(configFile);
    browser = await launchChromium();
  });

  after(async () => {
    await browser?.close();
    server?.stop();
    for (const proxy of proxies) proxy.stop();
    await cluster?.destroy();
  });

  beforeEach(async () => {
    page = await (await browser.newContext(PHONE)).newPage();
    pageErrors = [];
    pendingResponses = [];
    page.on("pageerror", (error) => pageErrors.push(error.message));
    page.on("console", (message) => /Security Policy/.test(message.text()) && pageErrors.push(message.text()));
    page.on("request", (request) => pendingResponses.push(request.response().catch(() => null)));
    await page.goto(server.url);
    setBehaviors();
  });

  afterEach(async () => {
    await waitForRequests();
    await page.context().close();
    assert.deepEqual(pageErrors, []);
  });

  test("finds a guide, shows it as verified, and returns to the results", async () => {
    await checkAppearance("start");
    await assertGuideCanBeFoundAndRead();
    assert.match(await getText(".verification"), /Verified .* Version \d+\./);
    assert.equal(await getText(":focus"), KIDNEY_GUIDE.title);
    await checkAppearance("guide");
    await page.goBack();
    assert.equal(await getText("#hits :focus"), KIDNEY_GUIDE.title + KIDNEY_GUIDE.key);
    await page.emulateMedia({ colorScheme: "dark" });
    await searchTitles(page, "leaflet");
    assert.match(await getText("#status"), /^Showing 50 titles/);
    await checkAppearance("results-dark");
  });

  test("folds accents as the publisher does", async () => {
    await searchTitles(page, "MÉNIERES");
    assert.equal(await getText("#hits .key"), "guide/ménière");
  });

  test("shows runs of spaces in a one-line guide as paragraph breaks", async () => {
    await openKey(page, "guide/ménière");
    assert.equal(await getText("#guide-text"), "A disorder of the inner ear.\n\nIt causes vertigo.");
  });

  test("reports absent titles, absent keys and invalid keys", async () => {
    await searchTitles(page, "xylophone");
    assert.match(await getText("#status"), /^No titles found/);
    await openKey(page, "absent");
    assert.match(await getText("#status"), /^No guide has that key\. Verified in version \d+/);
    await openKey(page, "k".repeat(257));
    assert.match(await getText("#alert"), /too long/);
  });

  test("shows markup as text and offers other bytes as a file", async () => {
    await searchTitles(page, "markup");
    await page.locator("#hits button").click();
    await waitForOutcome(page);
    assert.equal(await getText("#guide-text"), MARKUP);
    assert.equal(await page.locator("main img, main script").count(), 0);
    await openKey(page, "binary");
    const [download] = await Promise.all([page.waitForEvent("download"), page.getByText("Save it as a file").click()]);
    assert.deepEqual(new Uint8Array(await readFile(await download.path())), BINARY_VALUE);
  });

  test("sends no keystroke, cookie, referrer, preflight or key", async () => {
    await page.context().addCookies([{ name: "session", value: "1", url: server.url }]);
    const urls: string[] = [];
    await page.getByLabel("Search by title").pressSequentially("kidney", { delay: 20 });
    assert.deepEqual(
      proxies.flatMap((proxy) => proxy.requests),
      [],
    );
    page.on("request", (request) => urls.push(request.url()));
    await assertGuideCanBeFoundAndRead();
    await waitForRequests();
    const requests = proxies.flatMap((proxy) => proxy.requests);
    assert.equal(urls.length, requests.length);
    for (const { method, path, headers, body } of requests) {
      assert.deepEqual([method, headers.cookie, headers.referer], ["POST", undefined, undefined]);
      assert.match(path, /^\/v1\/(head|directory|query)$/);
      assert.ok(!body.includes("kidney"));
    }
    assert.deepEqual(
      (await page.context().cookies()).map((cookie) => cookie.name),
      ["session"],
    );
    assert.deepEqual([page.url(), await page.title()], [server.url, "Private guides"]);
  });

  test("sends every operator four queries of one size for any term", async () => {
    const querySizes = new Set<number>();
    for (const term of ["kidney", "leaflet", "xylophone", " ", "one two three four five six seven"]) {
      setBehaviors();
      await searchTitles(page, term);
      await waitForRequests();
      for (const proxy of proxies) {
        const queries = proxy.requests.filter(isQuery);
        assert.equal(queries.length, 4, `term "${term}"`);
        for (const query of queries) querySizes.add(query.body.length);
      }
    }
    assert.equal(querySizes.size, 1);
  });

  test("succeeds with two liars, and shows nothing with three", async () => {
    setBehaviors("flipped bit", "random bytes");
    await assertGuideCanBeFoundAndRead();
    await checkAppearance("two-liars");
    await page.reload();
    setBehaviors("flipped bit", "random bytes", "random bytes");
    await openKey(page, KIDNEY_GUIDE.key);
    assert.match(await getText("#alert"), /could not be verified/);
    assert.equal(await getText("#guide-text"), "");
    await checkAppearance("three-liars");
  });

  test("abandons an endless reply and follows no redirect", async () => {
    setBehaviors("endless reply", "redirect");
    await assertGuideCanBeFoundAndRead();
    await waitForRequests();
    // The bound allows for socket and browser buffers.
    assert.ok(((await proxies[0]?.endlessReplyBytes) ?? Infinity) < 64 << 20);
    assert.equal(
      proxies[1]?.requests.some((request) => request.path === "/redirected"),
      false,
    );
  });

  test("stores its floor, and obeys one stored by another tab or before a reload", async () => {
    const otherTab = await page.context().newPage();
    await otherTab.goto(server.url);
    await openKey(otherTab, KIDNEY_GUIDE.key);
    const version = BigInt(await getText("#guide-version", otherTab));
    // No operator serves the next version yet, so both tabs must wait for the edit that creates it.
    assert.equal(await exchangeStoredFloor(version + 1n), version);
    await page.reload();
    const tabs = [page, otherTab];
    const firstRequests = tabs.map((tab) => tab.waitForResponse(/\/v1\//));
    const lookups = tabs.map((tab) => openKey(tab, "guide/gout"));
    await Promise.all(firstRequests);
    await cluster.putRecord("guide/gout", "Gout", "A form of arthritis.");
    await Promise.all(lookups);
    for (const tab of tabs) assert.equal(await getText("#guide-text", tab), "A form of arthritis.");
  });

  // Last, because the operators stay down.
  test("succeeds with two operators killed, and refuses plainly with three", async () => {
    await cluster.killOperators(2, 6);
    await assertGuideCanBeFoundAndRead();
    await checkAppearance("two-down");
    await page.goBack();
    await cluster.killOperators(4);
    await searchTitles(page, "kidney");
    assert.match(await getText("#alert"), /^Too few servers can be reached/);
    assert.equal(await page.locator("#hits li").count(), 0);
    await checkAppearance("three-down");
  });
});
