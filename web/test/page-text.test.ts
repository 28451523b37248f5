// Text and code are drawn as stored: every character, in its line and its column.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { generateMarkdown } from "./support/generated-markdown.js";
import { listDetachedRowGuides } from "./support/generated-sequences.js";
import { findOccurrences, type Glyph, isOnSameLine } from "./support/glyphs.js";
import { createItemPicker } from "./support/random.js";
import { describeRenderer } from "./support/renderer.js";

const NOTE = "\n\nTake with food.\nNever crush.\n\n";
const TABLE = "Drug         Children   Adults\nParacetamol  250 mg     1 g";
const NARROWER_ROWS = "Shortest time between doses   4 h\nLongest time without advice   3 days";
const TREE = `Fever?
    Yes -> Under 3 months?
               Yes -> Call 112
               No -> Paracetamol
    No -> Rest`;
const SCALE = `0ml--1ml--2ml--3ml--4ml--5ml\n${" ".repeat(20)}^ fill to here`;

/** Texts that a fixed-width editor with stops every eight columns aligns. */
const ALIGNED_TEXTS = [
  `${TABLE}\n\n${TREE}`,
  `${TABLE}\n\n${SCALE}`,
  [TABLE, NARROWER_ROWS, "Aspirin                 600 mg\nIbuprofen syrup  100 mg     400 mg"].join(NOTE),
  [
    TABLE,
    "Age          18 years or more  1-3 years\nDose         400 mg            100 mg",
    "Daily        1200 mg           300 mg",
  ].join(NOTE),
  "Drug   AM   PM\nASA    1    2\n\nIron        3\nZinc        4",
  "Drug   Morning   Evening\nASA                    5",
  "Drug  AM  PM\nASA 100  5  6",
  "A   | B\n+++ | ---\n+   | +",
  "Medication\tAM\tPM\nASA\t\t5\t6\nParacetamol\t7\t8",
  "Drug\t\tChildren\tAdults\nParacetamol\t250 mg\t\t1000 mg",
  "Drug         AM     PM\nAmoxicillin  5\nLisinopril          7\nWARFARIN MR  3".replaceAll("  ", "\u00a0\u00a0"),
  TABLE.replaceAll("  ", "\u00a0 "),
  TABLE.replaceAll("  ", "\u2007\u2007"),
];

/** An editor's stops do not align all rows of these. */
const AMBIGUOUS_TEXTS = [
  `Drug\t\tChildren\tAdults\nParacetamol\t250 mg\t\t1000 mg${NOTE}Aspirin\t\t\t\t1200 mg\n\nNotes:\n    - after meals`,
  "Drug\tAM\tPM\nSimvastatin\t\t5\nRamipril\t7",
  "Drug    Child   Adult\nASA\t\t250 mg\t500 mg\nPCM\t\t120 mg\t900 mg",
  "Drug    Child   Adult\nASA\n\t\t250 mg",
  "| Drug | Children | Adults |\n| ASA  | 200 mg   | 400 mg |\n\nAspirin\t\t4000 mg",
  `${TABLE}\n\nAspirin\t4000 mg`,
  "Drug\tAM\tPM\nRamipril\t5\nASA\t\t6",
  "Medication\tAM\tPM\nASA\t\t5\t6\nDaily limit\t40",
  "Drug\tMorning\tEvening\nSimvastatin\t\t5 mg\twith food\nRamipril\t5 mg\t\tfasting",
  "Adults\tChildren\n1000 mg\t250 mg\nAdults, daily limit:\t4000 mg",
  "Drug\tChildren\tAdults\nASA\t250 mg\t500 mg\n## Daily limit\nASA\t4000 mg",
  "Children\tAdults\nASA\t250 mg\t500 mg",
  "AM\tPM\n1\t2\n-\t5",
  "Drug\tChildren\nASA\t250 mg\n•\tMax 4000 mg",
  "Adults\tChildren\n1000 mg\t250 mg\nAdult daily limit\t4000 mg",
  "Children\tAdults\n250 mg\t1000 mg\n\nTake with food.\nDaily limit:\n\n\t4000 mg",
  "\tChildren\tAdults\nParacetamol\t250 mg\t500 mg",
  "Drug\tAM\tPM\nSimvastatin\t\t5\nRamipril\t7\t",
  "Age\tChild\tAdult\nParacetamol syrup\t250 mg\t500 mg",
  ...listDetachedRowGuides().filter((text) => text.includes("\t")),
];

/** A text, a heading or cell, and the cell that must start below it. */
const SHARED_COLUMNS = [
  ["Child\tAdults\n250 mg\t1000 mg\n\nTake with food.\nDaily limit:\n\n\t4000 mg", "Adults", "4000"],
  ["\tChild\tAdults\nASA\t250 mg\t500 mg", "Child", "250"],
  ["Drug\tAM\tPM\nIron\t\t5\nZinc\t7\t", "AM", "7"],
  ["Drug\tAM\tPM\nIron\t\t5\nZinc\t7\t", "PM", "5"],
  ["Drug\tChildren\nASA\t250 mg\n## Maximum\nDrug\tAdults\nASA\t4000 mg", "Adults", "4000"],
  ["药物名称    AM    PM\nASA               5", "PM", "5"],
  [`Drug${" ".repeat(300)}Adults\nASA${" ".repeat(301)}4000 mg`, "Adults", "4000"],
] as const;

function generateTable(seed: number): string {
  const pickItem = createItemPicker(`table/${seed}`);
  const generateCell = (): string =>
    pickItem(["", "5 mg", "> 38 °C", "- 2", "Adults", "**1**", "4 000 IU", "<b>", "|"]);
  const space = seed % 3 === 2 ? "\u00a0" : " ";
  const generateRow = (): string =>
    Array.from({ length: pickItem([2, 3, 6]) }, () => generateCell() + space.repeat(pickItem([3, 4, 9]))).join("");
  return [TABLE, ...Array.from({ length: 5 }, generateRow)].join(pickItem(["\n", "\n\n", "\r\n"]));
}

function expandTabs(line: string): string {
  return [...line].reduce(
    (text, character) => (character === "\t" ? text.padEnd((text.length | 7) + 1) : text + character),
    "",
  );
}

/** `glyphs` must be the characters of `text`, each at its column of one fixed-width grid, with its lines in order. */
function assertStoredPositions(glyphs: Glyph[], text: string): void {
  const cells = text.split(/\r?\n/).flatMap((line, row) =>
    Array.from(expandTabs(line).matchAll(/\S/g), ({ 0: character, index: column }) => {
      return { character, row, column, isProse: NOTE.includes(line) || line.startsWith("Notes") };
    }),
  );
  assert.deepEqual(
    glyphs.map(({ character }) => character),
    cells.map(({ character }) => character),
  );
  const points = cells
    .map((cell, index) => ({ ...cell, ...(glyphs[index] as Glyph) }))
    .filter(({ isProse }) => !isProse);
  const [origin = assert.fail(), last = assert.fail()] = [points[0], points.findLast(({ row }) => row === 0)];
  const columnWidth = (last.x - origin.x) / (last.column - origin.column);
  for (const [index, point] of points.entries()) {
    const previous = points[index - 1] ?? point;
    const isInColumn = Math.abs((point.x - origin.x) / columnWidth - (point.column - origin.column)) < 0.4;
    const isInLine = point.row === previous.row ? isOnSameLine(point, previous) : point.y > previous.y + 10;
    assert.ok(isInColumn && isInLine, `line ${point.row}, column ${point.column} of\n${text}`);
  }
}

describe("a text record", () => {
  describeRenderer((getTab) => {
    test("has every stored character, and no table, list or link", async () => {
      const texts = Array.from({ length: 40 }, (_, seed) => generateMarkdown(seed));
      for (const [index, value] of [
        ...texts,
        "[1, 2",
        "> 38 °C  \n\n\n Call 0800 123 456 or https://example.org\n",
      ].entries()) {
        await getTab().drawRecord({ value, format: index % 2 === 0 ? "text" : undefined });
        assert.equal(await getTab().reader.getText(".tpir-record > .tpir-text"), value);
        assert.deepEqual(await getTab().reader.listTexts(".tpir-record .tpir-text :not(div, span, .tpir-break)"), []);
      }
      await getTab().drawRecord({ value: '{"a": 1}', format: "text" });
      assert.equal(await getTab().reader.getText("#guide-text"), '{"a": 1}');
    });

    test("has each character of its rows at its stored column, as a code fence has", async () => {
      for (const text of [...ALIGNED_TEXTS, ...Array.from({ length: 12 }, (_, seed) => generateTable(seed))]) {
        for (const width of [360, 800]) {
          assertStoredPositions(await getTab().drawGlyphs({ value: text }, width), text);
          const value = `\`\`\`\n${text}\n\`\`\``;
          assertStoredPositions(await getTab().drawGlyphs({ value, format: "markdown" }, width), text);
        }
      }
    });

    test("has each dose below its heading, also in a detached row", async () => {
      const guides = listDetachedRowGuides().filter((text) => !text.includes("\t"));
      const cases = [...SHARED_COLUMNS, ...guides.map((value) => [value, "Adults", "4000"] as const)];
      for (const [value, heading, dose] of cases) {
        const glyphs = await getTab().drawGlyphs({ value }, 360);
        const getX = (text: string): number => findOccurrences(glyphs, text)[0]?.[0]?.x ?? assert.fail(value);
        assert.ok(Math.abs(getX(heading) - getX(dose)) < 3, value);
      }
    });

    test("shows every tab, and aligns none, if its tabs have two readings", async () => {
      for (const value of AMBIGUOUS_TEXTS) {
        await getTab().drawRecord({ value });
        const tabs = await getTab().reader.page.$$eval(".gap", (gaps) =>
          gaps
            .filter((gap) => gap.textContent === "\t")
            .map((gap) => getComputedStyle(gap, "::before").content + Math.round(gap.getBoundingClientRect().width)),
        );
        assert.deepEqual(tabs, Array(value.split("\t").length - 1).fill(tabs[0]));
        assert.match(tabs[0] ?? "", /^"⇥"\d\d$/);
        // Each field has a line of its own, so the rows form no columns.
        const rows = value.split("\n").filter((line) => line.includes("\t"));
        assert.deepEqual(
          (await getTab().reader.listTexts(".stack")).map((text) => text.replace("\n", "")),
          rows,
        );
        const borderWidth = await getTab().reader.page.$eval(".stack", (stack) => stack.clientTop);
        assert.ok(borderWidth >= 1, value);
        const boxes = await getTab().reader.page.$$eval(".stack .last", (cells) =>
          cells.map((cell) => cell.getBoundingClientRect().toJSON() as DOMRect),
        );
        assert.equal(boxes.length, rows.flatMap((row) => row.replace(/^\t/, "").split("\t")).length, value);
        assert.ok(
          boxes.slice(1).every(({ top }, index) => top + 1 >= (boxes[index]?.bottom ?? 0)),
          value,
        );
        assertStoredPositions(await getTab().drawGlyphs({ value: `~~~\n${value}\n~~~`, format: "markdown" }), value);
      }
    });

    test("keeps the cells of a right-to-left row in order, whatever their script", async () => {
      const value = "תרופה    ילדים    מבוגרים    הערה\nAspirin  N.A.     500 mg     stop";
      const glyphs = await getTab().drawGlyphs({ value });
      const getRightX = (text: string): number =>
        Math.max(...(findOccurrences(glyphs, text)[0] ?? []).map(({ x }) => x));
      for (const [heading, cell] of [
        ["תרופה", "Aspirin"],
        ["ילדים", "N.A."],
        ["מבוגרים", "500 mg"],
        ["הערה", "stop"],
      ] as const) {
        assert.ok(Math.abs(getRightX(heading) - getRightX(cell)) < 12, cell);
      }
    });

    test("wraps its prose and the last cell of a row, and says when rows must be scrolled", async () => {
      const sentence = "Take it with a full glass of water.  Do not lie down for half an hour  - or longer. ";
      const prose = `${sentence.repeat(3)}\n\n- weight gain  - fatigue  - foamy urine  - loss of appetite  - swelling\n`;
      assert.ok((await getTab().drawGlyphs({ value: prose })).every(({ isVisible }) => isVisible));
      assert.deepEqual(await getTab().reader.listTexts(".row"), []);
      const glyphs = await getTab().drawGlyphs({ value: `Drug  Note\nASA   ${"with food ".repeat(12)}` });
      const noteX = findOccurrences(glyphs, "Note")[0]?.[0]?.x ?? assert.fail();
      assert.ok(findOccurrences(glyphs, "with").every(([glyph]) => glyph?.isVisible && glyph.x > noteX - 1));
      assert.deepEqual(await getTab().reader.listTexts(".scroll-notice"), []);
      await getTab().drawRecord({ value: TABLE.replaceAll(/ {2,}/g, " ".repeat(40)) });
      assert.match(await getTab().reader.getText(".scroll-notice"), /Scroll sideways/);
      await getTab().reader.checkAppearance("scrolled-text");
    });
  });
});
