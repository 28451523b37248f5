// Two records that differ only in what belongs to what are drawn differently.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { findOccurrences } from "./support/glyphs.js";
import { describeRenderer, type RendererTab, type TextRecord } from "./support/renderer.js";

const MIN_INDENT_PX = 8;

/** Returns how much further `Stop` is indented in `nested` than in `flat`. */
async function measureIndent(
  tab: RendererTab,
  format: TextRecord["format"],
  flat: string,
  nested: string,
): Promise<number> {
  const findLeft = async (value: string): Promise<number> =>
    findOccurrences(await tab.drawGlyphs({ value, format }), "Stop")[0]?.[0]?.x ?? assert.fail(value);
  return (await findLeft(nested)) - (await findLeft(flat));
}

describe("nested content", () => {
  describeRenderer((getTab) => {
    test("is indented in JSON at every level below the second", async () => {
      for (const depth of [1, 2, 5]) {
        const wrapFields = (fields: string): string => `${'{"a":'.repeat(depth)}{${fields}}${"}".repeat(depth)}`;
        const [flat, nested] = [wrapFields('"renal":{"dose":1},"Stop":2'), wrapFields('"renal":{"dose":1,"Stop":2}')];
        assert.ok((await measureIndent(getTab(), "json", flat, nested)) >= MIN_INDENT_PX, nested);
      }
    });

    test("is indented in Markdown's task lists, and in a list directly inside a list", async () => {
      for (const [flat = "", nested = ""] of [
        ["- [ ] Diabetes\n- [ ] Stop", "- [ ] Diabetes\n  - [ ] Stop"],
        ["- [ ] Diabetes\n\n- Stop", "- [ ] Diabetes\n\n  - Stop"],
        ["<ol><li>Adults</li><li>Stop</ol>", "<ol><li>Adults</li><ol><li>Stop</ol></ol>"],
      ]) {
        assert.ok((await measureIndent(getTab(), "markdown", flat, nested)) >= MIN_INDENT_PX, nested);
      }
    });

    test("has a smaller heading at each level", async () => {
      const value = [1, 2, 3, 4, 5, 6].map((level) => `<h${level}>Dose</h${level}>`).join("");
      for (const format of ["markdown", "html"] as const) {
        await getTab().drawRecord({ value, format });
        const sizes = await getTab().reader.page.$$eval("[data-rank]", (headings) =>
          headings.map((heading) => Number.parseFloat(getComputedStyle(heading).fontSize)),
        );
        assert.ok(
          sizes.length === 6 && sizes.every((size, index) => size < (sizes[index - 1] ?? 99) - 0.5),
          `${sizes}`,
        );
      }
    });
  });
});
