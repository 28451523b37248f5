// A shared link opens its guide without showing the key to a server, and the reader can clear or print the screen.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { describeInBrowsers, useServedPage } from "./support/deployment.js";
import type { Reader } from "./support/reader.js";

const PUNCTUATED_KEY = "guide/ménière 100% #1 (a+b)?.";
const RECORDS = [
  { key: "guide/asthma", title: "Asthma", value: "Keep your inhaler. [Next](next)", value_format: "markdown" },
  { key: "next", title: "Spacers", value: "Use a spacer." },
  { key: PUNCTUATED_KEY, title: "Vertigo", value: "Sit down." },
];

async function pressButton({ page }: Reader, selector: string): Promise<void> {
  await page.focus(selector);
  await page.keyboard.press("Enter");
}

function waitForTitle(reader: Reader, title: string): Promise<void> {
  return reader.waitUntil(`document.getElementById("guide-title")?.textContent === ${JSON.stringify(title)}`);
}

/** Returns the markup of the document, and the text of its fields. */
function readDocument({ page }: Reader): Promise<string> {
  return page.$eval("html", (root) =>
    [root.outerHTML, ...[...root.querySelectorAll("input")].map(({ value }) => value)].join(),
  );
}

describe("sharing a guide", () => {
  const served = useServedPage(RECORDS);

  describeInBrowsers(
    () => served.url,
    (getReader, browserName) => {
      test("gives a link that opens it in a new document, and that leaves the address", async () => {
        const reader = getReader();
        await reader.openKey(PUNCTUATED_KEY);
        await pressButton(reader, "#share");
        assert.match(await reader.getText("dialog[open] #share-warning"), /browser history of whoever opens it/);
        await reader.checkAppearance("share-dialog");
        const url = await reader.getText("#share-url");
        assert.equal(url, `${served.url}#key=guide/m%C3%A9ni%C3%A8re%20100%25%20%231%20%28a%2Bb%29%3F%2E`);
        await reader.page.evaluate("navigator.clipboard.writeText = async (text) => { window.copiedText = text }");
        await pressButton(reader, "#share-copy");
        await reader.waitUntil('document.getElementById("share-status").textContent === "Copied."');
        assert.equal(await reader.page.evaluate("copiedText"), url);
        await reader.page.keyboard.press("Escape");
        await reader.waitUntil('document.activeElement.id === "share" && !document.body.innerHTML.includes("#key=")');

        await reader.page.goto("about:blank");
        await reader.page.goto(url);
        await waitForTitle(reader, "Vertigo");
        assert.equal(await reader.page.evaluate("location.href"), served.url);
        await pressButton(reader, "#guide .back");
        await reader.waitUntil("history.state === null");
        assert.deepEqual(
          [await reader.isVisible("#term"), await reader.page.evaluate("location.href")],
          [true, served.url],
        );
      });

      test("opens a link in a tab that has the page, and names an absent key or a damaged link", async () => {
        const reader = getReader();
        await reader.openKey("next");
        await reader.page.evaluate('location.hash = "#key=guide/asthma"');
        await waitForTitle(reader, "Asthma");
        await reader.page.evaluate('location.hash = "#key=absent"');
        await reader.waitUntil(
          'document.getElementById("status").textContent.startsWith("This link leads to no guide")',
        );
        assert.equal(await reader.page.evaluate("location.href"), served.url);
        for (const fragment of ["#key=guide/m%C3", "#key=", "#ke"]) {
          await pressButton(reader, "#clear");
          await reader.page.evaluate(`location.hash = "${fragment}"`);
          await reader.waitUntil('document.getElementById("alert").textContent.startsWith("This link is incomplete")');
          assert.equal(await reader.page.evaluate("location.href"), served.url);
        }
      });

      test("is cleared from the document and from Back and Forward", async () => {
        const reader = getReader();
        await reader.openFirstHit("asthma");
        await reader.clickElement("#guide-text a");
        await waitForTitle(reader, "Spacers");
        assert.match(await readDocument(reader), /asthma/);
        await pressButton(reader, "#clear");
        // Back then leaves the page at the first press.
        await reader.waitUntil("history.state === null");
        for (const delta of [0, 1, 1, -2]) {
          if (delta) await reader.traverseHistory(delta);
          assert.doesNotMatch(await readDocument(reader), /asthma|spacer|inhaler/i);
          assert.equal(await reader.isVisible("#term"), true);
        }
        await reader.openFirstHit("vertigo");
        assert.equal(await reader.getText("#guide-text"), "Sit down.");
      });

      test("prints only the guide", async () => {
        const reader = getReader();
        await reader.openFirstHit("asthma");
        // Firefox's automation cannot emulate a medium, so the rules for print are made to apply to the screen.
        if (browserName === "chromium") await reader.page.emulateMediaType("print");
        else {
          await reader.page.evaluate(`for (const rule of [...document.styleSheets].flatMap((sheet) => [...sheet.cssRules])) {
            if (rule.media?.mediaText === "print") rule.media.mediaText = "all";
          }`);
        }
        // biome-ignore lint/performance/useDomNodeTextContent: Only the rendered text is printed.
        const text = await reader.page.$eval("body", (body) => body.innerText.replaceAll(/\s+/g, " ").trim());
        assert.equal(text, "Asthma Keep your inhaler. Next Key: guide/asthma");
      });
    },
  );
});
