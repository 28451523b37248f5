// Turns a table into labelled fields, row by row, for a screen that is too narrow for it.

import { createElement } from "./elements.js";

/** Limits the characters and cells that spans and headings repeat. */
const MAX_REPEATED_LENGTH = 100_000;

type Cell = HTMLTableCellElement;

/** Returns the cell at each row and column. A cell that spans several is at each of them, and must overlap no other. */
function createGrid(rows: HTMLTableRowElement[]): Cell[][] | undefined {
  const grid: Cell[][] = rows.map(() => []);
  let slotCount = 0;
  for (const [rowIndex, row] of rows.entries()) {
    let columnIndex = 0;
    for (const cell of [...row.cells].filter(({ hidden }) => !hidden)) {
      while (grid[rowIndex]?.[columnIndex]) columnIndex++;
      // A span of 0 rows reaches the end of its section, and no span passes that end.
      const endIndex = rowIndex + (cell.rowSpan || rows.length);
      for (let index = rowIndex; index < endIndex && rows[index]?.parentNode === row.parentNode; index++) {
        slotCount += cell.colSpan;
        const overlaps = grid[index]?.slice(columnIndex, columnIndex + cell.colSpan).some(Boolean);
        if (overlaps || slotCount > MAX_REPEATED_LENGTH) return undefined;
        for (let offset = 0; offset < cell.colSpan; offset++) (grid[index] as Cell[])[columnIndex + offset] = cell;
      }
    }
  }
  return grid;
}

/** Letters, as in a spreadsheet, because a number could be taken for a value. */
function formatColumnLetter(index: number): string {
  return (index >= 26 ? formatColumnLetter(Math.floor(index / 26) - 1) : "") + String.fromCharCode(65 + (index % 26));
}

function copyContent(cell: HTMLElement): HTMLElement {
  return createElement("div", { dir: cell.dir }, [...cell.cloneNode(true).childNodes]);
}

function listFilledCells(cells: Cell[]): Cell[] {
  return [...new Set(cells)].filter((cell) => cell?.textContent?.trim());
}

/** One cell alone is the title of a row or of a group of rows. */
function isHeaderRow(cells: Cell[]): boolean {
  const filledCells = listFilledCells(cells);
  const isColumnHeading = (cell: Cell): boolean => cell.tagName === "TH" && !cell.scope.startsWith("row");
  return filledCells.some((cell) => cell !== cells[0]) && filledCells.every(isColumnHeading);
}

/**
 * Returns the range of the rows that head the columns: those of `thead`, or else the first row of `th` cells, with the
 * rows that subdivide it. Only titles, which are rows of one cell, precede it.
 */
function findHeaderRange(rows: HTMLTableRowElement[], grid: Cell[][]): [number, number] {
  const headRowCount = rows.filter((row) => row.parentElement === row.closest("table")?.tHead).length;
  if (headRowCount > 0) return [0, headRowCount];
  const start = Math.max(
    0,
    grid.findIndex((cells) => new Set(cells).size > 1),
  );
  const subdividesHeader = (index: number): boolean => {
    const [cells = [], cellsAbove = []] = [grid[index], grid[index - 1]];
    const hasNoRowTitle = cells[0] === cellsAbove[0] || !cells[0]?.textContent?.trim();
    return hasNoRowTitle && new Set(cellsAbove).size < cellsAbove.length;
  };
  let end = start;
  while (isHeaderRow(grid[end] ?? []) && (end === start || subdividesHeader(end))) end++;
  return [start, end];
}

function isEmphasized(node: Node): boolean {
  if (!node.textContent?.trim()) return true;
  return (
    node instanceof Element &&
    (node.matches("b, em, i, strong, u, [data-rank]") || [...node.childNodes].every(isEmphasized))
  );
}

function hasNumber(cell: Cell | undefined): boolean {
  return /(?:^|[^\p{L}\p{N}])\p{N}/u.test(cell?.textContent ?? "");
}

/**
 * Returns whether a row of `bodyRows` could be the heading of the rows below it, whose labels would then be wrong. It could
 * if it has a `th` cell that titles no row, if it repeats the first heading, or if its cells after the first are all
 * emphasized or are all words above numbers.
 */
function hasPossibleHeading(bodyRows: Cell[][], firstHeading: string): boolean {
  const numberColumns = new Set<number>();
  for (const [reverseIndex, cells] of [...bodyRows].reverse().entries()) {
    const filledCells = listFilledCells(cells);
    const values = filledCells.filter((cell) => cell !== cells[0]);
    const firstDataIndex = filledCells.findIndex(({ tagName }) => tagName === "TD");
    const cellsAfterTitles = firstDataIndex < 0 ? values : filledCells.slice(firstDataIndex);
    if (cellsAfterTitles.some(({ tagName }) => tagName === "TH")) return true;
    if (reverseIndex > 0 && values.length > 0) {
      if (values.every(isEmphasized) || (firstHeading && cells[0]?.textContent?.trim() === firstHeading)) return true;
      const isAboveNumber = (cell: Cell): boolean => numberColumns.has(cells.indexOf(cell));
      if (!values.some(hasNumber) && values.some(isAboveNumber)) return true;
    }
    for (const [index, cell] of cells.entries()) if (hasNumber(cell)) numberColumns.add(index);
  }
  return false;
}

/**
 * Labels each cell with the header cells above it, or with a letter. Returns `undefined` if the structure of `table`
 * leaves a label in doubt, or if the labels are too much text.
 */
export function renderFields(table: HTMLTableElement): HTMLElement | undefined {
  const rows = [...table.rows].filter((row) => !row.closest("[hidden]"));
  const grid = createGrid(rows);
  if (!grid || table.querySelector(":scope > thead ~ thead")) return undefined;
  const [headerStart, headerEnd] = findHeaderRange(rows, grid);
  const [headerRows, bodyRows] = [grid.slice(headerStart, headerEnd), grid.slice(headerEnd)];
  const hasOtherHeading = hasPossibleHeading(bodyRows, headerRows.at(-1)?.[0]?.textContent?.trim() ?? "");
  // Header cells without a row below them would be lost.
  if (headerRows.length > 0 && (hasOtherHeading || bodyRows.length === 0)) return undefined;
  const titles = [
    ...table.querySelectorAll<HTMLElement>(":scope > caption:not([hidden])"),
    ...new Set(grid.slice(0, headerStart).flat()),
  ];
  const container = createElement("div", {}, titles.map(copyContent));
  let repeatedLength = 0;
  for (const cells of bodyRows) {
    const list = container.appendChild(createElement("dl", { className: "fields card" }));
    for (const cell of new Set(cells.filter(Boolean))) {
      const [start, end] = [cells.indexOf(cell), cells.lastIndexOf(cell) + 1];
      const headings = [...new Set(headerRows.flatMap((row) => row.slice(start, end).filter(Boolean)))];
      const labels = headerRows.length > 0 ? headings.map(copyContent) : [formatColumnLetter(start)];
      const field = createElement("div", { className: "field", dir: table.dir }, [
        createElement("dt", {}, labels),
        createElement("dd", {}, [copyContent(cell)]),
      ]);
      repeatedLength += list.appendChild(field).textContent?.length ?? 0;
      if (repeatedLength > MAX_REPEATED_LENGTH) return undefined;
    }
  }
  return container;
}
