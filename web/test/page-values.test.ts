// Every sign, digit and unit of a value is visible, in order. These tests read the drawn positions, because the text
// of the document can be right while the screen is wrong.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { generateGuide } from "./support/generated-guides.js";
import { findOccurrences, listGlyphs, readDrawnText } from "./support/glyphs.js";
import type { Reader } from "./support/reader.js";
import { describeRenderer } from "./support/renderer.js";

const GENERATED_GUIDES = Array.from({ length: 24 }, (_, seed) => generateGuide(seed));

/** By key: the paragraphs of an undeclared record, in which braces enclose what must be drawn whole and from left to right. */
const EXAMPLES = {
  directions: [
    "خذ {2 x 500 mg} يوميا.",
    "الشراب {120 mg/5 mL} للأطفال.",
    "الحد الأقصى {4 000 mg} يوميا.",
    "يحفظ عند {-20 °C} فقط.",
    "الطوارئ {0800-123-456} مجانا.",
    "فصيلة الدم {AB-} فقط.",
    "Give الباراسيتامول {250-500 mg daily}",
    "سطر أول\n{≥5 000 daily}",
    "\u202e{750 mg}\u202c",
  ],
  asterisks: [
    "{(weight in kg)*15 mg*(doses per day)}",
    "{Aspirin 75 mg (*) or clopidogrel 75 mg (*)}",
    "الوزن{*}الجرعة*العدد",
    "{体重*15mg*回数}",
    "{2 *3* 4}",
    "{(a)**2 + (b)**2}",
  ],
  markers: [
    "{+ 2.5 dioptres}",
    "{- 2.5 dioptres}",
    "{Rh factor\n-}",
    "{12500. That is the daily limit.}",
    "{Protein\n\n+}",
    "{007. Agent}",
    "{+3.5 %} يوميا",
    "Then\n\n{5) 2 mg}",
  ],
  "one-line": ["{T-score:   - 2.5}"],
};

/** By key: a line, and its parts from left to right. */
const ORDERED_LINES = {
  "two-drugs": ["Give باراسيتامول 500 mg or ايبوبروفين 200 mg", "Give", "باراسيتامول", "500", "ايبوبروفين", "200"],
  range: ["من 5 ملغ - 10 غرام", "غرام", "10", "-", "ملغ", "5"],
  "hebrew-prefix": ["כ-500 ביום", "ביום", "500", "-", "כ"],
};

async function assertDrawnInOrder(reader: Reader, values: string[], label: string): Promise<void> {
  const glyphs = await listGlyphs(reader);
  const drawnValues = values.map((value) => readDrawnText(glyphs, findOccurrences(glyphs, value)[0] ?? []));
  const expectedValues = values.map((value) => value.replaceAll(/\s/g, ""));
  assert.deepEqual({ [label]: drawnValues }, { [label]: expectedValues });
  assert.deepEqual(
    glyphs.filter(({ isVisible }) => !isVisible),
    [],
  );
}

describe("the values in a guide", () => {
  describeRenderer((getTab) => {
    for (const [key, paragraphs] of Object.entries(EXAMPLES)) {
      test(`are drawn as written in the example "${key}"`, async () => {
        await getTab().drawRecord({ value: paragraphs.join("\n\n").replaceAll(/[{}]/g, "") });
        const values = paragraphs.map((paragraph) => /\{(.*)\}/s.exec(paragraph)?.[1] ?? assert.fail());
        await getTab().reader.checkAppearance(`values-${key}`);
        await assertDrawnInOrder(getTab().reader, values, key);
      });
    }

    test("stay beside the words that they belong to", async () => {
      for (const [value = "", ...parts] of Object.values(ORDERED_LINES)) {
        const glyphs = await getTab().drawGlyphs({ value }, 700);
        const getX = (part: string) => findOccurrences(glyphs, part)[0]?.[0]?.x ?? assert.fail(part);
        assert.deepEqual(
          parts.toSorted((first, second) => getX(first) - getX(second)),
          parts,
        );
      }
    });

    test("are visible and in order in generated guides", async () => {
      for (const { key, value, format, expectedValues } of GENERATED_GUIDES) {
        await getTab().drawRecord({ value, format });
        // page-tables.test.ts checks that scrolling shows each cell of a table that is wider than a phone.
        const hasWideTable = (await getTab().reader.listTexts(".scroll-notice + .table")).length > 0;
        if (hasWideTable) await getTab().drawRecord({ value, format }, 800);
        await assertDrawnInOrder(getTab().reader, expectedValues, key);
      }
    });
  });
});
