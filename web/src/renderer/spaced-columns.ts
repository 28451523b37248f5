// Columns that a word processor aligned with tabs or no-break spaces. Their positions depend on the author's font and tab
// stops, and a line that wraps puts a dose under another heading. So no field stays in a column with another.

import { EM_SPACE } from "./characters.js";
import { applyEdits, INLINE_SELECTOR, type InlineText, readInlineText, type TextEdit } from "./inline-text.js";

/** A bullet or the number of a list's item. The gap after it starts no column. */
const LIST_MARKER_PATTERN = /^\s*(?:[^\s\p{L}\p{N}]|o|\(?(?:[\d.]*\d|\p{L}|[ivx]{2,4})[.)]|\[\d+\])$/iu;
const TAB_SYMBOL = "⇥";
/** Google Docs saves a tab as this many no-break spaces. A longer run, which may skip a column, gets more symbols. */
const SPACES_PER_TAB = 8;

export type MarkupFormat = "html" | "markdown";

interface Gap extends TextEdit {
  startsLine: boolean;
}

interface Line {
  block: HTMLElement;
  gaps: Gap[];
  /** Whether it has two fields, other than a list marker and a label such as `Limit:`. */
  isRow: boolean;
}

/** If `body` has several rows, gives each field a line of its own, in a frame. One row alone has no columns. */
export function stackSpacedColumns(body: HTMLElement, format: MarkupFormat): void {
  const blocks = [body, ...body.querySelectorAll<HTMLElement>(`:not(${INLINE_SELECTOR}, br, pre, pre *)`)];
  const blockLines = blocks.map((block) => {
    const inlineText = readInlineText(block);
    return { inlineText, lines: listLines(block, inlineText, format) };
  });
  const allLines = blockLines.flatMap(({ lines }) => lines);
  // After a row, a line that starts with a gap is a row whose first field is empty.
  for (const [index, line] of allLines.entries())
    line.isRow ||= !!line.gaps[0]?.startsLine && !!allLines[index - 1]?.isRow;
  const rowCount = allLines.filter((line) => line.isRow).length;
  for (const { inlineText, lines } of blockLines) {
    const edits = lines.flatMap(({ block, gaps, isRow }) => {
      if (isRow && rowCount > 1) {
        block.dataset.unstyled ??= "tabs";
        return gaps;
      }
      // A browser draws a tab as one space, which would make one number of `2⇥500`.
      const precedesNumber = ({ start, end, startsLine }: Gap): boolean =>
        !startsLine && /^[\p{N}\p{Pd}.,][ \t]+\p{N}$/u.test(inlineText.text.slice(start - 1, end + 1));
      return gaps.filter(precedesNumber).map((gap) => ({ ...gap, replacement: EM_SPACE }));
    });
    applyEdits(inlineText, edits);
  }
}

/** Returns the lines of `block` that have text. */
function listLines(block: HTMLElement, { text, nodes }: InlineText, format: MarkupFormat): Line[] {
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
      const tabCount = isSourceIndent ? 0 : spaces.split("\t").length - 1;
      const minSpaceCount = /[.!?]/.test(content.charAt(index - 1)) ? 4 : 2;
      if (tabCount === 0 && spaces.replace(/[ \t]/g, "").length < minSpaceCount) continue;
      const startsLine = index === 0;
      const symbols = TAB_SYMBOL.repeat(tabCount || Math.ceil(spaces.length / SPACES_PER_TAB));
      gaps.push({ start, end, startsLine, replacement: `${startsLine ? "" : "\u2028"}${symbols} ` });
      if (startsLine || (index < 40 && LIST_MARKER_PATTERN.test(content.slice(0, index)))) continue;
      // A word processor saves its tabs in HTML, but no view of Markdown has columns of tabs.
      if (tabCount > 0 && format === "markdown") continue;
      hasLabel ||= fieldCount === 1 && /[:：]/.test(content.charAt(index - 1));
      fieldCount++;
    }
    return content ? [{ block, gaps, isRow: fieldCount > (hasLabel ? 2 : 1) }] : [];
  });
}
