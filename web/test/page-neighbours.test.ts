// No number is drawn beside another item's label.
// SEQUENCE_SEED_COUNT sets the number of generated guides.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { Direction } from "./support/generated-layouts.js";
import { generateSequence, type Item } from "./support/generated-sequences.js";
import { type Glyph, isOnSameLine } from "./support/glyphs.js";
import { describeRenderer } from "./support/renderer.js";

const LINE_COUNT = 50;
const SEQUENCE_GUIDES = Array.from({ length: Number(process.env.SEQUENCE_SEED_COUNT ?? 9) }, (_, seed) => {
  const direction: Direction = seed % 3 === 2 ? "ltr" : "rtl";
  const lines = Array.from({ length: LINE_COUNT }, (_, index) =>
    generateSequence(seed * LINE_COUNT + index, direction),
  );
  return { direction, lines };
});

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
  describeRenderer((getTab) => {
    test("are its stored neighbours, whatever separates them", async () => {
      const failures: string[] = [];
      for (const [seed, { direction, lines }] of SEQUENCE_GUIDES.entries()) {
        const value = JSON.stringify(lines.map(joinItems));
        const glyphs = await getTab().drawGlyphs({ value }, seed % 2 === 0 ? 800 : 360);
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
  });
});
