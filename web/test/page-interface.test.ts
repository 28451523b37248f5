// What the page shows, and how it responds to the reader.

import assert from "node:assert/strict";
import { mkdtemp, readdir, readFile } from "node:fs/promises";
import { join } from "node:path";
import { describe, test } from "node:test";
import { describeInBrowsers, useServedPage } from "./support/deployment.js";
import { findOccurrences, listGlyphs, readDrawnText } from "./support/glyphs.js";
import { PIXEL_URL } from "./support/markup.js";
import type { Reader } from "./support/reader.js";
import {
  ARABIC_DOSE,
  BINARY_VALUE,
  ENGLISH_DOSE,
  KIDNEY_GUIDE,
  LEAFLETS,
  LITERAL_TEXT,
  MARKUP,
} from "./support/records.js";
import { startServer, waitUntil } from "./support/server.js";

/** For each occurrence of `sentence` in the guide, returns whether its first character is drawn left of its last. */
async function listLeftToRight(reader: Reader, sentence: string): Promise<boolean[]> {
  return findOccurrences(await listGlyphs(reader), sentence).map(
    (glyphs) => (glyphs[0]?.x ?? 0) < (glyphs.at(-1)?.x ?? 0),
  );
}

describe("the page's interface", () => {
  const served = useServedPage();

  describeInBrowsers(
    () => served.url,
    (getReader, browserName) => {
      test("finds a guide, shows it as verified, and returns to the results", async () => {
        const reader = getReader();
        await reader.checkAppearance("start");
        await reader.openFirstHit("STONE kidn");
        assert.equal(await reader.getText("#guide-text"), KIDNEY_GUIDE.value);
        assert.match(await reader.getText("#guide-verification"), /^Verified .* Version \d+\./);
        assert.equal(await reader.getText(":focus"), KIDNEY_GUIDE.title);
        await reader.checkAppearance("guide");
        await reader.traverseHistory(-1);
        assert.equal(await reader.getText("#hits :focus"), KIDNEY_GUIDE.title + KIDNEY_GUIDE.key);
        await reader.searchTitles("leaflet");
        const hitCount = (await reader.listTexts("#hits li")).length;
        assert.ok(hitCount >= 20 && hitCount <= 50);
        assert.match(await reader.getText("#status"), new RegExp(`^Showing ${hitCount} results. There may be more`));
        await reader.searchTitles("MÉNIERES");
        assert.deepEqual(await reader.listTexts("#hits .key"), ["guide/ménière"]);
      });

      test("shows a guide that was compressed with a dictionary", async () => {
        const { key, value } = LEAFLETS[7] ?? assert.fail();
        await getReader().openKey(key);
        assert.equal(await getReader().getText("#guide-text"), value);
      });

      test("reports absent titles, absent keys and invalid keys", async () => {
        const reader = getReader();
        await reader.searchTitles("xylophone");
        assert.match(await reader.getText("#status"), /^No results found/);
        await reader.openKey("absent");
        assert.match(await reader.getText("#status"), /^No guide has that key\. .* Verified in version \d+/);
        await reader.openKey("k".repeat(257));
        assert.match(await reader.getText("#alert"), /too long/);
      });

      test("numbers the results that have equal titles", async () => {
        const reader = getReader();
        await reader.searchTitles("memorial hospital");
        assert.equal((await reader.listTexts("#hits li")).length, 3);
        assert.deepEqual(await reader.listTexts("#hits .ordinal"), [
          "1 of 2 with this title",
          "2 of 2 with this title",
        ]);
        await reader.checkAppearance("equal-titles");
      });

      test("does not show a closed guide again on Forward", async () => {
        const reader = getReader();
        await reader.openKey(KIDNEY_GUIDE.key);
        await reader.clickElement("#guide button");
        await reader.waitUntil("history.state === null");
        await reader.traverseHistory(1);
        assert.deepEqual([await reader.isVisible("#guide"), await reader.isVisible("#term")], [false, true]);
        assert.doesNotMatch(await reader.getText("body"), /kidney|Drink water/i);
        await reader.openKey(KIDNEY_GUIDE.key);
        await reader.traverseHistory(-1);
        assert.equal(await reader.isVisible("#term"), true);
      });

      test("clears the guide, the results and the term when the reader leaves", async () => {
        const reader = getReader();
        await reader.openFirstHit("kidney");
        // This listener runs after the page's, so it sees what the back/forward cache would keep.
        await reader.page.evaluate(`addEventListener("pagehide", () => {
          localStorage.content = document.body.textContent + document.querySelector("#term").value;
        })`);
        await reader.page.goto(`${served.url}?elsewhere`);
        await reader.waitUntil("localStorage.content");
        const content = String(await reader.page.evaluate("localStorage.content"));
        assert.match(content, /What are you looking for/);
        assert.doesNotMatch(content, /kidney|Drink water/i);
      });

      test("treats a double tap on Back to search as one", async () => {
        const reader = getReader();
        await reader.openFirstHit("leaflet");
        await reader.waitUntil('getComputedStyle(document.body).pointerEvents !== "none"');
        await reader.page.evaluate(`
          window.clickCount = 0;
          document.querySelector("main").addEventListener("click", () => clickCount++);
          document.querySelector("#guide button").addEventListener("click", ({ target }) => target.click());
        `);
        const { x, y } = await reader.page.$eval("#guide button", (button) => button.getBoundingClientRect().toJSON());
        await reader.tapTwice(x + 20, y + 20);
        await reader.waitUntil("history.state === null");
        // One click of the pointer, and the scripted one, which stands for a repeated key and must not leave the page.
        assert.equal(await reader.page.evaluate("clickCount"), 2);
        assert.equal(await reader.isVisible("#guide"), false);
        assert.match(await reader.getText("#status"), /^Showing \d+ results/);
      });

      test("gives each line, list item and cell its own direction", async () => {
        const reader = getReader();
        await reader.setWidth(700);
        await reader.openKey("guide/bilingual");
        assert.deepEqual(await listLeftToRight(reader, ENGLISH_DOSE), [true, true, true]);
        assert.deepEqual(await listLeftToRight(reader, ARABIC_DOSE), [false, false, false]);
        await reader.setWidth(360);
        await reader.checkAppearance("bilingual");
      });

      test("draws the values of titles as written, and a guide in its declared language", async () => {
        const reader = getReader();
        const readTitle = async (selector: string): Promise<string> => {
          const glyphs = await listGlyphs(reader, selector);
          return readDrawnText(glyphs, findOccurrences(glyphs, "4 000 IU")[0] ?? []);
        };
        await reader.openFirstHit("فيتامين");
        assert.equal(await readTitle("#guide-title"), "4000IU");
        assert.deepEqual(await listLeftToRight(reader, "Colecalciferol بجرعة"), [false]);
        await reader.traverseHistory(-1);
        assert.equal(await readTitle("#hits .title"), "4000IU");
      });

      test("decodes the title of an HTML guide as the list does", async () => {
        const reader = getReader();
        await reader.openFirstHit("levothyroxine");
        assert.equal(await reader.getText("#guide-title"), "Levothyroxine <5 µg <b>");
        assert.equal(await reader.getText("#guide-text"), "Daily");
      });

      test("says above the list that its results are approximate", async () => {
        const reader = getReader();
        await reader.searchTitles("kidny stones");
        assert.match(await reader.getText("#status"), /similar result/);
        const getBox = (selector: string) =>
          reader.page.$eval(selector, (element) => element.getBoundingClientRect().toJSON());
        const [notice, hit] = [await getBox("#status"), await getBox("#hits li")];
        assert.ok(notice.height > 0 && notice.bottom <= hit.top);
        await reader.searchTitles("kidney stones");
        assert.doesNotMatch(await reader.getText("#status"), /similar/);
      });

      test("renders headings, lists and tables, with a way back at the end", async () => {
        const reader = getReader();
        await reader.openKey("guide/paracetamol");
        assert.deepEqual(await reader.listTexts("#guide-text :is(h3, h4)"), ["How to take it", "Steps"]);
        assert.deepEqual(await reader.listTexts("#guide-text :is(strong, em)"), ["whole", "water"]);
        assert.deepEqual(await reader.listTexts("tbody tr:last-child td"), [
          "Adults",
          "1000 mg",
          "4000 mg",
          "never more",
        ]);
        assert.match(await reader.getText("#guide-text"), /5 µg of lactose/);
        assert.deepEqual(await reader.page.$$eval("ol > li", (items) => items.map((item) => item.value)), [1, 3]);
        assert.deepEqual(await reader.listTexts("ol ul li"), ["Even if the pain returns."]);
        await reader.checkAppearance("markdown");
        // Firefox's automation protocol cannot set the color scheme.
        if (browserName === "chromium") {
          await reader.page.emulateMediaFeatures([{ name: "prefers-color-scheme", value: "dark" }]);
          await reader.checkAppearance("markdown-dark");
        }
        await reader.clickElement("#guide-content .back");
        assert.equal(await reader.isVisible("#term"), true);
      });

      test("keeps markup, and syntax that would change a dose, as text", async () => {
        const reader = getReader();
        await reader.openFirstHit("markup");
        assert.equal(await reader.getText("#guide-text"), MARKUP);
        assert.deepEqual(await reader.listTexts("main img, main script"), []);
        await reader.openKey("literal");
        assert.equal(await reader.getText("#guide-text"), LITERAL_TEXT);
        for (const key of ["nested-list", "indented-list", "nested-json"]) {
          await reader.openKey(key);
          assert.match(await reader.getText("#guide-text"), /end/);
          assert.ok((await reader.listTexts("#guide-text li")).length <= 20);
        }
      });

      test("contacts no linked site until the reader has seen the warning and followed the link", async (context) => {
        const reader = getReader();
        const requests: [string | undefined, string | undefined][] = [];
        const site = await startServer(async (request, response) => {
          requests.push([request.url, request.headers.referer]);
          response.end();
        });
        context.after(() => site.stop());
        const value = `[More](${site.url}/more) ![Chart](${site.url}/chart.png) <img src="${site.url}/pixel"> ![Dot](${PIXEL_URL})`;
        await served.cluster.putVisibleRecord(`links/${browserName}`, "Links", value, "links.md");
        await reader.waitForGuide(`links/${browserName}`);
        assert.deepEqual(await reader.listTexts("#guide-text a"), ["More", "Chart"]);
        await reader.waitUntil('document.querySelector("#guide-text img").naturalWidth === 1');
        await reader.clickElement("#guide-text a");
        assert.match(await reader.getText("dialog[open]"), /Following a link is not private/);
        assert.equal(await reader.getText("#link-url"), `${site.url}/more`);
        await reader.checkAppearance("link");
        await reader.clickElement("#link-cancel");
        assert.equal(site.countConnections(), 0);
        await reader.clickElement("#guide-text a");
        await reader.clickElement("#link-open");
        await waitUntil(() => requests.length > 0);
        assert.deepEqual(requests[0], ["/more", undefined]);
      });

      test("shows a JSON record as labelled fields, in order and with exact numbers", async () => {
        const reader = getReader();
        await reader.openKey("clinic");
        assert.deepEqual(
          await reader.listTexts("dt, dd div.tpir-text"),
          [
            ["Facility Name", "Riverside Clinic", "Town", "Dothan", "2", "second", "1", "first", "Rating", "4.50"],
            ["Id", "12345678901234567890", "Open", "Yes", "Note", "—", "Services", "X-ray", "<b>Lab</b>"],
            ["Hours", "Mon", "9-5"],
          ].flat(),
        );
        await reader.checkAppearance("json");
      });

      // Firefox's automation protocol cannot set the download directory.
      test("offers other bytes as a file", { skip: browserName === "firefox" }, async () => {
        const reader = getReader();
        const downloadPath = await mkdtemp(join(served.cluster.temporaryDirectory, "download-"));
        const session = await reader.page.browser().target().createCDPSession();
        const browserContextId = reader.page.browserContext().id;
        await session.send("Browser.setDownloadBehavior", {
          behavior: "allow",
          downloadPath,
          browserContextId,
          eventsEnabled: true,
        });
        let isComplete = false;
        session.on("Browser.downloadProgress", ({ state }) => {
          isComplete = state === "completed";
        });
        await reader.openKey("binary");
        await reader.clickElement("#guide-download");
        await waitUntil(() => isComplete);
        assert.deepEqual(await readdir(downloadPath), ["record.bin"]);
        assert.deepEqual(new Uint8Array(await readFile(join(downloadPath, "record.bin"))), BINARY_VALUE);
      });

      test("is usable at 195 CSS pixels", async () => {
        const reader = getReader();
        await reader.setWidth(195);
        await reader.searchTitles("memorial hospital");
        assert.ok((await reader.page.$eval("#term", (input) => input.clientWidth)) >= 150);
        await reader.checkAppearance("narrow-results");
        await reader.openKey("guide/paracetamol");
        await reader.checkAppearance("narrow-markdown");
        await reader.clickElement("#guide-text a");
        await reader.checkAppearance("narrow-link");
      });
    },
  );
});
