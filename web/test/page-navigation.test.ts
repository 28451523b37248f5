// What the page keeps and forgets as the reader moves between the results, a guide and other sites.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { runTpir } from "./support/cluster.js";
import { describeInBrowsers, useServedPage } from "./support/deployment.js";
import type { Reader } from "./support/reader.js";
import { waitUntil } from "./support/server.js";

const CLINIC = {
  Telephone_Number: "(334) 793-8701",
  phone: 3347938702,
  emergencyPhones: ["+44 (0)20 7946 0000", "999"],
  الهاتف: "٠٨٠٠ ١٢٣ ٤٥٦",
  Fax_Phone: "(334) 793-8703",
  Phone_Hours: "0900-1700",
  Facility_ID: "010-001-2345",
  mobile_units: 120,
  Dose: "250-500",
  Helpline: "tel:0800123457",
  Website: "https://example.org",
  Notes: "Give 1 000 000 IU. Helpline: 0800-123-456.",
};

const RECORDS = [
  ...Array.from({ length: 20 }, (_, index) => ({ key: `asthma/${index}`, title: `Asthma ${index}`, value: "Text" })),
  { key: "links", value: `[${"A long link. ".repeat(60)}](tel:5550100)`, value_format: "markdown" },
  { key: "clinic", value: JSON.stringify(CLINIC) },
  { key: "chromium", title: "Measles chromium", value: "Text" },
  { key: "firefox", title: "Mumps firefox", value: "Text" },
];

async function pressUndo({ page }: Reader): Promise<void> {
  await page.keyboard.down("Control");
  await page.keyboard.press("z");
  await page.keyboard.up("Control");
}

async function typeAndErase({ page }: Reader, selector: string): Promise<void> {
  await page.type(selector, "private");
  await page.$eval(selector, (input) => (input as HTMLInputElement).select());
  await page.keyboard.press("Backspace");
}

function listFieldValues({ page }: Reader): Promise<string[]> {
  return page.$$eval("input", (inputs) => inputs.map(({ value }) => value));
}

describe("navigation in the page", () => {
  const served = useServedPage(RECORDS);

  describeInBrowsers(
    () => served.url,
    (getReader, browserName) => {
      test("gives Undo no term or key after a return from the back/forward cache", async () => {
        const reader = getReader();
        await reader.searchTitles("asthma");
        await reader.page.click("search summary");
        for (const selector of ["#key", "#term"]) {
          await typeAndErase(reader, selector);
        }
        await reader.page.evaluate(`
          addEventListener("pageshow", ({ persisted }) => { window.isRestored = persisted });
          setTimeout(() => { location.href = "index.html" });
        `);
        await reader.waitUntil('location.pathname === "/index.html" && document.readyState === "complete"');
        await reader.page.evaluate("setTimeout(() => history.back())");
        await reader.waitUntil('location.pathname === "/" && document.readyState === "complete"');
        assert.equal(await reader.page.evaluate("window.isRestored"), true);
        for (const id of ["term", "key"]) {
          await reader.page.evaluate(`document.getElementById("${id}").focus()`);
          await pressUndo(reader);
          assert.deepEqual(await listFieldValues(reader), ["", ""]);
          // Unlike the keyboard, this command causes no event that the page could cancel.
          await reader.page.evaluate('document.execCommand("undo")');
          assert.deepEqual(await listFieldValues(reader), ["", ""]);
        }
        await reader.searchTitles("asthma");
        assert.equal(await reader.getText("#status"), "20 results found.");
      });

      test("gives Undo no term that the reader has erased", async () => {
        const reader = getReader();
        await typeAndErase(reader, "#term");
        await pressUndo(reader);
        assert.deepEqual(await listFieldValues(reader), ["", ""]);
      });

      test("does not let a double tap on a link pass its warning", async () => {
        const reader = getReader();
        await reader.openKey("links");
        await reader.clickElement("#guide-text a");
        const { x, y } = await reader.page.$eval("#link-open", (link) => link.getBoundingClientRect().toJSON());
        await reader.clickElement("#link-cancel");
        await reader.page.evaluate(`document.querySelector("#link-open").addEventListener("click", (event) => {
          event.preventDefault();
          window.isFollowed = true;
        })`);
        await reader.tapTwice(x + 10, y + 20);
        assert.equal(await reader.page.evaluate("window.isFollowed"), undefined);
        assert.equal(await reader.isVisible("#link-dialog"), true);
        await reader.clickElement("#link-open");
        assert.equal(await reader.page.evaluate("window.isFollowed"), true);
      });

      test("keeps the position and the notice of the results on Back", async () => {
        const reader = getReader();
        await reader.searchTitles("asthmma");
        const notice = await reader.getText("#status");
        assert.match(notice, /^No exact match/);
        const hitSelector = "#hits li:nth-child(15) button";
        const getHitTop = () => reader.page.$eval(hitSelector, (hit) => Math.round(hit.getBoundingClientRect().top));
        for (const goBack of [() => reader.traverseHistory(-1), () => reader.clickElement("#guide button")]) {
          // One absolute scroll, because Firefox may later undo a relative one that follows another in the same frame.
          await reader.page.$eval(hitSelector, (hit) => {
            const { top, height } = hit.getBoundingClientRect();
            scrollTo(0, Math.round(scrollY + top - (innerHeight - height) / 2) + 70);
          });
          const expectedTop = await getHitTop();
          await reader.clickElement(hitSelector);
          await reader.waitForOutcome();
          await goBack();
          await reader.waitUntil('history.state === null && getComputedStyle(document.body).pointerEvents !== "none"');
          assert.deepEqual([await reader.getText("#status"), await getHitTop()], [notice, expectedTop]);
        }
      });

      test("says that a listed guide has been removed", async () => {
        const reader = getReader();
        await reader.searchTitles(browserName);
        await runTpir("delete", browserName, "--config", served.cluster.getPath("editor.toml"));
        // The page may read a slightly older version.
        await waitUntil(async () => {
          if (await reader.isVisible("#guide")) await reader.traverseHistory(-1);
          await reader.clickElement("#hits button");
          await reader.waitForOutcome();
          return !(await reader.isVisible("#guide"));
        });
        assert.match(await reader.getText("#status"), /^This guide has been removed/);
      });

      test("links the URLs of a JSON record, and no bare number", async () => {
        const reader = getReader();
        await reader.openKey("clinic");
        assert.deepEqual(await reader.listLinkUrls(), ["tel:0800123457", "https://example.org/"]);
        await reader.checkAppearance("phone-numbers");
        await reader.clickElement("#guide-text a");
        assert.equal(await reader.getText("#link-heading > :not([hidden])"), "A call is not private");
        await reader.checkAppearance("call");
      });
    },
  );
});
