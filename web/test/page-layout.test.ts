// Each value is drawn in the line, the column and the position that its source gives it.
// LAYOUT_SEED_COUNT sets the number of generated guides.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { describeInBrowsers, useServedPage } from "./support/deployment.js";
import { generateContext } from "./support/generated-contexts.js";
import { type Direction, generateLayout, type Part } from "./support/generated-layouts.js";
import { findOccurrences, type Glyph, isOnSameLine, listGlyphs, readDrawnText } from "./support/glyphs.js";

const LAYOUTS = Array.from({ length: Number(process.env.LAYOUT_SEED_COUNT ?? 36) }, (_, seed) => generateLayout(seed));
const CONTEXTS = Array.from({ length: LAYOUTS.length / 3 }, (_, seed) => generateContext(seed));
const MIN_FONT_SIZE_PX = 11;

/** Right-to-left lines. Braces enclose each value. */
const EXAMPLE_LINES = [
  'עד גיל {12} – {250} מ"ג',
  'עד גיל {12}- {250} מ"ג',
  'עד גיל {12} {25} מ"ג',
  "اليوم {1} : {2} قرص",
  "الجرعة {2} : {500 mg} فقط",
  "اليوم {1} {Panadol 500 mg} فقط",
  "יש לקחת {500 mg} {3} פעמים ביום",
  'אקמול - {500} מ"ג',
  "الشراب {250} ملغ/{5} مل",
  "الجرعة {٫٥} ملغ",
  "الكالسيوم {1 500} ملغ",
  "الجرعة {10} ← {5} ملغ",
  "الجرعة {10 → 5} ملغ",
  "الطفل {12} {(250 mg)} فقط",
  "يعطى {500 mg every 8 hours} فقط",
  "هاتف: {22 33 44 55}",
  "תרופות {Warfarin - 5 mg, Vitamin B6 - 75 - 100 mg}",
  "ערכים {Ca - 9.5 mg/dL, Mg - 2 mg/dL}",
  "תרופות {Warfarin - stop; Aspirin - 100 mg}",
  "תרופות {Warfarin tab. 5 mg; Aspirin tab. 100 mg}",
  "תרופות {Warfarin, 5 mg; Aspirin, 100 mg}",
  "תרופות {Warfarin, 5 mg; Aspirin, 100 mg} ביום",
  "ערכים {TSH = 2.5, T4 = 12} בבדיקה",
  "תרופות: {1 amp. Adrenaline, 2 amp. Atropine}",
  "خذ {2 tabs. Panadol, 1 tab. Aspirin} يوميا",
  "תרופות: {500 mg. Paracetamol, 400 mg. Ibuprofen}",
  "المورفين {5 mg}. {Paracetamol 1000 mg Oral}",
  "الأنسولين {10 units}. {Lantus 20 units. Humalog 5 units}",
  "תרופות {6MP - 50 mg, MTX - 20 mg}",
  "תרופות {Digoxin:  0.25 mg, Atenolol:  50 mg}",
  "الأدوية {Amlodipine - 5 mg/Valsartan - 160 mg}",
  "תרופות {5-FU - 500 mg; MTX - 10 mg}",
  "תרופות {5 mg - Warfarin, 100 mg - Aspirin}",
  "עד גיל {12} – {Panadol Extra 250 mg}, {3} פעמים",
  "ילדים {5 cc}, {10 cc} למבוגרים",
  "ילדים {5 mg PO} - {10 mg PO} למבוגרים",
  "ילדים {Acamol syrup 5 cc}; {10 cc} למבוגרים",
  "ויטמין {B}-קומפלקס",
  "- {٥} ملغ\n- {10} غرام",
];

/** By key: a source, and its drawn characters from left to right. */
const DRAWN_TEXTS = {
  image: ["![Give 2*5 ml, 3*daily](https://example.org/a.png)", "Give2*5ml,3*daily"],
  "inline-code": ["Give 1`2`5 mg", "Give1`2`5mg"],
  link: ["Give 2[5](tel:5) mg", "Give2[5](tel:5)mg"],
  "soft-hyphen": ["Give 5\u00ad10 mg at \u00ad20 °C", "Give5-10mgat-20°C"],
  apostrophe: ["Don`t and can`t", "Don`tandcan`t"],
  "zero-width": ["Week 1\u200b5 mg, 2\u001e5 mg", "Week1\ufffd5mg,2\ufffd5mg"],
  "field-name": ['{"dose_2_5": "daily"}', "dose2_5daily"],
};

/** By key: a source, and the cells of its table, row by row. A source with two readings has none. */
const TABLE_CELLS = {
  "aligning-tabs": ["Medication\tAM\tPM\nASA\t\t5\t6\nParacetamol\t7\t8", "Medication,AM,PM,ASA,5,6,Paracetamol,7,8"],
  "empty-cells": ["Drug\tAM\tPM\nSimvastatin\t\t5\nRamipril\t7\t", "Drug,AM,PM,Simvastatin,,5,Ramipril,7,"],
  "blank-line": ["Drug   AM   PM\nASA    1    2\n\nIron        3\nZinc        4", "Drug,AM,PM,ASA,1,2,Iron,,3,Zinc,,4"],
  "spaced-subheading": ["Drug\tAM\tPM\nASA\t1\t2\n\n## Salts\n\nIron\t\t3", "Drug,AM,PM,ASA,1,2,## Salts,,,Iron,,3"],
  subheading: ["Drug\tAM\tPM\nASA\t1\t2\n## Salts\nIron\t\t3", "Drug,AM,PM,ASA,1,2,## Salts,,,Iron,,3"],
  signs: ["A | B\n+++ | ---\n+ | +", "A,B,+++,---,+,+"],
  "mixed-signs": ["A | B\n+- | ---\n-+ | ---", "A,B,+-,---,-+,---"],
  "two-readings": ["Medication\tAM\tPM\nASA\t\t5", ""],
  "equal-gaps": ["Drug  AM  PM\nASA 100  5  6", "Drug,AM,PM,ASA 100,5,6"],
  "right-aligned": ["Drug   Morning   Evening\nASA                    5", "Drug,Morning,Evening,ASA,,5"],
  "wide-characters": ["药物名称    早    晚\nASA         5", "药物名称,早,晚,ASA,5,"],
};

/** Some row of each may be a note, belong to another table, or lack its first cell. */
const AMBIGUOUS_TABLES = [
  "Drug\tAM\tPM\nSimvastatin\t\t5\nRamipril\t7",
  "AM\tPM\n1\t2\n-\t5",
  "Children\tAdults\nASA\t250 mg\t500 mg",
  "Drug\tChildren\nASA\t250 mg\n•\tMax 4000 mg",
  "Drug\tChildren\tAdults\nASA\t250 mg\t500 mg\n## Daily limit\nASA\t4000 mg",
  "Medication\tAM\tPM\nASA\t\t5\t6\nDaily limit\t40",
  "Adults\tChildren\n1000 mg\t250 mg\nAdults, daily limit:\t4000 mg",
];

const RECORDS = [
  ...AMBIGUOUS_TABLES.map((value, index) => ({ key: `ambiguous/${index}`, value })),
  { key: "detached-row", value: "Drug\tAM\tPM\nASA\t1\t2\n\n## Salts\n\nWith food.\n\nIron\t\t3" },
  ...CONTEXTS.flatMap(({ lines, schedule, prose, phones }, seed) => [
    { key: `lines/${seed}`, value: lines.map(({ text }) => text).join("\n\n") },
    { key: `schedule/${seed}`, value: schedule.text },
    { key: `prose/${seed}`, value: prose.text },
    { key: `phones/${seed}`, value: phones.map(({ text }) => text).join("\n\n") },
  ]),
  ...Object.entries(TABLE_CELLS).map(([key, [value]]) => ({ key, value })),
  { key: "two-tables", value: "Drug\tChildren\nASA\t250 mg\nMaximum\nDrug\tAdults\nASA\t4000 mg" },
  { key: "two-sections", value: "Drug\tChildren\nASA\t250 mg\n## Maximum\nDrug\tAdults\nASA\t4000 mg" },
  { key: "numeric-headings", value: "Drug\tChildren\nASA\t250 mg\nDrug\t65+ years\nASA\t4000 mg" },
  { key: "table-and-note", value: "Drug\tChildren\nASA\t250 mg\n•\tMax 4000 mg" },
  { key: "one-or-two-numbers", value: 'עד גיל 12 250 מ"ג' },
  ...LAYOUTS.map(({ key, title, value }) => ({ key, title, value })),
  ...EXAMPLE_LINES.map((line, index) => ({ key: `example/${index}`, value: line.replaceAll(/[{}]/g, "") })),
  ...Object.entries(DRAWN_TEXTS).map(([key, [value]]) => ({ key, value })),
  { key: "separators", title: "Week 1\r5 mg", value: '{"Week 2\\u20286 mg": "Week 3&#13;7 mg\\nend"}' },
  { key: "numbers-only", value: "اليوم والجرعة\n1 - 2\n\nالدواء\tالجرعة\nبنادول\t12 – 250" },
  { key: "indented", value: "Adults\n    morning\n\tevening\nChildren" },
];

function findGlyphs(glyphs: Glyph[], text: string): Glyph[] {
  return findOccurrences(glyphs, text)[0] ?? assert.fail(`the page lacks ${JSON.stringify(text)}`);
}

function isBefore(first: Glyph, second: Glyph, direction: Direction): boolean {
  return direction === "ltr" ? first.x < second.x : first.x > second.x;
}

/** Returns the glyphs of the line. */
function assertLineOrder(glyphs: Glyph[], parts: Part[], direction: Direction, key: string): Glyph[] {
  const text = parts.map((part) => part.text).join("");
  const [lineGlyphs, label] = [findGlyphs(glyphs, text), `${key}: ${JSON.stringify(text)}`];
  let offset = 0;
  for (const part of parts) {
    const characters = [...part.text.replaceAll(/\s/g, "")];
    const partGlyphs = lineGlyphs.slice(offset, offset + characters.length);
    if (part.isValue) assert.equal(readDrawnText(glyphs, partGlyphs), characters.join(""), label);
    for (const earlier of lineGlyphs.slice(0, offset)) {
      const follows = (glyph: Glyph): boolean =>
        isOnSameLine(earlier, glyph) ? isBefore(earlier, glyph, direction) : earlier.y < glyph.y;
      assert.ok(partGlyphs.every(follows), `${label} has ${part.text} before ${earlier.character}`);
    }
    offset += characters.length;
  }
  assert.ok(
    lineGlyphs.every(({ isVisible }) => isVisible),
    label,
  );
  return lineGlyphs;
}

/** `glyphs` start with the table. Every cell must precede all cells of later columns, and be above later rows. */
function assertGrid(glyphs: Glyph[], table: string[][], direction: Direction, key: string): void {
  const cells = table.flatMap((row, rowIndex) =>
    row.flatMap((text, columnIndex) =>
      text ? [{ text, rowIndex, columnIndex, glyphs: findGlyphs(glyphs, text) }] : [],
    ),
  );
  for (const cell of cells) {
    if (/\p{N}/u.test(cell.text)) assert.equal(readDrawnText(glyphs, cell.glyphs), cell.text.replaceAll(" ", ""), key);
    for (const other of cells) {
      const isInPosition = (first: Glyph, second: Glyph): boolean =>
        (cell.columnIndex >= other.columnIndex || isBefore(first, second, direction)) &&
        (cell.rowIndex >= other.rowIndex || first.y < second.y);
      const isCorrect = cell.glyphs.every((first) => other.glyphs.every((second) => isInPosition(first, second)));
      assert.ok(isCorrect, `${key}: ${cell.text} and ${other.text} are out of order`);
    }
  }
}

describe("the layout of a guide", () => {
  const served = useServedPage(RECORDS);

  describeInBrowsers(
    () => served.url,
    (getReader) => {
      async function readGlyphs(key: string, width = 800): Promise<Glyph[]> {
        await getReader().setWidth(width);
        await getReader().openKey(key);
        return listGlyphs(getReader());
      }

      /** Each line of `source` must be a paragraph of the open guide, with its cells in order and a symbol for each tab. */
      async function assertTabbedSource(source: string, direction: Direction): Promise<void> {
        const lines = source.split("\n").map((line) => line.replaceAll("\t", " ⇥ "));
        assert.deepEqual(
          (await getReader().listTexts("#guide-text p"))
            .slice(-lines.length)
            .map((text) => text.replace(/^\p{Cf}/u, "")),
          lines,
        );
        const glyphs = await listGlyphs(getReader());
        for (const line of lines) {
          const parts = line.split(/(⇥)/).map((text) => ({ text, isValue: /\p{N}/u.test(text) }));
          assertLineOrder(glyphs, parts, direction, source);
        }
      }

      test("follows the source in generated lines, titles and tables", async () => {
        for (const { key, direction, lines, titleParts, table, raggedSource } of LAYOUTS) {
          const glyphs = await readGlyphs(key);
          let previousLine: Glyph[] = [];
          for (const parts of lines) {
            const line = assertLineOrder(glyphs, parts, direction, key);
            const isBelow = (glyph: Glyph): boolean =>
              previousLine.every((other) => other.y < glyph.y && !isOnSameLine(other, glyph));
            assert.ok(line.every(isBelow), `${key}: two lines are joined`);
            previousLine = line;
          }
          if (raggedSource) await assertTabbedSource(raggedSource, direction);
          else
            assertGrid(glyphs.slice(glyphs.indexOf(previousLine.at(-1) ?? assert.fail()) + 1), table, direction, key);
          assertLineOrder(await listGlyphs(getReader(), "#guide-title"), titleParts, direction, `title of ${key}`);
        }
      });

      test("keeps every cell visible and in its column on a phone", async () => {
        for (const { key, direction, lines, table, raggedSource } of LAYOUTS.filter((_, seed) => seed % 2 === 0)) {
          const glyphs = await readGlyphs(key, 360);
          assert.ok(
            glyphs.every(({ isVisible }) => isVisible),
            key,
          );
          const lastGlyph = findGlyphs(glyphs, (lines.at(-1) ?? []).map(({ text }) => text).join("")).at(-1);
          const fields = await getReader().listTexts(".table dl > div");
          const [header = [], ...rows] = table;
          if (raggedSource) await assertTabbedSource(raggedSource, direction);
          else if (fields.length === 0)
            assertGrid(glyphs.slice(glyphs.indexOf(lastGlyph ?? assert.fail()) + 1), table, direction, key);
          else
            assert.deepEqual(
              fields,
              rows.flatMap((row) => row.map((cell, index) => header[index] + cell)),
            );
        }
      });

      test("keeps neighbouring values of a right-to-left line in reading order", async () => {
        for (const [index, line] of EXAMPLE_LINES.entries()) {
          const parts = line.split(/[{}]/).map((text, partIndex) => ({ text, isValue: partIndex % 2 === 1 }));
          assertLineOrder(await readGlyphs(`example/${index}`), parts, "rtl", "example");
        }
      });

      test("draws a generated value whole, whatever words surround it", async () => {
        for (const [seed, { lines }] of CONTEXTS.entries()) {
          const glyphs = await readGlyphs(`lines/${seed}`);
          for (const { text, expectedValue } of lines) {
            assert.equal(
              readDrawnText(glyphs, findGlyphs(glyphs, expectedValue)),
              expectedValue.replaceAll(" ", ""),
              text,
            );
          }
        }
      });

      test("shows the order of digit groups that may be two numbers with an arrow", async () => {
        const glyphs = await readGlyphs("one-or-two-numbers");
        const digits = findGlyphs(glyphs, "12 250");
        assert.equal(readDrawnText(glyphs, digits), "12250");
        const { x, content } = await getReader().page.$eval("#guide-text .value-arrow", (arrow) => ({
          x: arrow.getBoundingClientRect().x,
          content: getComputedStyle(arrow, "::before").content,
        }));
        assert.deepEqual([content, digits.filter((digit) => digit.x < x).length], ['"→"', 2]);
        await getReader().checkAppearance("value-arrow");
      });

      test("keeps each generated dose under its heading beside a column without one", async () => {
        for (const [seed, { schedule }] of CONTEXTS.entries()) {
          for (const width of [800, 360]) {
            const glyphs = await readGlyphs(`schedule/${seed}`, width);
            if (schedule.text.includes("\t")) await assertTabbedSource(schedule.text, "ltr");
            else assertGrid(glyphs, schedule.rows, "ltr", schedule.text);
          }
        }
        await getReader().checkAppearance("aligned-source");
      });

      test("is a table only if the source has one reading", async () => {
        for (const [key, [, expectedCells]] of Object.entries(TABLE_CELLS)) {
          await readGlyphs(key);
          assert.equal((await getReader().listTexts("#guide-text :is(th, td)")).join(), expectedCells, key);
        }
      });

      test("shows the tabs of rows whose columns are in doubt", async () => {
        for (const [index, source] of AMBIGUOUS_TABLES.entries()) {
          await getReader().openKey(`ambiguous/${index}`);
          await assertTabbedSource(source, "ltr");
        }
        await getReader().openKey("detached-row");
        assert.deepEqual(await getReader().listTexts("#guide-text dl > div"), ["AIron", "B", "C3"]);
        await getReader().checkAppearance("detached-row");
      });

      test("gives no row the headings of an earlier table", async () => {
        await readGlyphs("two-tables");
        assert.deepEqual(await getReader().listTexts("#guide-text th"), []);
        await readGlyphs("two-sections");
        assert.deepEqual(await getReader().listTexts("#guide-text th"), []);
        await readGlyphs("numeric-headings");
        assert.deepEqual(await getReader().listTexts("#guide-text th"), []);
        await readGlyphs("table-and-note");
        assert.deepEqual(await getReader().listTexts("#guide-text th"), []);
      });

      test("keeps generated prose with stray white space readable on a phone", async () => {
        for (const [seed, { prose }] of CONTEXTS.entries()) {
          const glyphs = await readGlyphs(`prose/${seed}`, 360);
          assert.ok(
            glyphs.every(({ isVisible }) => isVisible),
            prose.text,
          );
          const fontSizes = await getReader().page.$$eval("#guide-text *", (elements) =>
            elements.map((element) => Number.parseFloat(getComputedStyle(element).fontSize)),
          );
          assert.ok(Math.min(...fontSizes) >= MIN_FONT_SIZE_PX, prose.text);
          if (!prose.hasAlignment) assert.deepEqual(await getReader().listTexts("#guide-text strong"), ["today"]);
        }
      });

      test("links a generated phone number exactly or not at all", async () => {
        let linkCount = 0;
        for (const [seed, { phones }] of CONTEXTS.entries()) {
          await getReader().openKey(`phones/${seed}`);
          const urlsByParagraph = await getReader().page.$$eval("#guide-text p", (paragraphs) =>
            paragraphs.map((paragraph) =>
              Array.from(paragraph.querySelectorAll("a"), (link) => {
                link.click();
                const url = document.getElementById("link-url")?.textContent;
                document.getElementById("link-cancel")?.click();
                return url;
              }),
            ),
          );
          assert.equal(urlsByParagraph.length, phones.length);
          for (const [index, { text, digits }] of phones.entries()) {
            for (const url of urlsByParagraph[index] ?? []) assert.equal(url, `tel:${digits}`, text);
          }
          linkCount += urlsByParagraph.flat().length;
        }
        assert.ok(linkCount >= CONTEXTS.length);
      });

      test("gives a line or a cell without letters the direction of its text", async () => {
        const glyphs = await readGlyphs("numbers-only");
        for (const texts of [
          ["1", " - ", "2"],
          ["12", " – ", "250"],
        ]) {
          assertLineOrder(
            glyphs,
            texts.map((text) => ({ text, isValue: true })),
            "rtl",
            "numbers-only",
          );
        }
      });

      test("drops no character between two digits", async () => {
        for (const [key, [, expected]] of Object.entries(DRAWN_TEXTS)) {
          const glyphs = await readGlyphs(key);
          assert.equal(readDrawnText(glyphs, glyphs), expected);
        }
      });

      test("breaks a line at a separator in a title, a field name and a character reference", async () => {
        await readGlyphs("separators");
        const glyphs = await listGlyphs(getReader(), "#guide");
        for (const digits of ["15", "26", "37"]) {
          const [first, second] = findGlyphs(glyphs, digits) as [Glyph, Glyph];
          assert.ok(!isOnSameLine(first, second), digits);
        }
      });

      test("keeps the indentation of lines", async () => {
        const glyphs = await readGlyphs("indented");
        const [adults = 0, morning = 0, evening = 0] = ["Adults", "morning", "evening"].map(
          (word) => findGlyphs(glyphs, word)[0]?.x,
        );
        assert.ok(adults + 10 < morning && morning + 10 < evening);
      });
    },
  );
});
