// The columns of a table's cells, by HTML's table model.

export interface GridCell {
  cell: HTMLTableCellElement;
  columnIndex: number;
}

/** Yields each cell of `table` with the index of its first column. */
export function* listGridCells(table: HTMLTableElement): Generator<GridCell> {
  /** For each column, the index of the first row that no earlier cell spans. */
  let freeRowIndexes: number[] = [];
  for (const [rowIndex, row] of [...table.rows].filter((row) => !row.hidden).entries()) {
    if (!row.previousElementSibling) freeRowIndexes = [];
    let columnIndex = 0;
    for (const cell of row.cells) {
      if (cell.hidden) continue;
      while ((freeRowIndexes[columnIndex] ?? 0) > rowIndex) columnIndex++;
      yield { cell, columnIndex };
      // A span of 0 reaches to the last row.
      for (let count = cell.colSpan; count > 0; count--) {
        freeRowIndexes[columnIndex++] = rowIndex + (cell.rowSpan || Infinity);
      }
    }
  }
}
