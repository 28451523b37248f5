// No number is drawn beside another item's label, or below another column's heading.
// SEQUENCE_SEED_COUNT sets the number of generated guides.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { describeInBrowsers, useServedPage } from "./support/deployment.js";
import type { Direction } from "./support/generated-layouts.js";
import { generateSequence, type Item, listDetachedRowGuides } from "./support/generated-sequences.js";
import { findOccurrences, type Glyph, isOnSameLine, listGlyphs } from "./support/glyphs.js";

const LINE_COUNT = 50;
const SEQUENCE_GUIDES = Array.from({ length: Number(process.env.SEQUENCE_SEED_COUNT ?? 9) }, (_, seed) => {
  const direction: Direction = seed % 3 === 2 ? "ltr" : "rtl";
  const lines = Array.from({ length: LINE_COUNT }, (_, index) =>
    generateSequence(seed * LINE_COUNT + index, direction),
  );
  return { key: `sequences/${seed}`, direction, lines };
});
const DETACHED_ROW_GUIDES = listDetachedRowGuides().map((value, index) => ({ key: `detached/${index}`, value }));

const NOTE = "\n\nTake with food.\nNever crush.\n\n";
const WIDE_TABLE = "Drug         Child    Adult    Max\nParacetamol  250 mg   1 g      4 g";
const AGE_TABLE = "Age          18 years or more  1-3 years\nDose         400 mg            100 mg";
const DAILY_ROW = "Daily        1200 mg           300 mg";
const TABBED_TABLE = "Drug\t\tChildren\tAdults\nParacetamol\t250 mg\t\t1000 mg";
/** By key: a source, and the label of its "1200 mg", or the symbols in that line if it must have no label. */
const LATER_ROWS = {
  "after-narrower-table": [WIDE_TABLE + NOTE + AGE_TABLE + NOTE + DAILY_ROW, "␣␣"],
  "after-equally-wide-table": [
    `Drug     Child               Adult\nASA      250 mg              1 g${NOTE}` +
      `Age of the patient           2 years    18 years\nDose                         100 mg     400 mg${NOTE}` +
      "Daily                                   1200 mg",
    "C",
  ],
  "after-adjacent-tables": [`${WIDE_TABLE}\n\n${AGE_TABLE}\nAlso   see below   the   note${NOTE}${DAILY_ROW}`, "␣␣"],
  "after-two-columns": [`Adults\tChildren\n1000 mg\t250 mg${NOTE}Daily limit for adults\t1200 mg`, "⇥"],
  "labelled-values": [`Adults\tChildren\n1000 mg\t250 mg${NOTE}Adults:\t1200 mg\nChildren:\t500 mg`, "D"],
  "labelled-value": [`Drug\tAdults\tChildren\nASA\t1 g\t250 mg${NOTE}Adults, daily limit:\t\t1200 mg`, "⇥⇥"],
  "inside-fence": [`\`\`\`\n${TABBED_TABLE}${NOTE}Aspirin\t\t\t\t1200 mg\n\`\`\``, "⇥⇥⇥⇥"],
  "indented-inside-fence": [`${WIDE_TABLE}${NOTE}\`\`\`\nAdults\n\t\t\t\t1200 mg\n\`\`\``, "⇥⇥⇥⇥"],
  "nested-inside-fence": [`${WIDE_TABLE}${NOTE}\`\`\`\nFever\n\tAdult\n\t\tDaily\n\t\t\t1200 mg\n\`\`\``, ""],
  "before-indented-note": [
    `${TABBED_TABLE}${NOTE}~~~\nAspirin\t\t\t\t1200 mg\n\nNotes:\n    - after meals\n~~~`,
    "⇥⇥⇥⇥",
  ],
  "rows-after-narrower-rows": [
    [
      "Drug         Children   Adults\nParacetamol  250 mg     1 g",
      "Shortest time between doses   4 h\nLongest time without advice   3 days",
      "Aspirin                 1200 mg\nIbuprofen    100 mg     400 mg",
    ].join(NOTE),
    "I",
  ],
};

/** Right-to-left lines. Each has parts that must be drawn on one line from the right, in the order of the braces. */
const ORDERED_LINES = [
  "לא ליטול {Aspirin}. {2} {כדורים} מספיקים",
  "לא ליטול {Aspirin}. {250 mg} {אקמול} מספיקים",
  "לא ליטול Aspirin Cardio. {2} - {3} {כדורים}",
  'לא ליטול "{Aspirin}." {250 mg} {אקמול}',
  "خذ {Panadol}: {500} {ملغ}",
  "خذ Vitamin B12 - {1000} {ميكروغرام}",
  "{אקמול} {250 mg}. {Aspirin} {אסור}",
  "{אספירין}  {max}.  {500 mg}",
];

function joinItems(items: Item[]): string {
  return items.map(({ text, separator }) => text + separator).join("");
}

/** Returns the indexes of the items that are drawn side by side, each pair ascending. Each item has one of `glyphs`. */
function listDrawnNeighbours(glyphs: Glyph[]): [number, number][] {
  return glyphs.flatMap((glyph, index): [number, number][] => {
    const [next] = glyphs
      .filter((other) => isOnSameLine(glyph, other) && other.x > glyph.x)
      .sort((left, right) => left.x - right.x);
    return next ? [[Math.min(index, glyphs.indexOf(next)), Math.max(index, glyphs.indexOf(next))]] : [];
  });
}

/** Returns whether the first and the last of the consecutive `items` may be drawn side by side. */
function canBeNeighbours(items: Item[], direction: Direction): boolean {
  if (items.length === 2) return true;
  const endKinds = [items[0]?.kind, items.at(-1)?.kind];
  // Only the far end of a phrase in the other script can touch an item that is not its stored neighbour.
  if (endKinds.filter((kind) => kind === "word").length !== 1) return false;
  return direction === "rtl" ? items.filter(({ kind }) => kind === "number").length < 2 : !endKinds.includes("number");
}

describe("the neighbours of a number", () => {
  const served = useServedPage([
    ...SEQUENCE_GUIDES.map(({ key, lines }) => ({ key, value: JSON.stringify(lines.map(joinItems)) })),
    ...DETACHED_ROW_GUIDES,
    ...Object.entries(LATER_ROWS).map(([key, [value]]) => ({ key, value })),
    ...ORDERED_LINES.map((line, index) => ({ key: `ordered/${index}`, value: line.replaceAll(/[{}]/g, "") })),
    { key: "empty-cell", value: "א\tב\tג\tד\nה\t1\t2\t3\n\nאחת\nשתיים\n\nאספירין\t\t500 mg" },
    { key: "two-sentences", value: "לילדים: Acamol 250 mg. Aspirin אסור" },
    { key: "spaced-cells", value: "אספירין  stop  500 mg" },
    {
      key: "narrower-table",
      value: "A\tB\tC\tD\nE\tF\tG\tH\n\nOne\nTwo\n\nAge           1-5 y   6-12 y\nMaximum dose  240 mg  500 mg",
    },
  ]);

  describeInBrowsers(
    () => served.url,
    (getReader) => {
      test("are its stored neighbours, whatever separates them", async () => {
        const failures: string[] = [];
        for (const [seed, { key, direction, lines }] of SEQUENCE_GUIDES.entries()) {
          await getReader().setWidth(seed % 2 === 0 ? 800 : 360);
          await getReader().openKey(key);
          const glyphs = await listGlyphs(getReader());
          const lineFailures = lines.flatMap((items) => {
            const firstGlyphs = items.map(({ text, separator }) => {
              const expectedText = (text + separator).replaceAll(/\s/g, "");
              const itemGlyphs = glyphs.splice(0, expectedText.length);
              assert.equal(
                itemGlyphs.map(({ character, isVisible }) => (isVisible ? character : "")).join(""),
                expectedText,
              );
              return itemGlyphs[0] ?? assert.fail();
            });
            return listDrawnNeighbours(firstGlyphs)
              .filter(([first, last]) => !canBeNeighbours(items.slice(first, last + 1), direction))
              .map((indexes) => `items ${indexes.join(" and ")} of ${JSON.stringify(joinItems(items))}`);
          });
          failures.push(...lineFailures);
        }
        assert.deepEqual(failures, []);
      });

      test("come from its own sentence, cell or table", async () => {
        const findFirstGlyphs = async (key: string, texts: [string, string]): Promise<[Glyph, Glyph]> => {
          await getReader().openKey(key);
          const glyphs = await listGlyphs(getReader());
          return texts.map((text) => findOccurrences(glyphs, text)[0]?.[0] ?? assert.fail(text)) as [Glyph, Glyph];
        };
        await getReader().setWidth(800);
        const [label, name] = await findFirstGlyphs("two-sentences", ["לילדים", "Aspirin"]);
        const [secondCell, thirdCell] = await findFirstGlyphs("spaced-cells", ["stop", "500"]);
        const [heading, dose] = await findFirstGlyphs("narrower-table", ["1-5", "240"]);
        assert.deepEqual(
          [isOnSameLine(label, name), secondCell.x > thirdCell.x, Math.abs(heading.x - dose.x) < 5],
          [false, true, true],
        );
      });

      test("include its right-to-left unit or label, in reading order", async () => {
        await getReader().setWidth(800);
        const failures: string[] = [];
        for (const [index, line] of ORDERED_LINES.entries()) {
          await getReader().openKey(`ordered/${index}`);
          const glyphs = await listGlyphs(getReader());
          const partGlyphs = [...line.matchAll(/\{(.*?)\}/g)].map(
            ([, text = ""]) => findOccurrences(glyphs, text)[0]?.[0] ?? assert.fail(text),
          );
          const isOrdered = partGlyphs.every((glyph, partIndex) =>
            partGlyphs.slice(0, partIndex).every((earlier) => isOnSameLine(earlier, glyph) && earlier.x > glyph.x),
          );
          if (!isOrdered) failures.push(line);
        }
        assert.deepEqual(failures, []);
      });

      test("include a column letter only from the latest table, and otherwise gap symbols", async () => {
        const actual: Record<string, string | null | undefined> = {};
        for (const key of Object.keys(LATER_ROWS)) {
          await getReader().openKey(key);
          actual[key] = await getReader().page.$$eval("#guide-text p", (paragraphs) => {
            const paragraph = paragraphs.find(({ textContent }) => textContent.includes("1200 mg"));
            const gaps = [...(paragraph?.querySelectorAll(".gap") ?? [])];
            const symbols = gaps.map((gap) => gap.getAttribute("data-symbol"));
            return (
              paragraph?.closest("dd")?.previousElementSibling?.textContent ?? symbols.join("").replaceAll(" ", "")
            );
          });
        }
        const expected = Object.entries(LATER_ROWS).map(([key, [, labelOrSymbols]]) => [key, labelOrSymbols]);
        assert.deepEqual(actual, Object.fromEntries(expected));
      });

      test("include the symbols of an empty cell on their stored side", async () => {
        await getReader().openKey("empty-cell");
        const [dose = assert.fail()] = findOccurrences(await listGlyphs(getReader()), "500")[0] ?? [];
        const gapX = await getReader().page.$eval("#guide-text .gap", (gap) =>
          Math.min(...[...gap.getClientRects()].filter(({ width }) => width > 0).map(({ x }) => x)),
        );
        assert.ok(gapX > dose.x);
      });

      test("include no other column's heading if its row is detached", async () => {
        for (const [index, { key, value }] of DETACHED_ROW_GUIDES.entries()) {
          await getReader().setWidth(index % 2 === 0 ? 360 : 800);
          await getReader().openKey(key);
          const { label, hasDelimiters } = await getReader().page.$$eval("#guide-text :is(p, td, th)", (blocks) => {
            const block = blocks.find(({ textContent }) => textContent.includes("4000"));
            const gap = block?.querySelector(".gap");
            const symbol = gap ? getComputedStyle(gap, "::before").content : "none";
            return {
              label: block?.closest("dd")?.previousElementSibling?.textContent,
              hasDelimiters: symbol !== "none" || /[|⇥]/.test(block?.closest("div")?.textContent ?? ""),
            };
          });
          if (label) assert.match(label, /^(?:Adults|[C-E])$/, value);
          else if (!hasDelimiters) {
            const glyphs = await listGlyphs(getReader());
            const getX = (text: string): number => findOccurrences(glyphs, text)[0]?.[0]?.x ?? assert.fail(value);
            assert.ok(Math.abs(getX("4000") - getX("Adults")) < 5, value);
          }
        }
      });
    },
  );
});
