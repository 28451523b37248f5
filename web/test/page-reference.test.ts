// The reference for an HTML record is the browser's own drawing of it, at a desktop's width. Whatever carries a meaning
// is the same on the page, or has a frame or a notice. REFERENCE_SEED_COUNT selects a longer run.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { readOriginalWords, readPageWords } from "./support/drawn-words.js";
import { generateHtml } from "./support/generated-html.js";
import { describeRenderer, type RendererTab } from "./support/renderer.js";
import { type Comparison, compareWords } from "./support/word-differences.js";

const SEED_COUNT = Number(process.env.REFERENCE_SEED_COUNT ?? 60);
/** In this record, a notice widens a column, which wraps the lines of another row. */
const REGRESSION_SEEDS = [1188];
const PHONE_WIDTH = 360;
const LONG_LABEL = "and children over twelve years with normal kidneys";
const BLANK_LINE = '<p style="margin:0;height:11pt"><span></span></p>';

function createRow(attributes: string, ...cells: string[][]): string {
  return `<table border=1><tr>${cells.map((lines) => `<td ${attributes}>${lines.join("<br>")}`).join("")}</table>`;
}

/** The page must draw each of these as the browser does, with no frame other than those of spaced rows. */
const RECORDS = {
  cellLines: [
    createRow("valign=bottom", ["c100", "c101", "c102"], ["c103", "c104"]),
    createRow("", ["c100", "c101", "c102", "c103"], ["c104", "c105"]),
    createRow("", ["c100", "c101", "c102 for children over six years of age"], ["c103 twice a day after a meal"]),
    createRow(
      'valign=top style="font:16px monospace;width:22ch"',
      ["c100 and children over 12 years", "c101", "c102"],
      ["c103", "c104", "c105", "c106"],
    ),
    createRow(
      'style="vertical-align:top;font-size:11pt;line-height:1"',
      ["c100", "c101", "c102"],
      [`${BLANK_LINE}c103`, "c104"],
    ),
    `<table><tr valign=top><td>c100 ${LONG_LABEL}<br>c101<td width=80>c102&nbsp;mg 5&nbsp;c103</table>`,
    `<table><tr valign=top><td rowspan=2>c100 for children over six years of age<br>c101<td>c102<tr><td>c103</table>`,
  ],
  lists: ["ul type=disc", "ul style=margin:0", 'ol style="padding-inline-start:48px"'].map(
    (tag) => `<${tag}><li>p100</li><${tag}><li>p101</li></${tag.slice(0, 2)}><li>p102</li></${tag.slice(0, 2)}>`,
  ),
  styles: [
    '<pre style="background:#222"><code style="color:#eee">w100</code></pre>',
    '<p style="background:#0b6660"><a href=other>w100</a>',
    '<table><tr><td rowspan=2>c100<td style="border-bottom:1px solid black">c101<tr><td>c102</table>',
    '<p>p100<p style="text-indent:.5in">p101<p>p102',
    '<p><a name=_Hlk1><span style="color:red">w100</span></a> <a name=_Hlk2>w101</a>',
    '<table><tr><td style="background:#F2F2F2">c100<tr style="background:#E2EFDA"><td>c101<tr><td>c102</table>',
    "<p>w100 <font size=1>w101</font> <big>w102</big>",
  ],
  hiddenContent: [
    '<table><tr><td rowspan=2>c100<td>c101<tr style="visibility:hidden"><td>c102<tr><td>c103<td>c104</table>',
    "<h3>w100</h3><div hidden><p>w101</div><h3>w102</h3>",
    '<ul style="list-style:none"><li><svg aria-hidden="true" width=9 height=9><path d="M0 0l9 9"/></svg> w100</ul>',
    '<table><col><col style="visibility:collapse"><tr><td rowspan=2>c100<td>c101<td>c102<tr><td>c103<td>c104</table>',
  ],
  spacedRows: ["<h2>", "<h1>", "<p align=center>", '<p style="letter-spacing:2pt">'].map(
    (tag) =>
      `<body style="font-family:sans-serif">${tag}${["h100", "h101", "h102"].join("&nbsp;".repeat(5))}</h2>` +
      `<p>w103${"&nbsp;".repeat(22)}d104<p>w105${"&nbsp;".repeat(70)}d106`,
  ),
};

const ARABIC_TEXT = "ملغ للبالغين كل ست ساعات عند الحاجة";
const HANGING_STYLE = 'style="margin-left:.5in;text-indent:-.5in"';
/** The page gives these blocks another direction than their offsets assume. */
const TURNED_RECORDS = [
  `<p ${HANGING_STYLE}>${ARABIC_TEXT} w100`,
  `<div ${HANGING_STYLE}><p>w100<p>${ARABIC_TEXT} w101</div>`,
  `<div ${HANGING_STYLE}><p dir=rtl>${ARABIC_TEXT} w100</div>`,
  `<ul><li>${ARABIC_TEXT}<li style="margin-left:-24px"><div>${ARABIC_TEXT}</div><p>w100</ul>`,
  `<table><tr><td><p ${HANGING_STYLE}>${ARABIC_TEXT} w100<td>w101</table>`,
];
/** In each, the page's text is wider than a declared width. */
const NARROW_COLUMN_RECORDS = [
  ["table-layout:fixed", "c100 - 20 - 30 - 40 mg"],
  ["table-layout:fixed", "c100sulfamethoxazole"],
  ["table-layout:fixed", "<span style=white-space:nowrap>c100 twice a day</span>"],
  ["", "<div style=width:50px>c100sulfamethoxazole</div>"],
].map(
  ([style, line]) =>
    `<table style="width:200px;overflow-wrap:break-word;${style}"><col width=60><col width=140>` +
    `<tr valign=top><td>${line}<p>c101<td><p>c102<p>c103</table>`,
);

async function compareDrawings(tab: RendererTab, html: string): Promise<Comparison> {
  const comparison = compareWords(await readOriginalWords(tab, html), await readPageWords(tab, html, PHONE_WIDTH));
  const overflow = await tab.reader.page.$eval("html", (root) => root.scrollWidth - root.clientWidth);
  if (overflow > 0) comparison.differences.push(`the page is ${overflow} px wider than the screen`);
  return comparison;
}

async function assertEqualDrawings(tab: RendererTab, records: string[]): Promise<void> {
  for (const html of records) {
    const { differences, framedWordCount } = await compareDrawings(tab, html);
    assert.deepEqual(differences, [], html);
    assert.ok(framedWordCount === 0 || html.includes("&nbsp;"), html);
  }
}

describe("an HTML record beside the browser's own drawing", () => {
  describeRenderer((getTab) => {
    test("keeps the lines of cells side by side", () => assertEqualDrawings(getTab(), RECORDS.cellLines));

    test("keeps a list directly inside a list", () => assertEqualDrawings(getTab(), RECORDS.lists));

    test("keeps borders, indents, shades and colours", () => assertEqualDrawings(getTab(), RECORDS.styles));

    test("keeps the position of hidden content and icons, as a notice", () =>
      assertEqualDrawings(getTab(), RECORDS.hiddenContent));

    test("keeps a dose that spaces align", () => assertEqualDrawings(getTab(), RECORDS.spacedRows));

    test("keeps right-to-left text inside the screen, whichever side has its margin", async () => {
      for (const html of TURNED_RECORDS)
        assert.deepEqual((await compareDrawings(getTab(), html)).differences, [], html);
      await getTab().drawRecord({ value: `<ol style="padding:0;margin-left:.5in"><li>${ARABIC_TEXT}`, format: "html" });
      const position = await getTab().reader.page.$eval("li", (item) => getComputedStyle(item).listStylePosition);
      assert.equal(position, "inside");
    });

    test("keeps a hanging indent and a list marker of Markdown inside the screen", async () => {
      const tab = getTab();
      for (const tags of ["<blockquote><p", "<ul><li", "<figure><p"]) {
        const glyphs = await tab.drawGlyphs({ value: `${tags} style="text-indent:-30pt">1250 mg`, format: "markdown" });
        assert.ok(glyphs.length > 0 && glyphs.every(({ isVisible }) => isVisible), tags);
      }
      await tab.drawRecord({ value: '<ol><li style="margin-left:0">1250 mg', format: "markdown" });
      assert.equal(await tab.reader.page.$eval("li", (item) => getComputedStyle(item).listStylePosition), "inside");
    });

    test("known bug: moves the lines of a row that only the widths of its columns break", async () => {
      const html = "<table><tr valign=top><td width=40>c100 c101<td width=40>c102 c103</table>";
      assert.ok((await compareDrawings(getTab(), html)).differences.includes("c100 and c103 now share a line"));
    });

    test("draws no text over the next column, and frames lines that it wraps differently", async () => {
      const wrappedRange = createRow("valign=top width=70", ["c100 - 20 - 30 - 40", "c101"], ["c102", "c103"]);
      for (const html of [...NARROW_COLUMN_RECORDS, wrappedRange])
        assert.deepEqual((await compareDrawings(getTab(), html)).differences, [], html);
    });

    test("has no unmarked difference in generated exports, and causes no request", async (context) => {
      const failures = [];
      const totals = { sharedLineCount: 0, wordCount: 0, framedWordCount: 0 };
      for (const seed of [...Array(SEED_COUNT).keys(), ...REGRESSION_SEEDS]) {
        const comparison = await compareDrawings(getTab(), generateHtml(seed));
        if (comparison.differences.length > 0)
          failures.push(`seed ${seed}: ${comparison.differences.slice(0, 3).join("; ")}`);
        for (const name of Object.keys(totals) as (keyof typeof totals)[]) totals[name] += comparison[name];
      }
      context.diagnostic(`${failures.length} records differ: ${JSON.stringify(totals)}`);
      assert.deepEqual(failures, []);
      assert.deepEqual(getTab().unexpectedRequests, []);
      // Frames on everything would also pass the comparison.
      assert.ok(totals.sharedLineCount > SEED_COUNT && totals.framedWordCount < totals.wordCount * 0.4);
    });
  });
});
