// Each value is drawn in the line, the column and the position that its source gives it.
// LAYOUT_SEED_COUNT sets the number of generated guides.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { listRuns } from "../src/renderer/grammar.js";
import VECTORS from "./grammar-vectors.json" with { type: "json" };
import { generateContext } from "./support/generated-contexts.js";
import { type Direction, generateLayout, type Part } from "./support/generated-layouts.js";
import { findOccurrences, type Glyph, isOnSameLine, listGlyphs, readDrawnText } from "./support/glyphs.js";
import { describeRenderer, type TextRecord } from "./support/renderer.js";

const LAYOUTS = Array.from({ length: Number(process.env.LAYOUT_SEED_COUNT ?? 72) }, (_, seed) => generateLayout(seed));
const CONTEXTS = Array.from({ length: LAYOUTS.length / 6 }, (_, seed) => generateContext(seed));
const MIN_FONT_SIZE_PX = 11;

/** A source, its format, and its drawn characters from left to right. */
const DRAWN_TEXTS: [string, TextRecord["format"], string][] = [
  ["![Give 2*5 ml, 3*daily](https://example.org/a.png)", "markdown", "Imagenotshown:Give2*5ml,3*daily"],
  ["The dose is 2*3*4 or 2**3**4 or 1~~2~~5 mg", "markdown", "Thedoseis2*3*4or2**3**4or1~~2~~5mg"],
  ["**Give 2`5 ml** or **7`5 ml**", "markdown", "Give2`5mlor7`5ml"],
  ["Give 1`2`5 or `2`5 mg", "markdown", "Give1`2`5or`2`5mg"],
  ["Give 2[5](tel:5) or [1](tel:1)*5* mg", "markdown", "Give2[5](tel:5)or[1](tel:1)*5*mg"],
  ["Take 2~3 tablets every 4~6 hours, ~5 ml~", "markdown", "Take2~3tabletsevery4~6hours,~5ml~"],
  ["Don`t and can`t", "text", "Don`tandcan`t"],
  ['{"dose_2_5": "daily", "mg": "a", "mmol": "b", "dose_mIU": "c"}', "json", "dose2_5dailymgammolbdosemIUc"],
  ['{"mrem": "a", "msv": "b", "mgPerKg": "c", "doseMbq": "d"}', "json", "mremamsvbmgPerKgcdoseMbqd"],
  ["Give 2&shy;5 mg or <b>2</b>&shy;<b>5</b> mg", "html", "Give2\ufffd5mgor2\ufffd5mg"],
  ["Week 1<b>\u200b</b>5 mg", "html", "Week1\ufffd5mg"],
  ...(["text", "markdown", "html"] as const).flatMap((format): [string, typeof format, string][] => [
    ["Give 5\u00ad10 mg at \u00ad20 °C", format, "Give5\ufffd10mgat-20°C"],
    ["Give 2\u00ad.5 mg or 0.\u00ad5 mg", format, "Give2\ufffd.5mgor0.\ufffd5mg"],
    ["Week 1\u200b5 mg, 2\u001e5 mg", format, "Week1\ufffd5mg,2\ufffd5mg"],
  ]),
];

/** Splits a line of grammar-vectors.json. */
function parseVector(line: string): Part[] {
  return line.split(/[{}]/).map((text, index) => ({ text, isValue: index % 2 === 1 }));
}

function findGlyphs(glyphs: Glyph[], text: string): Glyph[] {
  return findOccurrences(glyphs, text)[0] ?? assert.fail(`the page lacks ${JSON.stringify(text)}`);
}

function isBefore(first: Glyph, second: Glyph, direction: Direction): boolean {
  return direction === "ltr" ? first.x < second.x : first.x > second.x;
}

/** Returns the glyphs of the line. */
function assertLineOrder(glyphs: Glyph[], parts: Part[], direction: Direction, key: string): Glyph[] {
  const text = parts.map((part) => part.text).join("");
  const [lineGlyphs, label] = [findGlyphs(glyphs, text.replaceAll(/\p{Cf}/gu, "")), `${key}: ${JSON.stringify(text)}`];
  let offset = 0;
  for (const part of parts) {
    const characters = [...part.text.replaceAll(/[\s\p{Cf}]/gu, "")];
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

/**
 * `glyphs` start with the table. Every cell must precede all cells of later columns, and be above later rows. With
 * `isStacked`, it must instead be above the later cells of its row.
 */
function assertGrid(glyphs: Glyph[], table: string[][], direction: Direction, key: string, isStacked = false): void {
  const cells = table.flatMap((row, rowIndex) =>
    row.flatMap((text, columnIndex) =>
      text ? [{ text, rowIndex, columnIndex, glyphs: findGlyphs(glyphs, text) }] : [],
    ),
  );
  for (const cell of cells) {
    if (/\p{N}/u.test(cell.text)) assert.equal(readDrawnText(glyphs, cell.glyphs), cell.text.replaceAll(" ", ""), key);
    for (const other of cells) {
      const isInPosition = (first: Glyph, second: Glyph): boolean =>
        (cell.columnIndex >= other.columnIndex ||
          (isStacked ? cell.rowIndex !== other.rowIndex || first.y < second.y : isBefore(first, second, direction))) &&
        (cell.rowIndex >= other.rowIndex || first.y < second.y);
      const isCorrect = cell.glyphs.every((first) => other.glyphs.every((second) => isInPosition(first, second)));
      assert.ok(isCorrect, `${key}: ${cell.text} and ${other.text} are out of order`);
    }
  }
}

test("the grammar finds two readings in exactly the listed lines", () => {
  const hasTwoReadings = (line: string): boolean =>
    listRuns(line.replaceAll(/[{}]/g, ""), true).some(({ isAmbiguous }) => isAmbiguous);
  assert.deepEqual([...VECTORS.oneReading, ...VECTORS.twoReadings].filter(hasTwoReadings), VECTORS.twoReadings);
});

describe("the layout of a guide", () => {
  describeRenderer((getTab) => {
    const drawGlyphs = (record: TextRecord, width = 800) => getTab().drawGlyphs(record, width);
    const hasStackedRows = async () => (await getTab().reader.listTexts(".stack")).length > 0;

    test("follows the source in generated lines, titles and tables", async () => {
      for (const { key, direction, lines, titleParts, table, title, value, format, hasTabs } of LAYOUTS) {
        const glyphs = await drawGlyphs({ title, value, format });
        let previousLine: Glyph[] = [];
        for (const parts of lines) {
          const line = assertLineOrder(glyphs, parts, direction, key);
          const isBelow = (glyph: Glyph): boolean =>
            previousLine.every((other) => other.y < glyph.y && !isOnSameLine(other, glyph));
          assert.ok(line.every(isBelow), `${key}: two lines are joined`);
          previousLine = line;
        }
        const tableGlyphs = glyphs.slice(glyphs.indexOf(previousLine.at(-1) ?? assert.fail()) + 1);
        assertGrid(tableGlyphs, table, direction, key, hasTabs && (await hasStackedRows()));
        assertLineOrder(await listGlyphs(getTab().reader, "#guide-title"), titleParts, direction, `title of ${key}`);
      }
    });

    test("keeps every cell in its column on a phone, and visible unless a notice says to scroll", async () => {
      const { reader } = getTab();
      for (const { key, direction, lines, table, value, format } of LAYOUTS.filter((_, seed) => seed % 5 < 2)) {
        const glyphs = await drawGlyphs({ value, format }, 360);
        const lastGlyph = findGlyphs(glyphs, (lines.at(-1) ?? []).map(({ text }) => text).join("")).at(-1);
        const tableGlyphs = glyphs.slice(glyphs.indexOf(lastGlyph ?? assert.fail()) + 1);
        const hasNotice = (await reader.listTexts(".scroll-notice + [tabindex]")).length > 0;
        assert.ok(
          glyphs.every((glyph) => glyph.isVisible || (hasNotice && tableGlyphs.includes(glyph))),
          key,
        );
        assertGrid(
          tableGlyphs.map((glyph) => ({ ...glyph, isVisible: true })),
          table,
          direction,
          key,
          await hasStackedRows(),
        );
      }
    });

    test("keeps neighbouring values of a right-to-left line in reading order", async () => {
      for (const line of [...VECTORS.oneReading, ...VECTORS.twoReadings]) {
        for (const format of ["text", "markdown"] as const) {
          const glyphs = await drawGlyphs({ value: line.replaceAll(/[{}]/g, ""), format });
          assertLineOrder(glyphs, parseVector(line), "rtl", format);
          // Each piece of a line with two readings starts a line, unless a right-to-left word precedes it.
          const lineCount = glyphs.filter(
            (glyph, index) => !glyphs.slice(0, index).some((other) => isOnSameLine(other, glyph)),
          ).length;
          const breakCount = VECTORS.twoReadings.includes(line) ? line.match(/\}\P{L}*?\{/gu)?.length : 0;
          // So does a dash after a piece that starts with a digit.
          const dashCount = breakCount && line.match(/\{\d[^{}]*\} \p{Pd} (?=\{)/gu)?.length;
          assert.equal(lineCount - 1, (breakCount ?? 0) + (dashCount ?? 0), line);
        }
      }
    });

    test("draws no dash of a right-to-left range where the sign of its first number would be", async () => {
      for (const value of ["يحفظ في درجة 2 - 8 °C", "ילדים 5 mg – 10 mg", "خذ 1 + 2 قرص"]) {
        const glyphs = await drawGlyphs({ value });
        const sign = glyphs.find(({ character }) => /[-–+]/.test(character)) ?? assert.fail();
        assert.deepEqual(
          glyphs.filter((glyph) => isOnSameLine(glyph, sign)),
          [sign],
          value,
        );
      }
    });

    test("breaks no line inside a number that ends a long word", async () => {
      for (const [prefix, number = ""] of [
        ["12.5mg/kg/dose,max", "1000mg"],
        ["hydrochlorothiazide", "12.5mg"],
      ]) {
        for (let length = 0; length < 20; length += 2) {
          const value = JSON.stringify({ drug: { dose: `${"x".repeat(length)}${prefix}${number}` } });
          const [first = assert.fail(), ...others] = findGlyphs(await drawGlyphs({ value, format: "json" }), number);
          assert.ok(
            others.every((glyph) => isOnSameLine(first, glyph)),
            value,
          );
        }
      }
    });

    test("gives a phrase in the other direction a line of its own, if a number could touch the wrong end", async () => {
      for (const lines of [
        ["ילדים", "500 mg every 8 hours", "למבוגרים"],
        ["هاتف:", "1 Panadol 222-1222", "مجانا"],
        ["اليوم", "1 Panadol 500 mg", "فقط"],
        ["Give 5 mg", "للأطفال أو للبالغين", "10 mg"],
      ]) {
        const glyphs = await drawGlyphs({ value: lines.join(" ") });
        const lineGlyphs = lines.map((line) => findGlyphs(glyphs, line));
        for (const [index, [first = assert.fail(), ...others]] of lineGlyphs.entries()) {
          assert.ok(others.every((glyph) => isOnSameLine(first, glyph)));
          if (!/^\p{Lo}/u.test(first.character)) {
            assert.equal(readDrawnText(glyphs, [first, ...others]), lines[index]?.replaceAll(" ", ""));
          }
          assert.ok(first.y > (lineGlyphs[index - 1]?.[0]?.y ?? 0) + 10, lines.join(" "));
        }
      }
    });

    test("keeps on one line the numbers whose order the author has marked", async () => {
      for (const [value, expectedText] of [
        ['الأدرينالين <span dir="ltr">1 : **1000**</span> فقط', "1:1000"],
        ["עד גיל 12 &rlm;– 250 יחידות", "250–12"],
        ["هاتف [800 4673](tel:8004673) فقط", "8004673"],
      ] as const) {
        const glyphs = await drawGlyphs({ value, format: "markdown" });
        const digits = glyphs.filter(({ character }) => /\d/.test(character));
        assert.equal(readDrawnText(glyphs, digits), expectedText);
      }
    });

    test("has the direction of the declared language throughout", async () => {
      const value = "Ibuprofen بجرعة 5-10 ملغ\n\n- Paracetamol 500 mg قرص\n\n2 tablets every 8 hours, not more than 6.";
      const glyphs = await drawGlyphs({ value, format: "markdown", language: "ar" });
      for (const line of [
        "{Ibuprofen} بجرعة {5-10} ملغ",
        "{Paracetamol 500 mg} قرص",
        "{2 tablets every 8 hours, not more than 6.}",
      ]) {
        assertLineOrder(glyphs, parseVector(line), "rtl", "ar");
      }
      assert.equal(await getTab().reader.page.$eval("#guide-text > *", (root) => root.getAttribute("lang")), "ar");
      const parts = parseVector("بنادول{ is }{5 mg}").slice(1);
      assertLineOrder(await drawGlyphs({ value: "بنادول is 5 mg", language: "en" }), parts, "ltr", "en");
    });

    test("takes no direction and no number from the text that it adds", async () => {
      const value = "> [!WARNING]\n> الجرعة 500 mg[^1] فقط\n\n![](a.png) الجرعة 20 ملغ\n\n[^1]: نص";
      const glyphs = await drawGlyphs({ value, format: "markdown" });
      assertLineOrder(glyphs, parseVector("الجرعة {500 mg}[1] فقط"), "rtl", "alert");
      assert.deepEqual(await getTab().reader.listTexts(".tpir-break"), []);
      assertLineOrder(glyphs, parseVector("الجرعة {20} ملغ"), "rtl", "image");
    });

    test("keeps values whole on both sides of a line separator in right-to-left text", async () => {
      const lines = ["الجرعة {4 000 mg}", "{250-500 IU} يوميا {-20 °C}", "{12 500} ملغ"];
      const text = lines.join("\u2028").replaceAll(/[{}]/g, "");
      await drawGlyphs({ title: text, value: text, format: "markdown" });
      for (const selector of ["#guide-title", "#guide-text"]) {
        const glyphs = await listGlyphs(getTab().reader, selector);
        for (const line of lines) assertLineOrder(glyphs, parseVector(line), "rtl", selector);
      }
    });

    test("draws a generated value whole, whatever words surround it", async () => {
      for (const { lines } of CONTEXTS) {
        const glyphs = await drawGlyphs({ value: lines.map(({ text }) => text).join("\n\n") });
        for (const { text, expectedValue } of lines) {
          const valueGlyphs = findGlyphs(glyphs, expectedValue);
          // A separator before a line break ends its right-to-left line, so it is left of the piece that it follows.
          const lineEnds = valueGlyphs.filter(
            (glyph, index) =>
              /[:,=/+-]/.test(glyph.character) &&
              !text.startsWith("Give") &&
              !isOnSameLine(glyph, valueGlyphs[index + 1] ?? glyph),
          );
          const otherGlyphs = valueGlyphs.filter((glyph) => !lineEnds.includes(glyph));
          assert.equal(
            readDrawnText(glyphs, otherGlyphs),
            otherGlyphs.map(({ character }) => character).join(""),
            text,
          );
          for (const separator of lineEnds) {
            const line = otherGlyphs.filter((glyph) => isOnSameLine(glyph, separator));
            // There, a dash or a plus would look like the sign of a number, so it has a line of its own.
            const isAlone = /[+-]/.test(separator.character) && /^\d/.test(expectedValue);
            assert.equal(line.length === 0, isAlone, text);
            assert.ok(separator.isVisible && line.every(({ x }) => x > separator.x), text);
          }
        }
      }
    });

    test("keeps each generated dose under its heading beside a column without one", async () => {
      for (const { schedule } of CONTEXTS) {
        for (const width of [800, 360]) {
          const glyphs = await drawGlyphs({ value: schedule.text }, width);
          const tabCount = (await getTab().reader.listTexts(".tab")).length;
          // An empty cell gives two tabs in a row, which have two readings. The reader can then count every tab.
          if (schedule.text.includes("\t")) assert.equal(tabCount, schedule.text.split("\t").length - 1);
          else
            assertGrid(
              glyphs.map((glyph) => ({ ...glyph, isVisible: true })),
              schedule.rows,
              "ltr",
              schedule.text,
            );
        }
      }
      await getTab().reader.checkAppearance("aligned-source");
    });

    test("keeps generated prose with stray white space readable on a phone", async () => {
      for (const { prose } of CONTEXTS) {
        for (const value of [prose, prose.replace("\n", "\n\n"), prose.replace("\n", " ")]) {
          const glyphs = await drawGlyphs({ value }, 360);
          // One line cannot be a table. Two lines with gaps may be, and then do not wrap.
          const hasNotice = value.includes("\n") && (await getTab().reader.listTexts(".scroll-notice")).length > 0;
          assert.ok(hasNotice || glyphs.every(({ isVisible }) => isVisible), value);
          const fontSizes = await getTab().reader.page.$$eval("#guide-text *", (elements) =>
            elements.map((element) => Number.parseFloat(getComputedStyle(element).fontSize)),
          );
          assert.ok(Math.min(...fontSizes) >= MIN_FONT_SIZE_PX, value);
        }
      }
    });

    test("gives a line or a cell without letters the direction of its text", async () => {
      for (const record of [
        { value: "اليوم والجرعة\n1 - 2\n\nالدواء\tالجرعة\nبنادول\t12 – 250" },
        { value: "اليوم\n\n1 - 2\n\n|الدواء|الجرعة|\n|-|-|\n|بنادول|12 – 250|", format: "markdown" as const },
      ]) {
        const glyphs = await drawGlyphs(record);
        for (const line of ["{1} - {2}", "{12} – {250}"]) assertLineOrder(glyphs, parseVector(line), "rtl", "numbers");
      }
    });

    test("drops no character between two digits", async () => {
      for (const [value, format, expected] of DRAWN_TEXTS) {
        const glyphs = await drawGlyphs({ value, format });
        assert.equal(readDrawnText(glyphs, glyphs), expected);
      }
    });

    test("breaks a line at a separator in a title, a field name and a character reference", async () => {
      for (const record of [
        { title: "Week 1\r5 mg", value: '{"Week 2\\u20286 mg": "Week 3\\f7 mg"}' },
        { title: "Week 1\v5 mg", value: "Week 2\u20286 mg, week 3&#12;7 mg", format: "markdown" as const },
        { title: "Week 1\u00855 mg", value: "Week 2\f6 mg, week 3&#x2029;7 mg", format: "html" as const },
      ]) {
        await drawGlyphs(record);
        const glyphs = await listGlyphs(getTab().reader, "#guide");
        for (const digits of ["15", "26", "37"]) {
          const [first, second] = findGlyphs(glyphs, digits) as [Glyph, Glyph];
          assert.ok(!isOnSameLine(first, second), `${digits} in ${record.value}`);
        }
      }
    });

    test("keeps the indentation of lines", async () => {
      const glyphs = await drawGlyphs({ value: "Adults\n  morning\n\tevening\nChildren" });
      const [adults = 0, morning = 0, evening = 0] = ["Adults", "morning", "evening"].map(
        (word) => findGlyphs(glyphs, word)[0]?.x,
      );
      assert.ok(adults + 10 < morning && morning + 10 < evening);
    });
  });
});
