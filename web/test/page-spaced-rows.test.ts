// Rows that an author aligned with typed spaces. The reference is the browser's own drawing of the record.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { readOriginalWords, readPageWords } from "./support/drawn-words.js";
import { findOccurrences, type Glyph, listGlyphs } from "./support/glyphs.js";
import { describeRenderer } from "./support/renderer.js";
import { compareWords } from "./support/word-differences.js";

const HEADINGS = ["Infant", "Child", "Adult"];
/** Each dose, and the heading that it is below in the reference. */
const DOSES = [
  ["250 mg", "Child"],
  ["300 mg", "Adult"],
];

/** Returns a paragraph as Word saves it. A number in `parts` is a run of that many typed spaces. */
function createParagraph(parts: (string | number)[], paragraphStyle = "", runStyle = ""): string {
  const content = parts.map((part) =>
    typeof part === "string" ? part : `<span style='mso-spacerun:yes'>${"&nbsp;".repeat(part - 1)} </span>`,
  );
  return `<p class=MsoNormal style='${paragraphStyle}'><span style='${runStyle}'>${content.join("")}<o:p></o:p></span></p>`;
}

function createDocument(paragraphs: string[]): string {
  return `<html><head><style><!-- p.MsoNormal{margin:0in;font-size:11.0pt;font-family:"DejaVu Sans";} --></style>
    </head><body lang=EN-GB style='tab-interval:.5in'><div class=WordSection1>${paragraphs.join("\n")}</div></body></html>`;
}

const FIXED_WIDTH_ROWS = [
  ["Drug", 34, "Infant", 4, "Child", 5, "Adult"],
  ["Paracetamol suspension, sugar and colour free", 3, "250 mg"],
  ["Aspirin", 51, "300 mg"],
];
const PROPORTIONAL_HEADING = ["Infant", 12, "Child", 12, "Adult"];
const PROPORTIONAL_ROWS = [createParagraph(["Paracetamol", 43, "250 mg"]), createParagraph(["Aspirin", 71, "300 mg"])];
const RECORDS = {
  "a fixed-width font": FIXED_WIDTH_ROWS.map((parts) =>
    createParagraph(parts, "", 'font-family:"Courier New",monospace'),
  ),
  "a larger heading": [
    createParagraph(["Drug", 21, "Infant", 4, "Child", 4, "Adult"], "", "font-size:18.0pt"),
    ...PROPORTIONAL_ROWS,
  ],
  "an indented heading": [createParagraph(PROPORTIONAL_HEADING, "margin-left:2.0in"), ...PROPORTIONAL_ROWS],
  "a first-line indent": [
    createParagraph(PROPORTIONAL_HEADING, "margin-left:1.0in;text-indent:1.0in"),
    ...PROPORTIONAL_ROWS,
  ],
};

/** Returns each dose, and the heading that starts nearest to it. */
function pairDoses(glyphs: Glyph[]): (string | undefined)[][] {
  const getLeft = (text: string): number => findOccurrences(glyphs, text)[0]?.[0]?.x ?? assert.fail(text);
  return DOSES.map(([dose = ""]) => {
    const distances = HEADINGS.map((heading) => Math.abs(getLeft(heading) - getLeft(dose)));
    return [dose, HEADINGS[distances.indexOf(Math.min(...distances))]];
  });
}

describe("rows that typed spaces align", () => {
  describeRenderer((getTab) => {
    for (const [name, paragraphs] of Object.entries(RECORDS)) {
      test(`have each dose below the same heading as in a browser, with ${name}`, async () => {
        const { reader } = getTab();
        // One font for the page and the reference makes the test independent of the host's default fonts.
        const value = createDocument(paragraphs);
        await reader.page.evaluate(`document.body.style.fontFamily = "DejaVu Sans"`);
        const drawnPairs = [];
        for (const width of [390, 1200]) {
          drawnPairs.push(pairDoses(await getTab().drawGlyphs({ value, format: "html" }, width)));
        }
        await reader.page.evaluate(`document.documentElement.innerHTML = ${JSON.stringify(value)}`);
        assert.deepEqual(pairDoses(await listGlyphs(reader, "body")), DOSES, "the reference");
        assert.deepEqual(drawnPairs, [DOSES, DOSES]);
      });
    }

    // This asserts the behaviour of an open bug. A named proportional font has the same effect, but the tests have none.
    test("known bug: have a dose below another heading if CSS changes the widths of letters", async () => {
      const gap = "&nbsp;".repeat(3);
      const value = `<body style="font-family:sans-serif"><p style="text-transform:uppercase">h100 ${"little ".repeat(6)}${gap}h101${gap}h102
        <p>w103${"&nbsp;".repeat(69)}d104`;
      const [original, page] = [await readOriginalWords(getTab(), value), await readPageWords(getTab(), value, 360)];
      assert.deepEqual(compareWords(original, page).differences, ["d104 is below h102"]);
      assert.ok(page.every((word) => word.isFramed));
    });
  });
});
