// White space aligns cells only inside one block of columns, because each block has its own widths. A later row is
// therefore shown as fields if its columns are certain, and otherwise with symbols for its gaps.

import { createElement, listTextNodes } from "../dom.js";
import { splitCells, splitLines } from "./cells.js";

export interface DetachedRows {
  rows: string[][];
  firstColumnIndex?: number;
}

/** The first rows of a table are split again for each later row, so this limit keeps the time linear. */
const MAX_TABLE_START_LENGTH = 500;
const GAP_PATTERN = /([^\S\n]{2,}|\t)/;
/** In spaces. Narrower gaps and indentation cannot move a cell into another column. */
const MIN_GAP_WIDTH = 4;
const MIN_INDENTATION_WIDTH = 9;
const EXPANDED_TAB = " ".repeat(8);

/** Returns the cells of `lines`, if they are rows in the columns of `tableStart`, the first lines of a table. */
export function splitDetachedRows(tableStart: string[], lines: string[]): string[][] | undefined {
  if (tableStart.length === 0 || tableStart.join().length > MAX_TABLE_START_LENGTH) return undefined;
  const hasOtherDelimiter = ["\t", "|"].some(
    (text) => lines.join().includes(text) && !tableStart.join().includes(text),
  );
  const tableRows = hasOtherDelimiter ? undefined : splitCells([...tableStart, ...lines]);
  const rows = tableRows?.slice(tableStart.length) ?? splitCompleteRows(tableStart, lines);
  return rows?.[0]?.slice(1).some(Boolean) ? rows : undefined;
}

/** Splits `lines` by themselves. Returns `undefined` unless each has as many cells as the table. */
function splitCompleteRows(tableStart: string[], lines: string[]): string[][] | undefined {
  const columnCount = splitCells(tableStart)?.[0]?.length;
  // A table with bars has no tab stops to align with.
  const hasDelimitingTabs = tableStart[0]?.includes("|") && lines.every((line) => line.includes("\t"));
  const rows = hasDelimitingTabs ? splitLines(lines, "\t") : splitCells(lines);
  return rows?.every((row) => row.length === columnCount) ? rows : undefined;
}

/**
 * Full rows of data with fewer cells than the table, and only spaces between them, are either another table or rows with
 * an empty column. Returns their cells, and an index past the table's columns so that no label names one of those.
 */
export function splitNarrowerRows(tableStart: string[], lines: string[]): DetachedRows | undefined {
  if (tableStart.join().length > MAX_TABLE_START_LENGTH || /[\t|]/.test(lines.join())) return undefined;
  const [columnCount, rows] = [splitCells(tableStart)?.[0]?.length ?? 0, splitCells(lines) ?? []];
  const [firstRow = []] = rows;
  const isFull = (row: string[]): boolean => row.length === firstRow.length && row.slice(1).every(Boolean);
  const isNarrower = firstRow.length < columnCount && /\p{N}/u.test(firstRow.join()) && rows.every(isFull);
  return isNarrower ? { rows, firstColumnIndex: columnCount } : undefined;
}

/** Draws a symbol in place of each wide gap that follows a table, or a line with such a gap, in `container`. */
export function collapseGaps(container: HTMLElement): void {
  let followsRow = false;
  for (const block of container.querySelectorAll("p, h3, h4, h5, h6, th, td, dt")) {
    followsRow ||= block.closest(".table, .aligned, .tabbed") !== null;
    if (block.matches(".code")) continue;
    let [isLineStart, hasGap] = [true, false];
    for (const node of listTextNodes(block)) {
      const fragment = document.createDocumentFragment();
      for (const [index, text] of node.data.split(GAP_PATTERN).entries()) {
        const width = index % 2 === 1 ? text.replaceAll("\t", EXPANDED_TAB).length : 0;
        const isGap = width >= (isLineStart ? MIN_INDENTATION_WIDTH : MIN_GAP_WIDTH);
        fragment.append(isGap && followsRow ? createGapSymbol(text) : text);
        hasGap ||= isGap && !isLineStart;
        followsRow ||= hasGap && text.includes("\n");
        if (text) isLineStart = text.endsWith("\n");
      }
      if (fragment.childElementCount > 0) node.replaceWith(fragment);
    }
    followsRow ||= hasGap;
  }
}

/** The white space stays in the document, where it still ends a value. */
function createGapSymbol(gap: string): HTMLElement {
  const element = createElement("span", { className: "gap" }, [gap.replace(/[^\t]/g, " ")]);
  element.dataset.symbol = " ⇥".repeat(gap.split("\t").length - 1) || " ␣";
  return element;
}
