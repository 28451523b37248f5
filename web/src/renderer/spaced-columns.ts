// Columns that a word processor aligned with tabs or no-break spaces. A line that wraps puts a dose under another
// heading. Runs of spaces that differ in length declare positions, so their lines do not wrap. Tabs, and runs that are all
// alike, declare only an order, so each field gets a line of its own.

import { EM_SPACE } from "./characters.js";
import type { TextRange } from "./grammar.js";
import { applyEdits, INLINE_SELECTOR, type InlineText, readInlineText, type TextEdit } from "./inline-text.js";
import { createSpacedRows, type SpacedLine, wrapSpacedRows } from "./spaced-rows.js";
import { PAGE_COLUMN_COUNT } from "./text.js";

/** A bullet or the number of a list's item. The gap after it starts no column. */
const LIST_MARKER_PATTERN = /^\s*(?:[^\s\p{L}\p{N}]|o|\(?(?:[\d.]*\d|\p{L}|[ivx]{2,4})[.)]|\[\d+\])$/iu;
const TAB_SYMBOL = "⇥";
/** Google Docs saves a tab as this many no-break spaces. A longer run, which may skip a column, gets more symbols. */
const SPACES_PER_TAB = 8;

export type MarkupFormat = "html" | "markdown";

interface Gap extends TextEdit {
  startsLine: boolean;
  /** The number of spaces that a browser does not collapse, or 0 if the gap has a tab. */
  spaceCount: number;
}

interface Line extends SpacedLine {
  gaps: Gap[];
  /** Whether it has two fields, other than a list marker and a label such as `Limit:`. */
  isRow: boolean;
}

/**
 * If `body` has several rows, keeps their fields from wrapping under other headings. One row alone has no columns. With
 * `isGoogleDocsExport`, each `SPACES_PER_TAB` consecutive no-break spaces are a tab, and so declare no position.
 */
export function arrangeSpacedColumns(body: HTMLElement, format: MarkupFormat, isGoogleDocsExport: boolean): void {
  const tabPattern = isGoogleDocsExport ? /\t|\u00a0{8}/ : /\t/;
  const blocks = [body, ...body.querySelectorAll<HTMLElement>(`:not(${INLINE_SELECTOR}, br, pre, pre *)`)];
  const blockLines = blocks.map((block) => ({ block, lines: listLines(readInlineText(block), format, tabPattern) }));
  const allLines = blockLines.flatMap(({ lines }) => lines);
  // After a row, a line that starts with a gap is a row whose first field is empty.
  for (const [index, line] of allLines.entries())
    line.isRow ||= !!line.gaps[0]?.startsLine && !!allLines[index - 1]?.isRow;
  const rowCount = allLines.filter((line) => line.isRow).length;
  const spacedRows = allLines.filter(isSpacedRow);
  const spaceCounts = new Set(spacedRows.flatMap(({ gaps }) => gaps.map((gap) => gap.spaceCount)));
  // A fragment of a Google Docs export does not identify its source, so runs that could all be its tabs declare no position.
  const hasPositions = spaceCounts.size > 1 && [...spaceCounts].some((count) => count % SPACES_PER_TAB > 0);
  const positionedRows = new Set(spacedRows.length > 1 && hasPositions ? spacedRows : []);
  const range = new Range();
  for (const { block, lines } of blockLines.filter(({ lines }) => lines.some(({ gaps }) => gaps.length > 0))) {
    const inlineText = readInlineText(block);
    const edits: TextEdit[] = [];
    const rows: SpacedLine[] = [];
    /** How many characters `edits` add before the current line. */
    let addedLength = 0;
    const shift = ({ start, end }: TextRange): TextRange => ({ start: start + addedLength, end: end + addedLength });
    for (const line of lines) {
      if (positionedRows.has(line)) {
        rows.push({ ...shift(line), gaps: line.gaps.map(shift) });
        continue;
      }
      const isStacked = line.isRow && rowCount > 1;
      if (isStacked) block.dataset.unstyled ||= "tabs";
      // A further line in a paired row would shift the lines below it.
      for (const edit of isStacked && !block.closest(".paired") ? line.gaps : widenNumberGaps(line, inlineText.text)) {
        edits.push(edit);
        addedLength += edit.replacement.length - (edit.end - edit.start);
      }
    }
    applyEdits(inlineText, edits);
    createSpacedRows(block, rows, range);
  }
  wrapSpacedRows(body);
}

/** Returns whether only spaces separate the fields of a row. A field that is wider than a page is prose, unless it is the last. */
function isSpacedRow({ start, gaps, isRow }: Line): boolean {
  const fitsPage = (gap: Gap, index: number): boolean =>
    gap.start - (gaps[index - 1]?.end ?? start) <= PAGE_COLUMN_COUNT;
  return isRow && gaps.every((gap, index) => gap.spaceCount > 0 && fitsPage(gap, index));
}

/** A browser draws a tab as one space, which would make one number of `2⇥500`. */
function widenNumberGaps({ gaps }: Line, text: string): TextEdit[] {
  const precedesNumber = ({ start, end, startsLine }: Gap): boolean =>
    !startsLine && /^[\p{N}\p{Pd}.,][ \t]+\p{N}$/u.test(text.slice(start - 1, end + 1));
  return gaps.filter(precedesNumber).map((gap) => ({ ...gap, replacement: EM_SPACE }));
}

/** Returns the lines of a block that have text. */
function listLines({ text, nodes }: InlineText, format: MarkupFormat, tabPattern: RegExp): Line[] {
  // A tab beside a line feed of the source only indents that source.
  const sourceBreaks = new Set(
    nodes.flatMap(({ node, start }) => Array.from(node.data.matchAll(/\n/g), ({ index }) => start + index)),
  );
  return Array.from(text.matchAll(/.+/g)).flatMap(({ 0: line, index: lineStart }) => {
    const content = line.trimEnd();
    const gaps: Gap[] = [];
    let [fieldCount, hasLabel] = [1, false];
    for (const { 0: spaces, index } of content.matchAll(/\s+/g)) {
      const [start, end] = [lineStart + index, lineStart + index + spaces.length];
      const isSourceIndent = Array.from(spaces, (_, offset) => start + offset).some((offset) =>
        sourceBreaks.has(offset),
      );
      const tabCount = isSourceIndent ? 0 : spaces.split(tabPattern).length - 1;
      const minSpaceCount = /[.!?]/.test(content.charAt(index - 1)) ? 4 : 2;
      const spaceCount = tabCount > 0 ? 0 : spaces.replace(/[ \t]/g, "").length;
      if (tabCount === 0 && spaceCount < minSpaceCount) continue;
      const startsLine = index === 0;
      const symbols = TAB_SYMBOL.repeat(tabCount || Math.ceil(spaceCount / SPACES_PER_TAB));
      gaps.push({ start, end, startsLine, spaceCount, replacement: `${startsLine ? "" : "\u2028"}${symbols} ` });
      if (startsLine || (index < 40 && LIST_MARKER_PATTERN.test(content.slice(0, index)))) continue;
      // A word processor saves its tabs in HTML, but no view of Markdown has columns of tabs.
      if (tabCount > 0 && format === "markdown") continue;
      hasLabel ||= fieldCount === 1 && /[:：]/.test(content.charAt(index - 1));
      fieldCount++;
    }
    const isRow = fieldCount > (hasLabel ? 2 : 1);
    return content ? [{ start: lineStart, end: lineStart + content.length, gaps, isRow }] : [];
  });
}
