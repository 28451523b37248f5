// A printed guide has all of its text, and no cell is cut at the edge of the paper.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { describeRenderer, type RendererTab, type TextRecord } from "./support/renderer.js";

const CELLS = Array.from({ length: 30 }, (_, index) => `Weight${index}kg`);
const TABLE = `<table><tr><th>${CELLS.join("<th>")}<tr>${"<td>12500mg".repeat(CELLS.length)}</table>`;
const WIDE_RECORDS: TextRecord[] = [
  { value: TABLE, format: "html" },
  { value: `<ul><li><details><summary>Children</summary>${TABLE}</details></ul>`, format: "html" },
  { value: `${CELLS.join("   ")}\n`.repeat(2), format: "text" },
];

/** Firefox's automation cannot emulate a medium, so the rules for print are made to apply to the screen. */
async function startPrinting(tab: RendererTab): Promise<void> {
  await tab.reader.page.evaluate(`dispatchEvent(new Event("beforeprint"));
    for (const rule of [...document.styleSheets].flatMap((sheet) => [...sheet.cssRules])) {
      if (rule.media?.mediaText === "print") rule.media.mediaText = "all";
    }`);
}

describe("a printed guide", () => {
  describeRenderer((getTab) => {
    test("fits each wide table to the paper", async () => {
      for (const record of WIDE_RECORDS) {
        await getTab().reader.page.reload();
        await getTab().drawRecord(record, 700);
        await startPrinting(getTab());
        const { width, scrollWidth } = await getTab().reader.page.$eval(".table, .columns", (block) => ({
          width: block.clientWidth,
          scrollWidth: block.scrollWidth,
        }));
        assert.ok(width > 600 && scrollWidth === width, `${scrollWidth} of ${width} px: ${record.value}`);
      }
    });

    test("has the text of a closed section, which is closed again afterwards", async () => {
      const { page } = getTab().reader;
      const value = "<details><summary>Children</summary>250 mg</details><details open><summary>Adults</details>";
      await getTab().drawRecord({ value, format: "html" });
      const listOpenStates = (): Promise<boolean[]> => page.$$eval("details", (list) => list.map(({ open }) => open));
      await startPrinting(getTab());
      assert.deepEqual(await listOpenStates(), [true, true]);
      await page.evaluate('dispatchEvent(new Event("afterprint"))');
      assert.deepEqual(await listOpenStates(), [false, true]);
    });
  });
});
