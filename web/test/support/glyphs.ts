// Reads where the browser drew each character.

import type { Reader } from "./reader.js";

export interface Glyph {
  character: string;
  x: number;
  y: number;
  /** Whether the character is inside the viewport's width and inside every ancestor that clips. */
  isVisible: boolean;
}

/** Returns the characters of the first element that matches `selector`, in document order and without white space. */
export function listGlyphs(reader: Reader, selector = "#guide-text"): Promise<Glyph[]> {
  return reader.page.$eval(selector, (root) => {
    const glyphs = [];
    const range = new Range();
    const walker = document.createTreeWalker(root, NodeFilter.SHOW_TEXT);
    while (walker.nextNode()) {
      const node = walker.currentNode as Text;
      if (node.parentElement?.matches(".scroll-notice")) continue;
      let [minX, maxX] = [0, document.documentElement.clientWidth];
      for (let element = node.parentElement; element; element = element.parentElement) {
        if (getComputedStyle(element).overflowX === "visible") continue;
        const { left, right } = element.getBoundingClientRect();
        [minX, maxX] = [Math.max(minX, left), Math.min(maxX, right)];
      }
      for (const { 0: character, index } of node.data.matchAll(/[^\s\p{Cf}]/gu)) {
        range.setStart(node, index);
        range.setEnd(node, index + character.length);
        // At a line break, a range also has an empty rectangle on the other line.
        const box = [...range.getClientRects()].find(({ width }) => width > 0) ?? new DOMRect();
        const isVisible = box.width > 0 && box.left >= minX - 0.5 && box.right <= maxX + 0.5;
        glyphs.push({ character, x: box.left + box.width / 2, y: box.top + box.height / 2, isVisible });
      }
    }
    return glyphs;
  });
}

/** Less than the height of a line, and more than the offset between two fonts on one line. */
const LINE_TOLERANCE_PX = 9;

export function isOnSameLine(first: Glyph, second: Glyph): boolean {
  return Math.abs(first.y - second.y) < LINE_TOLERANCE_PX;
}

/** Returns the glyphs of each occurrence of `text`. */
export function findOccurrences(glyphs: Glyph[], text: string): Glyph[][] {
  const characters = [...text.replaceAll(/\s/g, "")];
  return glyphs.flatMap((_, start) =>
    characters.every((character, index) => glyphs[start + index]?.character === character)
      ? [glyphs.slice(start, start + characters.length)]
      : [],
  );
}

/** Reads the visible glyphs in the area of `occurrence`, from left to right and then downwards. */
export function readDrawnText(glyphs: Glyph[], occurrence: Glyph[]): string {
  const lines: Glyph[][] = [];
  for (const glyph of occurrence.toSorted((first, second) => first.y - second.y)) {
    const line = lines.at(-1);
    if (line?.[0] && isOnSameLine(line[0], glyph)) line.push(glyph);
    else lines.push([glyph]);
  }
  return lines
    .flatMap((line) => {
      const [minX, maxX] = [Math.min(...line.map(({ x }) => x)), Math.max(...line.map(({ x }) => x))];
      return glyphs
        .filter((glyph) => glyph.isVisible && glyph.x >= minX && glyph.x <= maxX)
        .filter((glyph) => line.some((other) => isOnSameLine(glyph, other)))
        .sort((first, second) => first.x - second.x);
    })
    .map(({ character }) => character)
    .join("");
}
