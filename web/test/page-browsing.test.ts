// The home record, A to Z pages, nearby clinics and emergency notice of the demonstration, operated by keyboard.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { runProgram, runTpir, servePage, TPIR } from "./support/cluster.js";
import { describeInBrowsers, ProxiedDeployment } from "./support/deployment.js";
import type { Reader } from "./support/reader.js";
import { waitUntil } from "./support/server.js";

const QUORUM_SIZE = 5;
const LOOKUPS_PER_SEARCH = 4;
/** A further lookup would start within this time. */
const IDLE_DURATION_MS = 400;
const NOTICE = "In an emergency, call your local emergency number.";

let deployment: ProxiedDeployment;
let page: { url: string; stop: () => void };

/** Asserts the number of lookups since the last call. Each starts with five queries. */
async function assertLookupCount(expectedCount: number): Promise<void> {
  const countQueries = (): number =>
    deployment.proxies.flatMap((proxy) => proxy.listQueries()).filter(({ kind }) => kind === "quorum").length;
  await waitUntil(() => countQueries() >= QUORUM_SIZE * expectedCount);
  await sleep(IDLE_DURATION_MS);
  assert.equal(countQueries(), QUORUM_SIZE * expectedCount);
  deployment.setBehaviors();
}

async function pressControl(reader: Reader, selector: string, text = ""): Promise<void> {
  const findControl = `[...document.querySelectorAll(${JSON.stringify(selector)})]
    .find((control) => control.textContent.startsWith(${JSON.stringify(text)}) && control.checkVisibility())`;
  await reader.waitUntil(findControl);
  await reader.page.evaluate(`${findControl}.focus()`);
  await reader.page.keyboard.press("Enter");
}

async function followLink(reader: Reader, text: string, expectedTitle: string): Promise<void> {
  await pressControl(reader, "a", text);
  await reader.waitForOutcome();
  assert.equal(await reader.getText("#guide-title"), expectedTitle);
}

/** Replaces the browser's location service with one that calls back when the test calls `sendPosition`. */
async function requestPosition(reader: Reader): Promise<void> {
  await reader.page.evaluate(`void (navigator.geolocation.getCurrentPosition = (onPosition, onError) => {
    window.sendPosition = (coords) => (coords ? onPosition({ coords }) : onError());
  })`);
  if (!(await reader.isVisible("#locate"))) await pressControl(reader, "#nearby summary");
  await pressControl(reader, "#locate");
  assert.equal(await reader.getText("#status"), "Waiting for your position…");
}

describe("browsing the demonstration", () => {
  before(async () => {
    const lines = (await readFile("../crates/cli/assets/demo_table.jsonl", "utf8")).trim().split("\n");
    deployment = await ProxiedDeployment.create(
      "http",
      lines.map((line) => JSON.parse(line)),
    );
    const { stdout } = await runProgram("../scripts/demo-data/load", [TPIR, deployment.cluster.getPath(".")]);
    await deployment.cluster.putVisibleRecord("nearby/postcode/09303", "List", "Text");
    await deployment.cluster.putVisibleRecord("last", "Last", "Text");
    await deployment.limitToOneQuorum();
    page = await servePage(deployment.configFile, ...stdout.trim().split("\n"));
  });
  after(async () => {
    page?.stop();
    await deployment?.destroy();
  });

  test("has Spanish text for every message", async () => {
    const listNames = async (...options: string[]) =>
      Object.keys(JSON.parse(await runTpir("web", "messages", ...options)));
    assert.deepEqual((await listNames("--language", "es")).sort(), (await listNames("--assets", "dist/site")).sort());
  });

  describeInBrowsers(
    () => {
      deployment.setBehaviors();
      return page.url;
    },
    (getReader) => {
      const waitForHome = async (): Promise<Reader> => {
        await getReader().waitUntil('document.querySelector("#home a")');
        await assertLookupCount(1);
        return getReader();
      };

      test("leads from the home record through the A to Z pages and mapped links, and back", async () => {
        const reader = await waitForHome();
        await reader.checkAppearance("home");
        await followLink(reader, "All guides", "A–Z");
        await reader.checkAppearance("index");
        await followLink(reader, "P", "P");
        assert.deepEqual(await reader.listTexts("#guide-text :is(li, h3)"), ["Paracetamol for adults"]);
        await followLink(reader, "Paracetamol", "Paracetamol for adults");
        await reader.checkAppearance("linked-guide");
        await followLink(reader, "a cold", "Common cold");
        assert.deepEqual([await reader.isVisible("#emergency-notice"), await reader.isVisible("#home")], [true, false]);
        await reader.traverseHistory(-4);
        assert.equal(await reader.page.evaluate("document.activeElement.textContent"), "All guides, A to Z");
        await assertLookupCount(4);
      });

      test("fetches the home record after a shared link only when the reader asks", async () => {
        const reader = await waitForHome();
        await reader.page.goto("about:blank");
        await reader.page.goto(`${page.url}#key=burns`);
        await pressControl(reader, "#guide .back");
        await reader.waitUntil('document.getElementById("home-button").checkVisibility()');
        await assertLookupCount(1);
        await pressControl(reader, "#home-button");
        await waitForHome();
        assert.deepEqual(
          [await reader.isVisible("#home-button"), await reader.page.evaluate("document.activeElement.id")],
          [false, "home"],
        );
      });

      test("shows the notice, and offers the home record again, if no operator answers", async () => {
        const reader = await waitForHome();
        deployment.setBehaviors(...deployment.proxies.map(() => "down" as const));
        await reader.page.reload();
        await reader.waitUntil('document.getElementById("home-button").checkVisibility()');
        assert.deepEqual(
          [await reader.getText("#emergency-notice"), await reader.isVisible("#emergency-notice")],
          [NOTICE, true],
        );
        assert.ok((await (await fetch(page.url)).text()).includes(`>${NOTICE}</p>`));
      });

      test("lists the clinics of a postcode, however it is spaced, by one lookup", async () => {
        const reader = await waitForHome();
        await pressControl(reader, "#nearby summary");
        await reader.checkAppearance("nearby-form");
        for (const postcode of ["EX2 9ZZ", " ex29zz"]) {
          await reader.submitText("#postcode", postcode);
          await reader.waitForOutcome();
          assert.equal(await reader.getText("#guide-title"), "Clinics near EX29ZZ");
          assert.equal(await reader.getText("#guide-text li"), "Memorial Hospital0.7 km · Westbridge01632 960002");
          await assertLookupCount(1);
        }
        await reader.checkAppearance("nearby-list");
        await pressControl(reader, "a", "01632 960002");
        assert.equal(await reader.getText("dialog[open] #link-url"), "tel:01632960002");
        await reader.page.keyboard.press("Escape");
        await followLink(reader, "Memorial", "Memorial Hospital");
        await reader.traverseHistory(-2);
        await assertLookupCount(1);
        for (const postcode of ["ZZ9 9ZZ", "-"]) {
          await reader.submitText("#postcode", postcode);
          await reader.waitForOutcome();
          assert.match(await reader.getText("#status"), /^There is no list for that postcode/);
          await assertLookupCount(1);
        }
      });

      test("reads a ZIP+4 code and the digits of any script, by one lookup", async () => {
        const reader = await waitForHome();
        await pressControl(reader, "#nearby summary");
        for (const postcode of ["09303-1234", "093031234", "٠٩٣٠٣", "۰۹۳۰۳-۱۲۳۴", "०९३०३"]) {
          await reader.submitText("#postcode", postcode);
          await reader.waitForOutcome();
          assert.equal(await reader.getText("#guide-key"), "nearby/postcode/09303", postcode);
          await assertLookupCount(1);
        }
        await reader.submitText("#postcode", "09303-123");
        await reader.waitForOutcome();
        assert.match(await reader.getText("#status"), /^There is no list for that postcode/);
      });

      test("lists the clinics of a position by one lookup, and makes none without a position", async () => {
        const reader = await waitForHome();
        await requestPosition(reader);
        assert.match(await reader.getText("#locate-warning"), /location service may see your position/);
        await reader.page.evaluate("sendPosition({ latitude: 50.6201, longitude: -3.4199, accuracy: 5000 })");
        await reader.waitForOutcome();
        assert.equal(await reader.getText("#guide-key"), "nearby/cell/1012,-69");
        assert.match(await reader.getText("#guide-text li"), /^Harbour Walk-in Centre0.9 km/);
        assert.match(await reader.getText("#guide-note"), /centre of a map square/);
        await assertLookupCount(1);
        await reader.traverseHistory(-1);
        await requestPosition(reader);
        await reader.page.evaluate("sendPosition({ latitude: -33.9, longitude: 180, accuracy: 10 })");
        await reader.waitForOutcome();
        assert.match(await reader.getText("#status"), /^There is no list for your position/);
        await assertLookupCount(1);
        await requestPosition(reader);
        await reader.page.evaluate("sendPosition()");
        assert.match(await reader.getText("#alert"), /gave no position/);
        await requestPosition(reader);
        await pressControl(reader, "#clear");
        await reader.page.evaluate("sendPosition({ latitude: 50.62, longitude: -3.41, accuracy: 10 })");
        await assertLookupCount(0);
        assert.equal(await reader.isVisible("#guide"), false);
      });

      test("lists no clinics for an inaccurate position, after the same lookup", async () => {
        const reader = await waitForHome();
        await requestPosition(reader);
        await reader.page.evaluate("sendPosition({ latitude: 50.6201, longitude: -3.4199, accuracy: 150000 })");
        await assertLookupCount(1);
        await reader.waitForOutcome();
        assert.equal(await reader.isVisible("#guide"), false);
        assert.match(await reader.getText("#alert"), /only to within 150 km.*Type a postcode/);
      });

      test("limits a search to a kind with the same queries, and tells equal titles apart", async () => {
        const reader = await waitForHome();
        const queryLists: string[] = [];
        for (const expectedKeys of [
          ["diabetes", "es/que-es-la-diabetes", "clinics/4", "es/diabetes"],
          ["diabetes", "es/que-es-la-diabetes", "es/diabetes"],
          ["clinics/4"],
        ]) {
          await reader.searchTitles("diabetes");
          assert.deepEqual(await reader.listTexts("#hits .key"), expectedKeys);
          const queries = deployment.proxies.flatMap((proxy) => proxy.listQueries());
          queryLists.push(
            queries
              .flatMap(({ kind, matrix, shareBytes }) => (kind === "quorum" ? [`${matrix} ${shareBytes}`] : []))
              .join(),
          );
          await assertLookupCount(LOOKUPS_PER_SEARCH);
          await reader.page.focus("#kind");
          await reader.page.keyboard.press("ArrowDown");
          assert.equal((await reader.listTexts("#hits .key")).length, queryLists.length < 3 ? 0 : 1);
        }
        assert.equal(new Set(queryLists).size, 1);
        await reader.searchTitles("memorial hospital");
        assert.deepEqual((await reader.listTexts("#hits .distinction")).sort(), ["Eastford", "Westbridge"]);
        assert.equal(await reader.getText("#status"), "2 results found.");
        await reader.checkAppearance("clinic-results");
        await reader.searchTitles("my face is drooping");
        assert.deepEqual(await reader.listTexts("#hits .key"), ["emergency"]);
      });

      test("gives a Spanish reader the Spanish text, notice and home record", async () => {
        const reader = await waitForHome();
        await reader.page.evaluateOnNewDocument('Object.defineProperty(navigator, "languages", { value: ["es-MX"] })');
        await reader.page.reload();
        await waitForHome();
        assert.match(await reader.getText("#emergency-notice"), /^En una emergencia/);
        await reader.checkAppearance("spanish-home");
        await reader.searchTitles("diabetes");
        assert.equal(await reader.getText("#hits .key"), "es/que-es-la-diabetes");
        await reader.searchTitles("me quiero morir");
        assert.equal(await reader.getText("#hits .key"), "suicide");
        await followLink(reader, "Síntomas", "Síntomas de la diabetes");
        assert.equal(await reader.getText("#share"), "Compartir esta guía");
      });
    },
  );
});
