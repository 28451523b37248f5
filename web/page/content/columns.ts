// Shows lines with columns as a table. If the column of a cell is in doubt, it shows their source.

import { createElement } from "../dom.js";
import { hasInnerTab, listPositionedCells, type PositionedCell, splitCells } from "./cells.js";
import { isRightToLeft } from "./direction.js";
import { linkPhoneNumbers } from "./phone.js";
import { MAX_REPEATED_HEADER_LENGTH, renderDetachedFields, renderTable, type TableCell } from "./table.js";

/** The number of spaces that end a cell. */
const MIN_GAP_WIDTH = 2;
/** A longer line is one cell, because browsers limit the number of tracks of a grid, some to 1,000. */
const MAX_LINE_LENGTH = 400;

/** With `hasGroups`, the first row may not label all others. `position` is the number of the table in its text. */
export function renderColumns(lines: string[], hasGroups: boolean, position: number): HTMLElement {
  const rows = splitCells(lines) ?? [];
  const [header] = rows;
  const columnCount = countColumns(rows);
  if (!header || (header.join().length + columnCount) * rows.length > MAX_REPEATED_HEADER_LENGTH) {
    return hasInnerTab(lines) ? renderTabbedSource(lines) : renderAlignedSource(lines);
  }
  return renderTable(
    createCells(rows),
    position,
    !hasGroups && header.length === columnCount && isOnlyHeader(header, rows.slice(1)),
  );
}

export function renderDetachedRows(rows: string[][], firstColumnIndex: number): HTMLElement {
  return renderDetachedFields(createCells(rows), firstColumnIndex);
}

function countColumns(rows: string[][]): number {
  return rows.reduce((most, row) => Math.max(most, row.length), 0);
}

function createCells(rows: string[][]): TableCell[][] {
  const length = countColumns(rows);
  return rows.map((row) =>
    Array.from({ length }, (_, index) => ({
      alignment: "",
      renderContent: () => linkPhoneNumbers(row[index] ?? "", ""),
    })),
  );
}

/** A first row with numbers may be data. A later row that is unlike the others may be a note or another header. */
function isOnlyHeader(header: string[], bodyRows: string[][]): boolean {
  const hasNumber = (row: string[]): boolean => /\p{N}/u.test(row.join());
  const isData = (row: string[]): boolean =>
    hasNumber(row) && row.filter(Boolean).length > 1 && !row.some((text, index) => text && text === header[index]);
  const mixesWordsAndNumbers = (_: string, index: number): boolean =>
    index > 0 && new Set(bodyRows.flatMap((row) => (row[index] ? [/^\p{L}/u.test(row[index])] : []))).size > 1;
  return (header[0] === "" || !hasNumber(header)) && bodyRows.every(isData) && !header.some(mixesWordsAndNumbers);
}

/** Shows each tab as a symbol, because any tab stops would put some cell under a heading that may not be its own. */
function renderTabbedSource(lines: string[]): HTMLElement {
  // A directional mark makes the cells of every line follow each other in the direction of the headings.
  const hasRightToLeftHeader = isRightToLeft(lines.join());
  const formatLine = (line: string): string => {
    const cells = line.split("\t");
    if (hasRightToLeftHeader) return `\u200f${cells.join(" ⇥ ")}`;
    return cells.map((cell) => (isRightToLeft(cell) ? `\u200e${cell}\u200e` : cell)).join(" ⇥ ");
  };
  const paragraphs = lines.map((line) => createElement("p", {}, [formatLine(line)]));
  return createElement("div", { className: "tabbed" }, paragraphs);
}

/** Gives each cell the offsets that it has in a fixed-width font, whatever its script. */
function renderAlignedSource(lines: string[]): HTMLElement {
  let lineLength = 1;
  const listCells = (line: string): PositionedCell[] =>
    line.length > MAX_LINE_LENGTH ? [{ text: line, start: 0, end: MAX_LINE_LENGTH }] : listPositionedCells(line);
  const cells = lines.flatMap((line, lineIndex) =>
    listCells(line).map(({ text, start, end }) => {
      const cell = createElement("p", {}, [text]);
      cell.style.gridArea = `${lineIndex + 1} / ${start + 1} / auto / span ${end - start + MIN_GAP_WIDTH}`;
      lineLength = Math.max(lineLength, end + MIN_GAP_WIDTH);
      return cell;
    }),
  );
  const block = createElement("div", { className: "aligned", dir: isRightToLeft(lines.join()) ? "rtl" : "ltr" }, cells);
  block.style.setProperty("--line-length", String(lineLength));
  return block;
}
