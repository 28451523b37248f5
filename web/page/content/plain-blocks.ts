// Separates the parts of a text whose white space has a meaning, which the Markdown parser would discard: fenced code,
// and columns that tabs, bars or runs of spaces separate.

import { splitCells } from "./cells.js";
import {
  createReferenceTable,
  type DetachedRows,
  splitAmbiguousRows,
  splitCompleteRows,
  splitDetachedRows,
  splitNarrowerRows,
} from "./detached-rows.js";

export type Block =
  | { kind: "markdown" | "code"; text: string }
  | { kind: "columns"; lines: string[]; hasGroups: boolean }
  | ({ kind: "detached" } & DetachedRows);

/** A longer line with runs of spaces is prose. */
const MAX_ALIGNED_LINE_LENGTH = 160;
const FENCE_PATTERN = /^\s*(`{3,}(?=[^`]*$)|~{3,})/;
/** The indentation and marker of a list item, which a tab or several spaces may follow. */
const ITEM_PREFIX_PATTERN = /^\s*(?:(?:[-+*•]|\d{1,9}[.)])\s+)?/;
/** Two spaces after a sentence are no gap between columns. */
const GAP_PATTERN = /[^\s.!?:][ \u00a0]{2,}\S|\S[ \u00a0]{3,}\S/;
/** Beside rows, the marker of such a list item is a cell. */
const ITEM_ROW_PATTERN = /^\s*(?:[-+*•]|\d{1,9}[.)])(?:\t|\s{2})/;
/** More indentation than prose has, before text that is no list item. */
const EMPTY_CELLS_PATTERN = /^(?:\t{2}|\s{9})(?!\s*(?:$|(?:[-+*•]|\d{1,9}[.)])\s))/;
const DELIMITER_ROW_PATTERN = /^(?=.*\|)(?=.*-)[-|:\s]+$/;

export function splitBlocks(text: string): Block[] {
  const lines = text.split("\n");
  const blocks: Block[] = [];
  let start = 0;
  for (let index = 0; index < lines.length; index++) {
    const fence = FENCE_PATTERN.exec(lines[index] ?? "")?.[1];
    if (!fence) continue;
    let end = index + 1;
    while (end < lines.length && !lines[end]?.trimStart().startsWith(fence)) end++;
    // An unclosed fence may be a rule.
    if (end === lines.length) break;
    blocks.push(...findColumns(lines.slice(start, index), "markdown"));
    blocks.push(...findColumns(lines.slice(index, end + 1), "code"));
    [start, index] = [end + 1, end];
  }
  return findDetachedRows([...blocks, ...findColumns(lines.slice(start), "markdown")]);
}

/** Separates the rows that have no header of their own, and fit the columns of the latest table. */
function findDetachedRows(blocks: Block[]): Block[] {
  let table = createReferenceTable([]);
  const selectData = (detached?: DetachedRows): DetachedRows | undefined =>
    detached?.rows[0]?.slice(1).some((cell) => !cell || /\p{N}/u.test(cell)) ? detached : undefined;
  return blocks.flatMap((block): Block[] => {
    if (block.kind === "detached") return [block];
    if (block.kind === "columns") {
      const continuation = selectData(splitDetachedRows(table, block.lines));
      if (continuation) return [{ kind: "detached", ...continuation }];
      const narrowerRows = splitNarrowerRows(table, block.lines);
      const detached = narrowerRows ?? selectData(splitCompleteRows(table, block.lines));
      const ambiguousRows = detached ? undefined : selectData(splitAmbiguousRows(table, block.lines));
      if (ambiguousRows) return [{ kind: "detached", ...ambiguousRows }];
      // After narrower rows, a later row may belong either to them or to the table.
      table = narrowerRows ? { ...table, startLines: [] } : createReferenceTable(block.lines);
      return [detached ? { kind: "detached", ...detached } : block];
    }
    const parts: Block[] = [];
    let textLines: string[] = [];
    const addText = (): void => {
      if (textLines.some((line) => line.trim())) parts.push({ kind: block.kind, text: textLines.join("\n") });
      textLines = [];
    };
    let isInsideMarkdownTable = false;
    const lines = block.text.split("\n");
    for (const [index, line] of lines.entries()) {
      isInsideMarkdownTable &&= line.trim() !== "";
      if (line.includes("|") && DELIMITER_ROW_PATTERN.test(lines[index + 1] ?? "")) {
        [isInsideMarkdownTable, table] = [true, createReferenceTable(lines.slice(index, index + 3))];
      }
      const hasCells = (isRow(line) && !isProse([line])) || EMPTY_CELLS_PATTERN.test(line);
      const detached = hasCells && !isInsideMarkdownTable ? splitDetachedRows(table, [line]) : undefined;
      if (detached) {
        addText();
        parts.push({ kind: "detached", ...detached });
      } else textLines.push(line);
    }
    addText();
    return parts;
  });
}

/** Splits `lines` into blocks of columns and blocks of `kind`. */
function findColumns(lines: string[], kind: "markdown" | "code"): Block[] {
  const blocks: Block[] = [];
  let copiedCount = 0;
  const addText = (end: number): void => {
    const text = lines.slice(copiedCount, end).join("\n");
    if (text.trim()) blocks.push({ kind, text });
  };
  for (const { start, end, hasGroups } of listRowRanges(lines, kind === "markdown")) {
    const rows = lines.slice(start, end).filter((line) => line.trim());
    if (rows.length < 2 || isProse(rows)) continue;
    addText(start);
    blocks.push({ kind: "columns", lines: rows, hasGroups });
    copiedCount = end;
  }
  addText(lines.length);
  return blocks;
}

interface RowRange {
  start: number;
  end: number;
  /** Whether a blank line precedes several rows, which may be another table. */
  hasGroups: boolean;
}

/**
 * Returns the ranges of `lines` from a first row to a last one. Rows join across blank lines. They also join across a
 * subheading if the next row has a number, since it may then be no header.
 */
function listRowRanges(lines: string[], skipsMarkdownTables: boolean): RowRange[] {
  const ranges: RowRange[] = [];
  let paragraphStart = 0;
  for (let paragraphEnd = 0; paragraphEnd <= lines.length; paragraphEnd++) {
    if (lines[paragraphEnd]?.trim()) continue;
    const [offset, paragraph] = [paragraphStart, lines.slice(paragraphStart, paragraphEnd)];
    paragraphStart = paragraphEnd + 1;
    const rowIndexes = paragraph.flatMap((line, index) => (isRow(line) ? [index] : []));
    if (rowIndexes.length === 0 || (skipsMarkdownTables && hasMarkdownTable(paragraph))) continue;
    // A row with one cell is indented, or ends with the tab before an empty cell.
    const isPartialRow = (index: number): boolean =>
      /^(?:\t| {2,})(?!\s*[-+*]\s)|\t$/.test(paragraph[index] ?? "") || ITEM_ROW_PATTERN.test(paragraph[index] ?? "");
    let [start, end] = [rowIndexes[0] ?? 0, (rowIndexes.at(-1) ?? 0) + 1];
    while (isPartialRow(start - 1)) start--;
    while (isPartialRow(end)) end++;
    const [previous, range] = [ranges.at(-1), { start: offset + start, end: offset + end, hasGroups: false }];
    const textLineCount = lines.slice(previous?.end, range.start).filter((line) => line.trim()).length;
    const mayContinue = /\p{N}/u.test(paragraph[start] ?? "") && /\t|\s{3}/.test(paragraph[start] ?? "");
    const isAdjacent = previous && textLineCount <= Number(mayContinue && previous.end - previous.start > 1);
    if (isAdjacent) Object.assign(previous, { end: range.end, hasGroups: previous.hasGroups || end - start > 1 });
    else ranges.push(range);
  }
  return ranges;
}

/** Returns whether `lines` are no table, and have no white space that is wide enough to align a cell. */
function isProse(lines: string[]): boolean {
  return (
    !lines.some((line) => /\t|\s{3}/.test(line.trimEnd()) || DELIMITER_ROW_PATTERN.test(line)) && !splitCells(lines)
  );
}

function isRow(line: string): boolean {
  const content = line.replace(ITEM_PREFIX_PATTERN, "").trimEnd();
  return /[\t|]/.test(content) || (content.length <= MAX_ALIGNED_LINE_LENGTH && GAP_PATTERN.test(content));
}

/** Markdown ignores a bar at the start of a row, so it shifts the cells unless all rows or none have one. */
function hasMarkdownTable(paragraph: string[]): boolean {
  const index = paragraph.findIndex((line) => DELIMITER_ROW_PATTERN.test(line));
  if (index < 1) return false;
  const [header = "", delimiterRow = "", ...rows] = paragraph.slice(index - 1).map((line) => line.trim());
  const countCells = (row: string): number => row.replace(/^\||\\\||\|$/g, "").split("|").length;
  const hasSameBorder = (row: string): boolean => !row.includes("|") || row.startsWith("|") === header.startsWith("|");
  return countCells(header) === countCells(delimiterRow) && rows.every(hasSameBorder);
}
