// "Clear screen", Back, sharing and printing work at any moment and on a small screen.

import assert from "node:assert/strict";
import { describe, type TestContext, test } from "node:test";
import { describeWithBrowsers } from "./support/deployment.js";
import type { Reader } from "./support/reader.js";
import { forwardRequest, QUERY_PATH, useRelayedSite, Visit } from "./support/relay-origin.js";
import { waitUntil } from "./support/server.js";

const NOTICE = "In an emergency, call 911.";
const RECORDS = [
  { key: "home", value: "# A–Z\n\n[A](asthma)\u2003\n[I](inhaler)\u2003\n" },
  {
    key: "asthma",
    title: "Asthma",
    value: "<details><summary>Children</summary>\n\n[Inhalers](inhaler) [Old](removed)\n\n</details>",
  },
  {
    key: "inhaler",
    title: "Inhalers",
    value: "[Helpline](tel:5550100), [leaflet](https://example.org/a) or [more](asthma)",
  },
  { key: "nearby/postcode/EX29ZZ", value: "A clinic" },
  { key: "nearby/cell/1012,-69", value: "A clinic" },
].map((record) => ({ ...record, value_format: "markdown" }));

/** Unlike `Reader.clickElement`, it does not wait for the page to accept the pointer. */
async function tapClearButton({ page }: Reader): Promise<void> {
  const { x, y } = await page.$eval("#clear", (button) => button.getBoundingClientRect().toJSON());
  await page.mouse.click(x + 10, y + 10);
}

function readScreen({ page }: Reader): Promise<unknown> {
  return page.evaluate(`location.hash + [...document.querySelectorAll("input")].map(({ value }) => value).join("") +
    [...document.querySelectorAll("#hits, #guide-text, #status, dialog[open]")].map(({ textContent }) => textContent).join("")`);
}

function isInViewport({ page }: Reader, selector: string): Promise<boolean> {
  return page.$eval(selector, (element) => {
    const { top, bottom, height } = element.getBoundingClientRect();
    return height > 0 && top > -1 && bottom < innerHeight + 1;
  });
}

describe("the page's controls", () => {
  const site = useRelayedSite(RECORDS, "--home", "home", "--nearby", "--emergency-notice", NOTICE);

  describeWithBrowsers((getBrowser) => {
    const startVisit = async (context: TestContext, script = ""): Promise<Visit> => {
      const visit = await Visit.create(context, site, getBrowser());
      await visit.reader.page.evaluateOnNewDocument(script);
      await visit.loadPage();
      await visit.reader.waitUntil('document.querySelector("#home a")');
      return visit;
    };

    test("clear the screen while the pointer is blocked, and behind a dialog", async (context) => {
      // The pointer then stays blocked.
      const script =
        "{ const start = setTimeout; window.setTimeout = (task, ms) => start(task, ms === 600 ? 1e6 : ms) }";
      const { reader } = await startVisit(context, script);
      for (const opensDialog of [false, true]) {
        await reader.searchTitles("inhalers");
        await reader.page.evaluate('document.querySelector("#hits button").click()');
        await reader.waitForOutcome();
        if (opensDialog) await reader.page.evaluate('document.querySelector("#guide-text a").click()');
        assert.match(String(await readScreen(reader)), /Helpline/);
        await tapClearButton(reader);
        assert.equal(await readScreen(reader), "");
        await reader.waitUntil("history.state === null");
      }
    });

    test("clear a submitted term and a link before the main script has loaded", async (context) => {
      const visit = await Visit.create(context, site, getBrowser());
      visit.handleRequest = (request) => (request.path.startsWith("/main.") ? undefined : forwardRequest(request));
      await visit.startLoading("#key=inhaler");
      await waitUntil(() => visit.listRequests("/main.").length > 0);
      await visit.reader.waitUntil('document.readyState === "interactive"');
      await visit.reader.submitText("#term", "asthma");
      await tapClearButton(visit.reader);
      assert.equal(await readScreen(visit.reader), "");
      await Promise.all(visit.listRequests("/main.").map(forwardRequest));
      // Only a visit without an action fetches the home record.
      await visit.reader.waitUntil('document.querySelector("#home a")');
      assert.equal(await readScreen(visit.reader), "");
    });

    test("clear a link whose renderer has failed, after the reader has opened something else", async (context) => {
      for (const opensSecondLink of [false, true]) {
        const visit = await Visit.create(context, site, getBrowser());
        const { reader } = visit;
        visit.handleRequest = async (request) =>
          request.path.startsWith("/renderer.") ? request.response.writeHead(503).end() : forwardRequest(request);
        await visit.loadPage("#key=inhaler");
        await reader.waitUntil('document.querySelector("#alert:not(:empty)")');
        visit.handleRequest = forwardRequest;
        if (opensSecondLink) await reader.page.evaluate('location.hash = "#key=asthma"');
        else {
          await reader.clickElement("#home-button");
          await reader.waitUntil('document.querySelector("#home a")');
          await reader.clickElement("#home a");
        }
        await reader.waitUntil('document.getElementById("guide-title").textContent === "Asthma"');
        await tapClearButton(reader);
        await reader.waitUntil("!history.state");
        if (opensSecondLink) await reader.traverseHistory(-1);
        await reader.waitUntil('location.hash === ""');
        assert.equal(await readScreen(reader), "");
      }
    });

    test("stay on the page if the reader goes back while a result or a list is opening", async (context) => {
      const visit = await startVisit(context);
      const { reader } = visit;
      await reader.searchTitles("asthma");
      visit.handleRequest = (request) => (request.path === QUERY_PATH ? undefined : forwardRequest(request));
      for (const open of [() => reader.clickElement("#hits button"), () => reader.submitText("#postcode", "EX2 9ZZ")]) {
        await open();
        assert.deepEqual(
          [await reader.getText("#status"), await reader.page.evaluate("history.state")],
          ["Opening privately…", 1],
        );
        await reader.traverseHistory(-1);
        assert.deepEqual([await reader.getText("#status"), await reader.isVisible("#hits")], ["1 result found.", true]);
      }
    });

    test("restore the open sections and the focus on Back, and repeat a link that has failed", async (context) => {
      const visit = await startVisit(context);
      const { reader } = visit;
      await reader.openKey("asthma");
      await reader.clickElement("#guide-text summary");
      await reader.clickElement("#guide-text a:last-of-type");
      await reader.waitForOutcome();
      assert.match(await reader.getText("#status"), /^This link leads to no guide/);
      await reader.traverseHistory(-1);
      assert.equal(await reader.isVisible("#guide-text a"), true);
      assert.equal(await reader.page.evaluate("document.activeElement.textContent"), "Old");
      visit.handleRequest = async ({ response }) => response.writeHead(503).end();
      await reader.clickElement("#guide-text a");
      await reader.waitForOutcome();
      visit.handleRequest = forwardRequest;
      // The client avoids a relay for a moment after its failure.
      await waitUntil(async () => {
        await reader.clickElement("#retry");
        await reader.waitForOutcome();
        return (await reader.getText("#guide-title")) === "Inhalers";
      });
      assert.equal(await reader.page.evaluate("history.state"), 2);
    });

    test("show the outcome of a submission on a small screen, and letters that a finger can tap", async (context) => {
      const { reader } = await startVisit(context);
      const widths = await reader.page.$$eval("#home a", (links) => links.map(({ offsetWidth }) => offsetWidth));
      assert.deepEqual(widths, [44, 44]);
      await reader.page.setViewport({ width: 360, height: 420 });
      await reader.page.evaluate('document.getElementById("nearby").open = true');
      await reader.searchTitles("asthma");
      assert.deepEqual([await isInViewport(reader, "#status"), await isInViewport(reader, "#hits li")], [true, true]);
      await reader.page.evaluate("scrollTo(0, 0)");
      await reader.submitText("#postcode", "ZZ9 9ZZ");
      await reader.waitForOutcome();
      assert.equal(await isInViewport(reader, "#status"), true);
    });

    test("share no position, and say that a link has the postcode", async (context) => {
      const { reader } = await startVisit(context);
      await reader.openKey("nearby/cell/1012,-69");
      assert.deepEqual([await reader.isVisible("#guide-text"), await reader.isVisible("#share")], [true, false]);
      for (const key of ["nearby/postcode/EX29ZZ", "inhaler"]) {
        await reader.openKey(key);
        await reader.clickElement("#share");
        assert.equal(await reader.isVisible("#share-postcode-warning"), key !== "inhaler");
        await reader.clickElement("#share-close");
      }
    });

    test("print the emergency notice and the addresses of external links", async (context) => {
      const { reader } = await startVisit(context);
      await reader.openKey("inhaler");
      await reader.page.evaluate(`for (const rule of [...document.styleSheets].flatMap((sheet) => [...sheet.cssRules])) {
        if (rule.media?.mediaText === "print") rule.media.mediaText = "all";
      }`);
      assert.deepEqual([await reader.isVisible("#emergency-notice"), await reader.isVisible("h1")], [true, false]);
      // Firefox does not substitute the attribute in a computed style.
      const suffixes = await reader.page.$$eval("#guide-text a", (links) =>
        links.map((link) =>
          getComputedStyle(link, "::after").content.replace("attr(data-destination)", link.dataset.destination ?? ""),
        ),
      );
      assert.deepEqual(
        suffixes.map((suffix) => suffix.replace(/[" ]/g, "")),
        ["<tel:5550100>", "<https://example.org/a>", "none"],
      );
    });

    test("show no home record that is over a minute old after a search or a cleared screen", async (context) => {
      const { reader } = await startVisit(context);
      await tapClearButton(reader);
      assert.equal(await reader.isVisible("#home a"), true);
      for (const resetView of [() => tapClearButton(reader), () => reader.searchTitles("asthma")]) {
        await reader.page.evaluate(
          "{ const read = performance.now; performance.now = () => read.call(performance) + 61000 }",
        );
        await resetView();
        assert.deepEqual([await reader.getText("#home-text"), await reader.isVisible("#home-button")], ["", true]);
        await reader.clickElement("#home-button");
        await reader.waitUntil('document.querySelector("#home a")');
      }
    });
  });
});
