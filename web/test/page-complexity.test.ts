// A record that would freeze the tab is refused before its first layout, and leaves an error message.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { describeRenderer, type TextRecord } from "./support/renderer.js";

function repeatIndexed(count: number, create: (index: number) => string): string {
  return Array.from({ length: count }, (_, index) => create(index)).join("");
}

/** A format, a value, and the limit that it exceeds. */
const COMPLEX_RECORDS: [TextRecord["format"], string, string][] = [
  ["html", `<table><tr>${`<td>${"<q>".repeat(220)}${"1<br>".repeat(260)}`.repeat(2)}`, "levels of elements"],
  ["html", "<span>".repeat(150) + "1 2, ".repeat(1000), "levels of inline elements"],
  [
    "html",
    `${"<label>".repeat(150)}<p style="white-space:pre-line">${"\n".repeat(1000)}1`,
    "levels of inline elements",
  ],
  ["html", `<p>${repeatIndexed(1000, (index) => `<b a=${index}>`)}${"<p>1".repeat(1000)}`, "formatting tags"],
  ["html", "<q>1</q>".repeat(1001), "quotations"],
  [
    "html",
    `<style>p::before{content:${"attr(a)".repeat(250)}}</style><p a="${"1 ".repeat(400)}">`,
    "generated characters",
  ],
  ["html", `<table><tr><td colspan=1000>${"<tr><td>1".repeat(300)}`, "rows times columns"],
  ["markdown", `|a|\n|-|\n${"|1".repeat(1100)}`, "columns in a table"],
  ["markdown", `${"|a".repeat(150)}\n${"|-".repeat(150)}\n${"|1\n".repeat(150)}`, "20000 elements"],
  ["text", "1  2  3  4\n".repeat(5000), "drawn elements"],
];

describe("a complex record", () => {
  describeRenderer((getTab) => {
    test("is refused with an error message if it exceeds a limit", async () => {
      for (const [format, value, limit] of COMPLEX_RECORDS) {
        await assert.rejects(getTab().drawRecord({ value, format }), new RegExp(`more than .*${limit}`));
        assert.match(await getTab().reader.getText("#guide-text"), /^This guide cannot be shown/, limit);
      }
    });

    test("gets no further element for each line of a cell", async () => {
      const value = `<table><tr>${`<td>${"<b>".repeat(20)}${"1<br>".repeat(100)}`.repeat(2)}`;
      await getTab().drawRecord({ value, format: "html" });
      assert.equal(await getTab().reader.page.$$eval("#guide-text b", (elements) => elements.length), 40);
    });

    test("is framed if its selectors would take quadratic time", async () => {
      const sheet = repeatIndexed(200, (index) => `.a${index}~i{top:0}`);
      await getTab().drawRecord({ value: `<style>${sheet}</style>${"<i>a</i>".repeat(500)}`, format: "html" });
      assert.equal((await getTab().reader.listTexts(".style-notice")).length, 1);
    });

    test("is fitted once, however many of its sections are open", async () => {
      const value = `<details open><table><tr>${"<td>Weight10kg".repeat(9)}</table></details>`.repeat(3);
      const isKept = await getTab().reader.page.evaluate(`new Promise((resolve) => {
        drawRecord(${JSON.stringify({ value, format: "html" })});
        const notice = document.querySelector(".scroll-notice");
        [...document.querySelectorAll("details")].at(-1).ontoggle = () => resolve(notice.isConnected);
      })`);
      assert.equal(isKept, true);
    });
  });
});
