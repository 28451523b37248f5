// HTML, also inside Markdown, keeps its structure, runs no script and requests nothing.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { describe, test } from "node:test";
import { findOccurrences, isOnSameLine, listGlyphs } from "./support/glyphs.js";
import { listActiveMarkup, PIXEL_URL } from "./support/markup.js";
import { describeRenderer } from "./support/renderer.js";
import { startServer, waitUntil } from "./support/server.js";

describe("an HTML record", () => {
  describeRenderer((getTab) => {
    test("has the structure of the sample guide", async () => {
      const { reader } = getTab();
      const value = await readFile("test/guides/guide.html", "utf8");
      await getTab().drawRecord({ value, format: "html", title: "Paracetamol for children" });
      assert.deepEqual(await reader.listTexts("#guide-text h3"), ["Before you give it", "Dosage"]);
      assert.deepEqual(await reader.listTexts("tbody tr:last-child td"), ["6 to 23 months", "5 ml", "4 times a day"]);
      assert.equal((await reader.listTexts("li li")).length, 2);
      assert.match(await reader.getText("#guide-text"), /38\u00a0°C or above in children >\u00a03 months/);
      assert.deepEqual(await getTab().listLinks(), [
        "https://www.example.org/img/syringe.png",
        "key guides/ibuprofen-children",
        "tel:08001234567",
      ]);
      await reader.checkAppearance("sample-html");
    });

    test("reports a link to a text message or a position, and none with another protocol", async () => {
      const value = "[Text us](sms:85258) [Map](geo:53.8,-1.55) [File](ftp://example.org/a) [App](intent:a)";
      await getTab().drawRecord({ value, format: "markdown" });
      assert.deepEqual(await getTab().listLinks(), ["sms:85258", "geo:53.8,-1.55"]);
    });

    test("runs no script and requests no resource, in any format", async (context) => {
      const { reader, unexpectedRequests } = getTab();
      const site = await startServer(async (_, response) => void response.end());
      context.after(() => site.stop());
      for (const markup of listActiveMarkup(site.url)) {
        for (const format of ["html", "markdown", "text", "json"] as const) {
          const value = format === "json" ? JSON.stringify({ [markup]: markup }) : markup;
          await getTab().drawRecord({ value, format, title: markup });
          const links = await getTab().listLinks();
          assert.ok(!links.some((link) => /^(?:javascript|data|vbscript):/i.test(link)), markup);
          const activeParts = await reader.page.$$eval("#guide *", (elements) =>
            elements.flatMap((element) => [
              ...(element.matches("script, style, link, meta, base, form, input, button, svg, iframe, img")
                ? [element.tagName]
                : []),
              ...[...element.attributes]
                .filter(
                  ({ name, value }) =>
                    /^(?:on|src|ping|name)/.test(name) ||
                    (name === "href" && value !== "#") ||
                    (name === "style" && value.includes("url")),
                )
                .map(({ name }) => name),
            ]),
          );
          assert.deepEqual(activeParts, [], `${format}: ${markup}`);
        }
      }
      assert.deepEqual([site.countConnections(), unexpectedRequests], [0, []]);
      assert.equal(await reader.page.evaluate("window.hasRun"), undefined);
      // The same markup does both without the renderer.
      await reader.page.evaluate(`document.body.innerHTML = ${JSON.stringify(listActiveMarkup(site.url)[0])}`);
      await reader.waitUntil("window.hasRun");
      await waitUntil(() => site.countConnections() > 0);
    });

    test("draws an image that it contains, and says what it cannot draw", async () => {
      const value = `<img alt="Dot" src="${PIXEL_URL}"><img alt="Chart" src="data:image/svg+xml,<svg/>">
        <p>Give <math><mfrac><mn>1</mn><mn>2</mn></mfrac></math> tablet<!-- 4 -->.</p>`;
      for (const format of ["html", "markdown"] as const) {
        await getTab().drawRecord({ value: value.replace(/\n +/, "\n"), format });
        await getTab().reader.waitUntil('document.querySelector("#guide-text img").naturalWidth === 1');
        assert.deepEqual(await getTab().reader.listTexts(".omitted"), ["Image not shown: Chart", "Content not shown"]);
        assert.match(await getTab().reader.getText("#guide-text"), /Give Content not shown tablet\.$/);
      }
    });

    test("draws its images and colours on white in a dark colour scheme", async () => {
      const { page } = getTab().reader;
      // Firefox's automation cannot emulate a colour scheme.
      await page.evaluate(`for (const rule of document.styleSheets[0].cssRules) {
        if (rule.media?.mediaText.includes("dark")) rule.media.mediaText = "all";
      }`);
      const readColors = (): Promise<unknown> =>
        page.evaluate(`{
          let element = document.querySelector("#guide-text p");
          const { color } = getComputedStyle(element);
          while (getComputedStyle(element).backgroundColor.startsWith("rgba")) element = element.parentElement;
          [color, getComputedStyle(element).backgroundColor];
        }`);
      for (const format of ["html", "markdown"] as const) {
        for (const sign of [`<img src="${PIXEL_URL}">`, '<span style="color:navy">-</span>']) {
          await getTab().drawRecord({ value: `<p>Store at ${sign}20 °C</p>`, format });
          assert.deepEqual(await readColors(), ["rgb(0, 0, 0)", "rgb(255, 255, 255)"], sign);
        }
        await getTab().drawRecord({ value: '<p style="color:windowtext;background:white">5 mg</p>', format });
        assert.deepEqual(await readColors(), ["rgb(230, 238, 236)", "rgb(16, 24, 23)"]);
      }
    });

    test("follows a link to a section by its id, its anchor's name or GitHub's fragment", async () => {
      const filler = "<p>Text.</p>\n\n".repeat(40);
      for (const [format, fragment, content] of [
        ["markdown", "overdose", "## Overdose"],
        ["markdown", "dose-5-mg--more-1", "## Dose: 5 mg & *more*\n\n## Dose: 5 mg & more\n\nOverdose"],
        ["markdown", "%D8%AC%D8%B1%D8%B9%D8%A9", "## جرعة\n\nOverdose"],
        ["html", "_Toc1", '<h2><a name="_Toc1"></a>Overdose</h2>'],
        ["html", "last", '<details><summary>More</summary><p id="last">Overdose</details>'],
      ] as const) {
        const value = `<a href="#${fragment}">Go</a>\n\n${filler}${content}\n\n${filler}`;
        await getTab().reader.page.evaluate("scrollTo(0, 0)");
        await getTab().drawRecord({ value, format });
        assert.deepEqual(await getTab().listLinks(), []);
        const [glyph] = findOccurrences(await listGlyphs(getTab().reader), "Overdose")[0] ?? [];
        assert.ok(glyph?.isVisible && glyph.y > 0 && glyph.y < 100, `${fragment} is at ${glyph?.y} px`);
      }
    });

    test("cuts no number at the edge of the screen", async () => {
      for (const value of [
        "<h1>10 000 - 20 000 IU</h1>",
        '<p style="margin-left:2in;font-size:18pt">Give <b>100</b> 000 - 200 000 IU',
        '<p dir=rtl style="font-size:30pt">جرعة 100 000-200 000 IU',
      ]) {
        const glyphs = await getTab().drawGlyphs({ value, format: "html" }, 320);
        assert.ok(
          glyphs.every((glyph) => glyph.isVisible),
          value,
        );
      }
      const value = `<table align=right><tr>${"<td>1000mg".repeat(9)}</table>`;
      assert.ok((await getTab().drawGlyphs({ value, format: "html" }))[0]?.isVisible);
    });

    test("keeps a heading that repeats the title after other text", async () => {
      await getTab().drawRecord({
        value: "<p>Children need less.<h2>Children</h2>",
        format: "html",
        title: "Children",
      });
      assert.deepEqual(await getTab().reader.listTexts("#guide-text h3"), ["Children"]);
    });

    test("keeps apart the digits that its elements separate", async () => {
      for (const tag of ["section", "center", "form", "header", "address", "fieldset", "div"]) {
        const glyphs = await getTab().drawGlyphs({ value: `<${tag}>1</${tag}><${tag}>5</${tag}>`, format: "html" });
        const [first = assert.fail(), second = assert.fail()] = findOccurrences(glyphs, "15")[0] ?? [];
        assert.ok(!isOnSameLine(first, second), tag);
      }
      await getTab().drawRecord({
        value: "<pre>10<sup>6</sup></pre><strike>5</strike>",
        format: "html",
      });
      assert.deepEqual(await getTab().reader.listTexts("#guide-text :is(sup, s)"), ["6", "5"]);
    });

    test("has the direction that its own attributes declare", async () => {
      await getTab().drawRecord({ value: '<html dir="rtl"><p>Ibuprofen بجرعة<p dir="ltr">بجرعة 5 mg', format: "html" });
      const directions = await getTab().reader.page.$$eval("#guide-text p", (blocks) =>
        blocks.map((block) => getComputedStyle(block).direction),
      );
      assert.deepEqual(directions, ["rtl", "ltr"]);
    });
  });
});
