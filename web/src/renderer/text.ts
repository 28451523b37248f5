// Draws every character of a text as it is stored. White space decides only the font, and which lines may wrap.

import { normalizeLineSeparators } from "./characters.js";
import { countColumns, findTabStop, selectTabLayout, type TabLayout } from "./columns.js";
import { createElement } from "./elements.js";
import { findDirection, hasRightToLeftText } from "./grammar.js";

/** Captures the white space that may put the next character in a column. */
const GAP_PATTERN = /(\p{Zs}*\t[\p{Zs}\t]*|\p{Zs}{2,})/u;
/** A gap that is not the double space after a sentence, the space before a bullet, or a paragraph's indentation. */
const COLUMN_GAP_PATTERN = /(?:\S *\t|[^\s.!?] {2}|\S {3}| \| |^ {9}|^\t)[ \t]*(?![ \t]|[-•] \p{L}|$)/u;
/** Text that is aligned by eye has its first gap within this many columns, and a longer line without gaps is prose. */
export const PAGE_COLUMN_COUNT = 80;
/** The last cell of a row may wrap below itself after this many columns. */
export const LAST_CELL_COLUMN_COUNT = 24;

/** With `isCode`, all lines have a fixed-width font and none wraps. */
export function renderText(text: string, isCode = false): HTMLElement {
  const lines = normalizeLineSeparators(text).match(/.*\n|.+/g) ?? [];
  const fixedLines = isCode ? lines.map(() => true) : findFixedLines(lines);
  const hasSpaceColumns = lines.some(
    (line) => !line.trimEnd().includes("\t") && COLUMN_GAP_PATTERN.test(line.trimEnd()),
  );
  const tabLayout = selectTabLayout(lines, isCode, hasSpaceColumns);
  const elements = lines.map((line, index) => {
    if (!fixedLines[index]) return createElement("div", {}, [line]);
    const isStacked = tabLayout === "lines" && line.trimEnd().includes("\t");
    return isStacked ? renderStackedRow(line) : renderRow(line, tabLayout, isCode);
  });
  if (!fixedLines.includes(true)) return createElement("div", { className: "tpir-text" }, elements);
  // A diagram or table without a right-to-left letter was aligned from the left, whatever the record's language.
  const dir = findDirection(text) && !hasRightToLeftText(text) ? "ltr" : "";
  return createElement("div", { className: "tpir-text columns", dir }, elements);
}

/** Returns whether each line is in a paragraph whose columns must stay as stored. One line alone has no columns. */
function findFixedLines(lines: string[]): boolean[] {
  const gapOffsets = lines.map((line) =>
    line
      .trimEnd()
      .replace(/\p{Zs}/gu, " ")
      .search(COLUMN_GAP_PATTERN),
  );
  const isBlank = (index: number): boolean => !lines[index]?.trim();
  const hasColumns =
    gapOffsets.some((offset, index) => offset >= 0 && (gapOffsets[index + 1] ?? -1) >= 0) ||
    gapOffsets.some((offset, index) => isOnPage(offset) && !(isBlank(index - 1) && isBlank(index + 1))) ||
    gapOffsets.filter((offset, index) => isOnPage(offset) && isOnPage(lines[index]?.length ?? 0)).length > 1;
  const fixedLines = lines.map(() => false);
  for (let start = 0, end = 0; hasColumns && start < lines.length; start = ++end) {
    while (!isBlank(end)) end++;
    const paragraph = lines.slice(start, end);
    const isRow = paragraph.map(
      (line, index) =>
        (gapOffsets[start + index] ?? -1) >= 0 || (isOnPage(line.length) && GAP_PATTERN.test(line.trimEnd())),
    );
    if (!isRow.includes(true)) continue;
    for (const [index, line] of paragraph.entries()) fixedLines[start + index] = isRow[index] || isOnPage(line.length);
  }
  return fixedLines;
}

function isOnPage(offset: number): boolean {
  return offset >= 0 && offset <= PAGE_COLUMN_COUNT;
}

/** Gives each field of `line` a line of its own, so that none is in a column with a field of another row. */
function renderStackedRow(line: string): HTMLElement {
  const fields = line.split(/(?=\t)/).map((field) => {
    const tabs = field.startsWith("\t") ? [createElement("span", { className: "cell gap tab" }, ["\t"])] : [];
    return createElement("div", { className: "row" }, [
      ...tabs,
      createElement("span", { className: "cell last" }, [field.slice(tabs.length)]),
    ]);
  });
  return createElement("div", { className: "stack" }, fields);
}

/** Each cell is a box at its stored column, which neither a fallback font nor the bidirectional algorithm can move. */
function renderRow(line: string, tabLayout: TabLayout, isCode: boolean): HTMLElement {
  const content = line.trimEnd();
  const parts = content.split(GAP_PATTERN);
  const row = createElement("div", { className: "row" });
  let column = 0;
  const appendBox = (className: string, text: string, columnCount: number): HTMLElement => {
    const box = row.appendChild(createElement("span", { className: `cell ${className}`.trim() }, [text]));
    box.style.setProperty("--column-count", String(columnCount));
    column += columnCount;
    return box;
  };
  for (const [index, part] of parts.entries()) {
    if (index % 2 === 1) {
      for (const gap of part.match(/\t|[^\t]+/g) ?? []) {
        if (gap !== "\t") appendBox("gap", gap, countColumns(gap));
        else appendBox(tabLayout === "visible-stops" ? "gap tab" : "gap", gap, findTabStop(column) - column);
      }
    } else if (index === parts.length - 1 && index > 0 && !isCode) {
      appendBox("last", part, Math.min(countColumns(part), LAST_CELL_COLUMN_COUNT));
    } else if (part) appendBox("", part, countColumns(part));
  }
  appendBox("gap", line.slice(content.length), 0);
  return row;
}
