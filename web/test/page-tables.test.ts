// A table that is wider than the screen keeps each cell in its row and its column, and shows no part of a cell alone.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { findOccurrences, type Glyph, isOnSameLine } from "./support/glyphs.js";
import { describeRenderer, type RendererTab, type TextRecord } from "./support/renderer.js";

const [FIRST, SECOND] = ["Phenoxymethylpenicillinumkalium", "Dihydrocodeinehydrogentartrate"];
const HEADER = `<tr><th>Age<th>${FIRST}<th>${SECOND}`;
const CHILD_ROW = "<tr><td>Child<td>250 mg<td>1 g";
const MARKDOWN_TABLE = `| Age | ${FIRST} | ${SECOND} |\n|-|-|-|\n| Child | 250 mg | 1 g |\n`;
const WIDE_TABLE = `| Age group | Weight | Morning | Midday | Afternoon | Evening | Overnight | Daily maximum |
|---|---|---|---|---|---|---|---|
| Adult | 70 kg | 1000 mg | 1000 mg | 1000 mg | 1000 mg | 1000 mg | 5000 mg |
| Child | 20 kg | 250 mg | 250 mg | 250 mg | 250 mg | 250 mg | 1250 mg |`;
const SPANNING_TABLE = `<table><caption>Daily doses</caption>
<tr><th rowspan="2">Medicine<th colspan="2">Children<th colspan="2">Adults
<tr><th>Morning<th>Evening<th>Morning<th>Evening
<tr><th rowspan="2">Phenoxymethylpenicillin<td>125 mg<td rowspan="2">250 mg<td colspan="2">1000 mg
<tr><td>60 mg<td>500 mg<td><a href="tel:111">Ask</a>
</table>`;

const FIXED_WIDTH_ROWS = `${"Paracetamol".padEnd(18)}${"120 mg".padEnd(16)}${"250 mg".padEnd(17)}1000 mg\n`.repeat(3);

/** In each, "40 mg" belongs to the heading "Day 1", whether or not that is marked as one. */
const SECOND_HEADING_RECORDS: TextRecord[] = [
  ...[
    `${HEADER}${CHILD_ROW}<tr><td>Taper<td>Day 1<td>Day 2`,
    `<thead>${HEADER}<tbody>${CHILD_ROW}<tr><td>Taper<td>Day 1<td>Day 2`,
    `${HEADER}${CHILD_ROW}<tr><td>Taper<th>Day 1<th>Day 2`,
    `${HEADER}${CHILD_ROW}<tr><td><b>Taper</b><td><b>Day 1</b><td><p><b>Day 2</b>`,
    `${HEADER}<tr><td>Taper<td>Day 1<td>Day 2<tr><td colspan=3>By mouth`,
    `${HEADER}<tr><td>Taper<td hidden>id 17<td>Day 1<td>Day 2`,
    `${HEADER}<tr><td>Taper<td style="display:none">id 17<td>Day 1<td>Day 2`,
  ].map((rows) => ({ value: `<table>${rows}<tr><td>Adult<td>40 mg<td>30 mg</table>`, format: "html" as const })),
  { value: `${MARKDOWN_TABLE}| Taper | Day 1 | Day 2 |\n| Adult | 40 mg | 30 mg |`, format: "markdown" },
];

/** Scrolls the table in steps. Returns the cells that were readable while cut off, and those that never were readable. */
async function listUnreadableCells(tab: RendererTab, stepPx = 23): Promise<unknown> {
  return tab.reader.page.evaluate(`(async () => {
    const region = document.querySelector(".table, .columns");
    const sign = getComputedStyle(region).direction === "rtl" ? -1 : 1;
    const [cutCells, unseenCells] = [[], new Set(region.querySelectorAll("td, th, .cell:not(.gap)"))];
    for (let offset = 0; offset < region.scrollWidth - region.clientWidth + ${stepPx}; offset += ${stepPx}) {
      region.scrollLeft = sign * offset;
      await new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)));
      for (const cell of region.querySelectorAll("td, th, .cell:not(.gap)")) {
        if (parseFloat(getComputedStyle(cell).filter.replace("blur(", "")) >= 4) continue;
        const range = new Range();
        range.selectNodeContents(cell);
        const [textBox, box] = [range.getBoundingClientRect(), cell.getBoundingClientRect()];
        if (textBox.left < box.left - 1 || textBox.right > box.right + 1) cutCells.push(cell);
        const { left, right, top, height } = cell.getBoundingClientRect();
        const isWhole = [left + 4, right - 4].every((x) => cell.contains(document.elementFromPoint(x, top + height / 2)));
        if (isWhole) unseenCells.delete(cell);
        else cutCells.push(cell);
      }
    }
    return [...cutCells, ...unseenCells].map((cell) => cell.textContent);
  })()`);
}

describe("a table that is wider than the screen", () => {
  describeRenderer((getTab) => {
    test("keeps each cell below the nearest heading, also one that has no markup", async () => {
      for (const record of SECOND_HEADING_RECORDS) {
        await getTab().drawRecord(record);
        const [heading, dose] = await getTab().reader.page.$$eval(".scroll-notice + .table :is(td, th)", (cells) =>
          cells
            .filter((cell) => /Day 1|40 mg/.test(cell.textContent ?? ""))
            .map((cell) => cell.getBoundingClientRect().toJSON() as DOMRect),
        );
        assert.ok(heading && dose && heading.x === dose.x && heading.y < dose.y, record.value);
        assert.equal((await getTab().reader.getText("#guide-text")).split(FIRST).length, 2);
      }
    });

    test("shows each cell whole or blurred at every scroll position, and whole at some", async () => {
      for (const record of [
        { value: WIDE_TABLE, format: "markdown" },
        { value: WIDE_TABLE, format: "markdown", language: "ar" },
        { value: SPANNING_TABLE, format: "html" },
        { value: FIXED_WIDTH_ROWS, format: "text" },
      ] as const) {
        await getTab().drawRecord(record, 320);
        assert.match(await getTab().reader.getText(".scroll-notice"), /Scroll sideways/);
        await getTab().reader.checkAppearance(`wide-table-${record.format}`);
        assert.deepEqual(await listUnreadableCells(getTab()), []);
      }
    });

    test("keeps the columns of the rows beside a cell that spans them", async () => {
      const value =
        "<table><tr><th>Medicine<th>Children<th hidden>Id<th>Adults<tr><td rowspan=2>ASA<td>5 mg<td>50 mg<tr><td>60 mg<td>500 mg";
      await getTab().drawRecord({ value: `${value}</table>`, format: "html" });
      const offsets = await getTab().reader.page.$$eval("th:not([hidden]), tr:last-child td", (cells) =>
        cells.map((cell) => cell.getBoundingClientRect().x),
      );
      assert.deepEqual(offsets.slice(3), offsets.slice(1, 3));
    });

    test("shows each cell whole at some step of the arrow keys", async () => {
      const value = `|Medicine|Morning|Interaction|Afternoon|Overnight|\n|-|-|-|-|-|
|Methylprednisolone|250 mg|Sulfamethoxazoletrimethoprims|1 g|2 g|\n|Hydrocortisone|5 mg|480 mg|3 g|4 g|`;
      await getTab().drawRecord({ value, format: "markdown" }, 360);
      assert.deepEqual(await listUnreadableCells(getTab(), 40), []);
      // A cell that is almost as wide as the screen is wholly in view at too few positions, so only its words are blurred.
      const row = `${"x".repeat(10)}  Take at most 4000 mg in any 24 hours  ${"x".repeat(20)}\n`;
      await getTab().drawRecord({ value: `<pre>${row}</pre>`, format: "html" }, 300);
      assert.deepEqual(await getTab().reader.listTexts(".cell.clipped"), ["x".repeat(20)]);
    });

    test("keeps each line of a cell beside the same line of the other cells", async () => {
      const columns = [
        ["Paracetamol oral suspension for children over six years of age", "Morphine", "Ibuprofen"],
        ["500", "7", "200"],
      ];
      const joinLines: ((lines: string[]) => string)[] = [
        (lines) => `<b>${lines.join("<br>")}</b>`,
        (lines) => lines.map((line) => `<p><span>${line}</span></p>`).join("\n"),
        (lines) => `<ol>${lines.map((line) => `<li>${line}`).join("")}</ol>`,
      ];
      for (const join of joinLines) {
        const cells = columns.map((lines) => `<td>${join(lines)}`).join("");
        const value = `<table><tr><td rowspan=2>Day<td>X<td>Y<td>Z<tr>${cells}<td>Oral</table>`;
        const glyphs = await getTab().drawGlyphs({ value, format: "html" });
        const findGlyph = (text: string): Glyph => findOccurrences(glyphs, text)[0]?.[0] ?? assert.fail(text);
        for (const [name = "", dose = ""] of [
          ["Para", "500"],
          ["Morphine", "7"],
          ["Ibuprofen", "200"],
        ]) {
          assert.ok(isOnSameLine(findGlyph(name), findGlyph(dose)), `${name} in ${value}`);
          assert.ok(Math.abs(findGlyph(dose).x - findGlyph("500").x) < 2, `${dose} in ${value}`);
        }
        assert.deepEqual(await getTab().reader.listTexts(".style-notice"), []);
      }
      const value = `|Drug|Dose|\n|-|-|\n|${columns.map((lines) => lines.join("<br>")).join("|")}|`;
      const glyphs = await getTab().drawGlyphs({ value, format: "markdown" });
      const [name, dose] = ["Morphine", "7"].map((text) => findOccurrences(glyphs, text)[0]?.[0] ?? assert.fail(text));
      assert.ok(name && dose && isOnSameLine(name, dose));
    });

    test("frames a row whose lines another font or the page's own boxes would pair differently", async () => {
      for (const cell of [
        '<td style="font:16px monospace;width:23ch">Paracetamol for adults<br>Morphine',
        '<td><img src="cross.png" alt="Not">Aspirin<br>Morphine',
      ]) {
        const value = `<table><tr><td>Drug<td>Dose<tr valign=top>${cell}<td>500<br>7</table>`;
        await getTab().drawRecord({ value, format: "html" });
        assert.equal((await getTab().reader.listTexts("tr + tr > [data-unstyled], .style-notice")).length, 3, cell);
      }
    });

    test("wraps a table whose rows have at most one cell of several lines at the top, whatever its widths", async () => {
      const text = "Take the tablets with a glass of water after a meal";
      const value = `<table width=900><tr valign=top><td width=300>Adults<td width=600><p>${text}<p>${text}</table>`;
      assert.ok((await getTab().drawGlyphs({ value, format: "html" })).every((glyph) => glyph.isVisible));
    });

    test("blurs the word at which a cell that is wider than the screen is cut", async () => {
      const sentence = "Adults and children over twelve years: take at most 4000 mg in one day";
      const values = [
        `<table><tr>${"<th>Weight10kg".repeat(9)}<tr><td colspan=9>${sentence}</table>`,
        `<table><caption style="text-align:left">${sentence}</caption><tr>${"<th>Weight10kg".repeat(9)}</table>`,
        `<pre>${sentence}</pre>`,
        `<pre><b>Limit</b> ${sentence}</pre>`,
      ];
      for (const value of values) {
        await getTab().drawRecord({ value, format: "html" }, 350);
        const [readableText, text] = (await getTab().reader.page.evaluate(`(() => {
          const block = document.querySelector(".table, .columns");
          const walker = document.createTreeWalker(block.querySelector("caption, td, pre, .cell"), NodeFilter.SHOW_TEXT);
          let [readableText, text] = ["", ""];
          for (let node; (node = walker.nextNode()); text += node.data) {
            if (getComputedStyle(node.parentElement).filter !== "none") continue;
            const range = new Range();
            range.selectNode(node);
            const isWhole = range.getBoundingClientRect().right <= block.getBoundingClientRect().right;
            readableText += isWhole ? node.data : "[cut]";
          }
          return [readableText, text];
        })()`)) as [string, string];
        assert.ok(text.endsWith(sentence), value);
        assert.match(readableText, /^(?:Limit )?Adults and children [a-z: ]*$/, value);
      }
    });

    test("keeps its first column in view, and stops scrolling when the screen is wide enough", async () => {
      const { reader } = getTab();
      await getTab().drawRecord({ value: WIDE_TABLE, format: "markdown" });
      const x = await reader.page.$eval(".table", (region) => {
        region.scrollLeft = region.scrollWidth;
        return region.querySelector("td")?.getBoundingClientRect().x ?? -1;
      });
      assert.ok(x >= 0);
      await reader.setWidth(900);
      await reader.waitUntil('!document.querySelector(".scroll-notice, .clipped")');
    });
  });
});
