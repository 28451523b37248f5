// Compares what carries a meaning in two drawings of a record.

import type { DrawnWord } from "./drawn-words.js";

/** A word in the original and on the page. */
type WordPair = [DrawnWord, DrawnWord];

export interface Comparison {
  /** Each has no frame or notice. */
  differences: string[];
  /** The pairs of words in different cells that share a line in the original, and have no frame on the page. */
  sharedLineCount: number;
  wordCount: number;
  framedWordCount: number;
}

export function compareWords(original: DrawnWord[], page: DrawnWord[]): Comparison {
  const listVisible = (words: DrawnWord[]): DrawnWord[] =>
    words.filter((word) => word.isVisible && /\d/.test(word.text));
  const [originalWords, pageWords] = [listVisible(original), listVisible(page)];
  const [expectedText, text] = [originalWords, pageWords].map((words) => words.map((word) => word.text).join(" "));
  const comparison = {
    differences: [] as string[],
    sharedLineCount: 0,
    wordCount: pageWords.length,
    framedWordCount: pageWords.filter((word) => word.isFramed).length,
  };
  if (text !== expectedText) return { ...comparison, differences: [`the words are ${text}, not ${expectedText}`] };
  const pairs = originalWords.map((word, index): WordPair => [word, pageWords[index] ?? word]);
  const { differences } = comparison;
  differences.push(...listMissingNotices(original, page), ...listMovedDoses(pairs));
  // A frame does not excuse text that is cut, or drawn over another cell.
  for (const { text, overflow } of pageWords) {
    if (overflow > 2) differences.push(`${text} extends ${overflow} px past an edge`);
  }
  const countLines = ({ cellIndex }: DrawnWord): number =>
    originalWords.filter((word) => word.cellIndex === cellIndex).length;
  const unframedPairs = pairs.filter(([, word]) => !word.isFramed);
  for (const [index, first] of unframedPairs.entries()) {
    for (const name of ["appearance", "borders"] as const) {
      const [expected, actual] = first.map((word) => word[name]);
      if (expected !== actual) differences.push(`${first[0].text} has the ${name} "${actual}", not "${expected}"`);
    }
    for (const second of unframedPairs.slice(index + 1)) {
      const names = [compareSizes, compareIndents, compareCells].map((compare) => compare(first, second));
      // A cell with one line belongs as a whole to all rows that it spans, and to another cell with one line.
      const wholeCells = [first[0], second[0]].filter((word) => countLines(word) === 1);
      const hasLines = wholeCells.length < 2 && !wholeCells.some((word) => word.spansRows);
      if (hasLines) names.push(compareLines(first, second));
      for (const name of names.filter(Boolean)) differences.push(`${first[0].text} and ${second[0].text} ${name}`);
      if (hasLines && areInOtherCells(first[0], second[0]) && measureLineDistance(first[0], second[0]) < 0.25)
        comparison.sharedLineCount++;
    }
  }
  return comparison;
}

/** Hidden words and icons need a notice between their visible neighbours, or directly after their table. */
function listMissingNotices(original: DrawnWord[], page: DrawnWord[]): string[] {
  const isShown = (word: DrawnWord): boolean => word.isVisible && word.text !== "icon";
  const hasNoticeAfter = (previous: DrawnWord | undefined): boolean =>
    page.slice(page.findIndex(({ text }) => text === previous?.text) + 1).find(isShown)?.text === "notice";
  return original.flatMap((word, index) => {
    if (isShown(word)) return [];
    const lastOfTable = original.findLastIndex(({ tableIndex }) => tableIndex === word.tableIndex);
    const ends = word.tableIndex < 0 ? [index] : [index, lastOfTable + 1];
    return ends.some((end) => hasNoticeAfter(original.slice(0, end).findLast(isShown)))
      ? []
      : [`${word.text} has no notice`];
  });
}

/** A frame does not excuse this difference. A dose that is about halfway between two headings has neither. */
function listMovedDoses(pairs: WordPair[]): string[] {
  const headings = pairs.filter(([{ text }]) => text.startsWith("h"));
  return pairs
    .filter(([{ text }]) => text.startsWith("d"))
    .flatMap((dose) => {
      const sortHeadings = (side: 0 | 1): { text: string; distance: number }[] =>
        headings
          .map((heading) => ({ text: heading[0].text, distance: Math.abs(heading[side].left - dose[side].left) }))
          .sort((first, second) => first.distance - second.distance);
      const [[expected, next], [actual]] = [sortHeadings(0), sortHeadings(1)];
      const isClear = (next?.distance ?? 0) - (expected?.distance ?? 0) > 12;
      return isClear && actual?.text !== expected?.text ? [`${dose[0].text} is below ${actual?.text}`] : [];
    });
}

/** A table that does not fit shrinks as a whole, so only words of one table, or of none, are compared. */
function compareSizes([first, firstDrawn]: WordPair, [second, secondDrawn]: WordPair): string {
  const ratio = first.fontSize / second.fontSize / (firstDrawn.fontSize / secondDrawn.fontSize);
  return first.tableIndex === second.tableIndex && Math.abs(ratio - 1) > 0.05 ? "have another ratio of sizes" : "";
}

function compareIndents([first, firstDrawn]: WordPair, [second, secondDrawn]: WordPair): string {
  if (!first.text.startsWith("p") || !second.text.startsWith("p")) return "";
  const [expected, actual] = [first.left - second.left, firstDrawn.left - secondDrawn.left];
  const isKept = Math.abs(expected) < 12 ? Math.abs(actual) < 14 : actual / expected > 0.3;
  return isKept ? "" : `are indented by ${actual} px, not ${expected} px`;
}

function areInOtherCells(first: DrawnWord, second: DrawnWord): boolean {
  return first.tableIndex >= 0 && first.tableIndex === second.tableIndex && first.cellIndex !== second.cellIndex;
}

function compareCells([first, firstDrawn]: WordPair, [second, secondDrawn]: WordPair): string {
  if (!areInOtherCells(first, second)) return "";
  const describeCells = (one: DrawnWord, other: DrawnWord): string => {
    const [box, otherBox] = [one.cellBox, other.cellBox];
    if (!box || !otherBox) return "";
    const sharesColumn = Math.min(box.right, otherBox.right) - Math.max(box.left, otherBox.left) > 3;
    const sharesRow = Math.min(box.bottom, otherBox.bottom) - Math.max(box.top, otherBox.top) > 3;
    return JSON.stringify({ sharesColumn, sharesRow, hasEqualBorders: one.cellBorders === other.cellBorders });
  };
  const [expected, actual] = [describeCells(first, second), describeCells(firstDrawn, secondDrawn)];
  return expected === actual ? "" : `are in cells with ${actual}, not ${expected}`;
}

/** Returns the vertical distance of two words, in heights of their text. */
function measureLineDistance(first: DrawnWord, second: DrawnWord): number {
  return Math.abs(first.middle - second.middle) / Math.max(first.height, second.height);
}

function compareLines([first, firstDrawn]: WordPair, [second, secondDrawn]: WordPair): string {
  if (!areInOtherCells(first, second)) return "";
  const [expected, actual] = [measureLineDistance(first, second), measureLineDistance(firstDrawn, secondDrawn)];
  if (expected < 0.25 && actual > 0.75) return "no longer share a line";
  return expected > 0.75 && actual < 0.25 ? "now share a line" : "";
}
