// White space aligns cells only inside one block of columns, because each block has its own widths. A later row is
// therefore shown as fields if its columns are certain, and otherwise with symbols for its gaps.

import { createElement, listTextNodes } from "../dom.js";
import { isLabelledValue, splitCells, splitLines } from "./cells.js";

export interface DetachedRows {
  rows: string[][];
  firstColumnIndex: number;
}

/** The latest lines that have columns of their own. Only they can give a later row its columns. */
export interface ReferenceTable {
  /** The first two lines, or none if the columns are in doubt. */
  startLines: string[];
  /** The first two lines, even if the columns are in doubt. */
  candidateLines: string[];
  columnCount: number;
}

/** The first rows of a table are split again for each later row, so this limit keeps the time linear. */
const MAX_TABLE_START_LENGTH = 500;
const GAP_PATTERN = /([^\S\n]{2,}|\t)/;
/** In spaces. Narrower gaps and indentation cannot move a cell into another column. */
const MIN_GAP_WIDTH = 4;
const MIN_INDENTATION_WIDTH = 9;
const EXPANDED_TAB = " ".repeat(8);

export function createReferenceTable(lines: string[]): ReferenceTable {
  const startLines = lines.filter((line) => /[\p{L}\p{N}]/u.test(line)).slice(0, 2);
  if (startLines.join().length > MAX_TABLE_START_LENGTH) return { startLines: [], candidateLines: [], columnCount: 0 };
  const columnCount = splitCells(startLines)?.[0]?.length ?? 0;
  return { startLines: splitCells(lines) ? startLines : [], candidateLines: startLines, columnCount };
}

/** Returns the cells of `lines`, if their offsets or delimiters put them in the columns of `table`. */
export function splitDetachedRows(table: ReferenceTable, lines: string[]): DetachedRows | undefined {
  const { startLines } = table;
  if (startLines.length === 0 || mayBeLabelledValues(table, lines)) return undefined;
  const hasOtherDelimiter = ["\t", "|"].some(
    (text) => lines.join().includes(text) && !startLines.join().includes(text),
  );
  const tableRows = hasOtherDelimiter ? undefined : splitCells([...startLines, ...lines]);
  const rows = tableRows?.slice(startLines.length) ?? splitAtDelimitingTabs(table, lines);
  return rows?.[0]?.slice(1).some(Boolean) ? { rows, firstColumnIndex: 0 } : undefined;
}

/** Every label with a value has as many cells as a table of two columns, so that number proves nothing. */
function mayBeLabelledValues({ columnCount }: ReferenceTable, lines: string[]): boolean {
  return lines.some((line) => isLabelledValue(line) || (columnCount === 2 && /[\t|]/.test(line)));
}

/** A table with bars has no tab stops to align with, so each tab of a later row is a delimiter. */
function splitAtDelimitingTabs({ startLines, columnCount }: ReferenceTable, lines: string[]): string[][] | undefined {
  const rows = splitLines(lines, "\t");
  return startLines[0]?.includes("|") && rows.every((row) => row.length === columnCount) ? rows : undefined;
}

/** Splits `lines` by themselves. Returns `undefined` unless each has as many cells as `table`. Labels get new letters. */
export function splitCompleteRows(table: ReferenceTable, lines: string[]): DetachedRows | undefined {
  const rows = splitCells(lines);
  const isComplete = rows?.[0]?.slice(1).some(Boolean) && rows.every((row) => row.length === table.columnCount);
  const firstColumnIndex = mayBeLabelledValues(table, lines) ? table.columnCount : 0;
  return rows && isComplete ? { rows, firstColumnIndex } : undefined;
}

/**
 * Full rows of data with fewer cells than the table, and only spaces between them, are either another table or rows with
 * an empty column. Returns their cells, and an index past the table's columns so that no label names one of those.
 */
export function splitNarrowerRows(table: ReferenceTable, lines: string[]): DetachedRows | undefined {
  if (/[\t|]/.test(lines.join())) return undefined;
  const rows = splitCells(lines) ?? [];
  const [firstRow = []] = rows;
  const isFull = (row: string[]): boolean => row.length === firstRow.length && row.slice(1).every(Boolean);
  const isNarrower = firstRow.length < table.columnCount && /\p{N}/u.test(firstRow.join()) && rows.every(isFull);
  return isNarrower ? { rows, firstColumnIndex: table.columnCount } : undefined;
}

/** Splits rows that fit a table whose columns are in doubt. No label names a column of that table or of narrower rows. */
export function splitAmbiguousRows(table: ReferenceTable, lines: string[]): DetachedRows | undefined {
  const detached = splitDetachedRows({ ...table, startLines: table.candidateLines }, lines);
  return detached && { ...detached, firstColumnIndex: 2 * table.columnCount };
}

/**
 * Draws a symbol in place of each wide gap that follows a table, or a line with such a gap, in `container`. The lines of
 * fenced code align with each other, so there only a table counts, and indentation that grows in small steps is nesting.
 */
export function collapseGaps(container: HTMLElement): void {
  let [followsTable, followsRow] = [false, false];
  for (const block of container.querySelectorAll("p, h3, h4, h5, h6, th, td, dt")) {
    followsTable ||= block.closest(".table, .aligned, .tabbed") !== null;
    followsRow ||= followsTable;
    const isCode = block.matches(".code");
    if (isCode && !followsTable) continue;
    let [isLineStart, hasGap, nestingWidth] = [true, false, 0];
    for (const node of listTextNodes(block)) {
      const fragment = document.createDocumentFragment();
      for (const [index, text] of node.data.split(GAP_PATTERN).entries()) {
        const width = index % 2 === 1 ? text.replaceAll("\t", EXPANDED_TAB).length : 0;
        const isGap = width >= (isLineStart ? nestingWidth + MIN_INDENTATION_WIDTH : MIN_GAP_WIDTH);
        fragment.append(isGap && followsRow ? createGapSymbol(text) : text);
        hasGap ||= isGap && !isLineStart;
        followsRow ||= hasGap && text.includes("\n");
        if (/\n./.test(text)) nestingWidth = 0;
        else if (isCode && isLineStart && width > 0 && !isGap) nestingWidth = width;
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
