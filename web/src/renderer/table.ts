// Turns a table into labelled fields, row by row, for a screen that is too narrow for it.

import { createElement } from "./elements.js";

/** Limits the characters and cells that spans and headings repeat. */
const MAX_REPEATED_LENGTH = 100_000;

type Cell = HTMLTableCellElement;

/** Returns the cell at each row and column. A cell that spans several is at each of them. */
function createGrid(rows: HTMLTableRowElement[]): Cell[][] | undefined {
  const grid: Cell[][] = rows.map(() => []);
  let slotCount = 0;
  for (const [rowIndex, row] of rows.entries()) {
    let columnIndex = 0;
    for (const cell of row.cells) {
      while (grid[rowIndex]?.[columnIndex]) columnIndex++;
      // A span of 0 rows reaches the end of its section, and no span passes that end.
      const endIndex = rowIndex + (cell.rowSpan || rows.length);
      for (let index = rowIndex; index < endIndex && rows[index]?.parentNode === row.parentNode; index++) {
        slotCount += cell.colSpan;
        if (slotCount > MAX_REPEATED_LENGTH) return undefined;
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

/** One header cell alone is the title of a row or of a group of rows. */
function isHeaderRow(cells: Cell[]): boolean {
  const filledCells = [...new Set(cells)].filter((cell) => cell?.textContent?.trim());
  return filledCells.some((cell) => cell !== cells[0]) && filledCells.every((cell) => cell.tagName === "TH");
}

/** Labels each cell with the header cells above it, or with a letter. Returns `undefined` if that is too much text. */
export function renderFields(table: HTMLTableElement): HTMLElement | undefined {
  const rows = [...table.rows].filter((row) => !row.closest("[hidden]"));
  const grid = createGrid(rows);
  if (!grid) return undefined;
  const container = createElement("div", {}, table.caption ? [copyContent(table.caption)] : []);
  let headerRows: Cell[][] = [];
  let [repeatedLength, isBelowHeader] = [0, false];
  for (const [rowIndex, cells] of grid.entries()) {
    const isHeader = rows[rowIndex]?.parentElement?.tagName === "THEAD" || isHeaderRow(cells);
    if (isHeader) headerRows = isBelowHeader ? [...headerRows, cells] : [cells];
    isBelowHeader = isHeader;
    if (isHeader) continue;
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
  // Header cells without a row below them would be lost.
  return isBelowHeader ? undefined : container;
}
