// A value is drawn whole, whatever invisible marks or inline elements split it.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { type Glyph, readDrawnText } from "./support/glyphs.js";
import { createItemPicker } from "./support/random.js";
import { describeRenderer, type TextRecord } from "./support/renderer.js";

const GENERATED_CASE_COUNT = 160;

/** A source, its format, and its drawn value from left to right. */
const SPLIT_VALUES: [string, TextRecord["format"], string][] = [
  ["الجرعة 250\u200f-500 ملغ", "text", "250-500"],
  ["מינון 1\u200f-2 טבליות", "text", "1-2"],
  ["מינון 1-\u200f2 טבליות", "text", "1-2"],
  ["מינון 2.\u200f5 טבליות", "text", "2.5"],
  ["الجرعة ١\u061c-٢ ملغ", "text", "١-٢"],
  ["الجرعة \u2066250\u2069-500 ملغ", "text", "250-500"],
  ["يحفظ عند -\u200b20 فقط", "text", "-20"],
  ["מינון 12&rlm;–250 טבליות", "markdown", "12–250"],
  ["الجرعة <span dir=ltr>250</span>-500", "html", "250-500"],
  ["الجرعة <bdi>1</bdi>-2 ملغ", "html", "1-2"],
  ["الجرعة <u dir=ltr>1</u><i></i>-2 ملغ", "html", "1-2"],
  ["<span dir=RTL>الجرعة 2</span><span dir=RTL>50 ملغ</span>", "html", "250"],
  ["<span dir=RTL>الجرعة 2</span><span dir=RTL>.5 ملغ</span>", "html", "2.5"],
  ["<span dir=RTL>الجرعة 4</span><b><span dir=RTL> 000 ملغ</span></b>", "html", "4000"],
  ["الجرعة <span dir=ltr>4 </span><span dir=ltr>000</span> ملغ", "html", "4000"],
  ["الجرعة 4<span dir=RTL></span> 000 ملغ", "html", "4000"],
  ["ב-<span dir=ltr>1 : 1000</span> בלבד", "html", "1:1000"],
];
const VALUES = ["250-500", "1–2", "2.5", "-20°C", "120/80", "1:1000", "0.5-1.5mg", "١٢-٢٥", "5mg/kg", "95%", "1,000"];
const MARKS = ["\u200f", "\u200e", "\u061c", "\u200b", "\u2060", "\u200f\u200e"];
const CONTROL_PAIRS = [
  "\u2066@\u2069",
  "\u2067@\u2069",
  "\u2068@\u2069",
  "\u202a@\u202c",
  "\u202b@\u202c",
  "\u202e@\u202c",
];
const ELEMENTS = [
  "<bdi>@</bdi>",
  "<span dir=ltr>@</span>",
  "<b dir=rtl>@</b>",
  "<u dir=auto>@</u>",
  "<bdo dir=ltr>@</bdo>",
];

/** Splits a value at a seeded offset, with a mark or with a pair around the text on one side or on both. */
function generateSplitValue(seed: number): [string, TextRecord["format"], string] {
  const pickItem = createItemPicker(`split/${seed}`);
  const value = pickItem(VALUES);
  const offset = pickItem(Array.from(value.slice(1), (_, index) => index + 1));
  const format = pickItem(["text", "html"] as const);
  const enclose = (text: string): string =>
    pickItem(format === "html" ? [...ELEMENTS, ...ELEMENTS, ...CONTROL_PAIRS] : CONTROL_PAIRS).replace("@", text);
  const [head, tail] = [value.slice(0, offset), value.slice(offset)];
  const source = pickItem([
    head + pickItem(MARKS) + tail,
    enclose(head) + tail,
    head + enclose(tail),
    enclose(head) + enclose(tail),
  ]);
  return [`${pickItem(["الجرعة", "מינון"])} ${source} ${pickItem(["فقط", "ביום"])}`, format, value];
}

function readValue(glyphs: Glyph[], expected: string): string {
  const valueGlyphs = glyphs.filter(({ character }) => expected.includes(character));
  // An invisible character between two digits is drawn.
  return readDrawnText(glyphs, valueGlyphs).replaceAll("\ufffd", "");
}

describe("a value that marks or elements split", () => {
  describeRenderer((getTab) => {
    const listWrongValues = async (cases: typeof SPLIT_VALUES): Promise<string[]> => {
      const wrongValues = [];
      for (const [index, [value, format, expected]] of cases.entries()) {
        const glyphs = await getTab().drawGlyphs({ value, format, language: index % 4 === 3 ? undefined : "ar" });
        const drawn = readValue(glyphs, expected);
        if (drawn !== expected) wrongValues.push(`${drawn} for ${encodeURI(value)}`);
      }
      return wrongValues;
    };

    test("is drawn whole in the listed cases", async () => {
      assert.deepEqual(await listWrongValues(SPLIT_VALUES), []);
    });

    test("is drawn whole in generated cases", async () => {
      const cases = Array.from({ length: GENERATED_CASE_COUNT }, (_, seed) => generateSplitValue(seed));
      assert.deepEqual(await listWrongValues(cases), []);
    });

    test("is two values if the author separates them beside a space", async () => {
      for (const value of ["גיל 12 &rlm;250 יחידות", "גיל <span dir=ltr>12</span> <span dir=ltr>250</span> יחידות"]) {
        assert.equal(readValue(await getTab().drawGlyphs({ value, format: "html" }), "12250"), "25012");
      }
    });
  });
});
