// Keeps each line of a table's cell beside the same line of the other cells, as on a screen on which no line wraps. Authors
// write several medicines in one cell and their doses in the next, and a line that wraps would shift them.

import { INLINE_SELECTOR } from "./inline-text.js";

/** These are one line, whatever they contain. */
const WHOLE_SELECTOR = "img, hr, table, details, .omitted, .tpir-text, .columns, .footnote-ref";

/** Splits each row in which several cells have several lines into one row for each line. */
export function alignCellLines(table: HTMLTableElement): void {
  let spanningCells: { cell: HTMLTableCellElement; rowCount: number }[] = [];
  for (const row of [...table.rows].filter((row) => !row.hidden)) {
    if (!row.previousElementSibling) spanningCells = [];
    const cells = [...row.cells].filter((cell) => !cell.hidden);
    const ownCells = cells.filter((cell) => cell.rowSpan === 1);
    spanningCells.push(...cells.filter((cell) => cell.rowSpan > 1).map((cell) => ({ cell, rowCount: cell.rowSpan })));
    const lineStarts = ownCells.map(listLineStarts);
    if (lineStarts.filter((starts) => starts.length > 0).length > 1) {
      const addedRowCount = splitRow(row, ownCells, lineStarts);
      for (const { cell } of spanningCells) cell.rowSpan += addedRowCount;
    }
    spanningCells = spanningCells.filter((spanningCell) => --spanningCell.rowCount > 0);
  }
}

/** Returns the outermost first node of each line of `cell` but the first. */
function listLineStarts(cell: Element): Node[] {
  const starts: Node[] = [];
  let state: "empty" | "inLine" | "ended" = "empty";
  /** The outermost element that has been entered since the last content. */
  let firstElement: Element | undefined;
  const visitChildren = (parent: Element): void => {
    for (const node of parent.childNodes) {
      const element = node instanceof HTMLElement ? node : undefined;
      if (element ? element.hidden : !/[^ \t\n]/.test(node.textContent ?? "")) continue;
      const isBlock = element?.matches(`:not(${INLINE_SELECTOR}, br, img, .omitted, .footnote-ref)`);
      if (isBlock && state === "inLine") state = "ended";
      if (element && !element.matches(`br, ${WHOLE_SELECTOR}`)) {
        firstElement ??= element;
        visitChildren(element);
        if (firstElement === element) firstElement = undefined;
      } else {
        if (state === "ended") starts.push(firstElement ?? node);
        [state, firstElement] = [element?.matches("br") ? "ended" : "inLine", undefined];
      }
      if (isBlock && state === "inLine") state = "ended";
    }
  };
  visitChildren(cell);
  return starts;
}

/** Returns the number of rows that it adds after `row`. */
function splitRow(row: HTMLTableRowElement, cells: HTMLTableCellElement[], lineStarts: Node[][]): number {
  const addedRowCount = lineStarts.reduce((count, starts) => Math.max(count, starts.length), 0);
  const addedRows = Array.from({ length: addedRowCount }, () => cloneElement(row));
  const columns = cells.map((cell, index) => {
    for (const list of cell.querySelectorAll("ol")) numberItems(list);
    const starts = [...(lineStarts[index] ?? [])].reverse();
    const addedCells = starts.map((start) => extractLine(cell, start)).reverse();
    for (const [lineIndex, addedCell] of addedCells.entries()) addedRows[lineIndex]?.append(addedCell);
    if (starts.length < addedRowCount) (addedCells.at(-1) ?? cell).rowSpan = 1 + addedRowCount - starts.length;
    return [cell, ...addedCells];
  });
  // Empty lines may have made up for a line that wrapped on the author's screen.
  const splitColumns = columns.filter((column) => column.length > 1);
  const isEmpty = (cell: Element): boolean => !cell.textContent?.trim() && !cell.querySelector("img");
  const hasPadding = (column: Element[]): boolean => column.some((cell, index) => isEmpty(cell) && column[index + 1]);
  if (splitColumns.some((column) => column.length <= addedRowCount) && splitColumns.some(hasPadding)) {
    for (const cell of splitColumns.flat()) cell.dataset.unstyled ??= "empty lines in a cell";
  }
  for (const addedRow of addedRows.reverse()) {
    addedRow.className = "continued";
    row.after(addedRow);
  }
  return addedRowCount;
}

/** Moves `start` and all that follows it in `cell` to a new cell. */
function extractLine(cell: HTMLTableCellElement, start: Node): HTMLTableCellElement {
  let [node, content]: [Node, Node] = [start, start];
  for (;;) {
    const [parent, laterNodes] = [node.parentElement ?? cell, [] as Node[]];
    for (let next = node.nextSibling; next; next = next.nextSibling) laterNodes.push(next);
    const clone = cloneElement(parent);
    // The first line of an item has its marker.
    if (clone.matches("li")) clone.setAttribute("type", "none");
    for (const child of [content, ...laterNodes]) clone.append(child);
    if (parent === cell) return clone as HTMLTableCellElement;
    [node, content] = [parent, clone];
  }
}

function cloneElement<Type extends HTMLElement>(element: Type): Type {
  const clone = element.cloneNode() as Type;
  clone.removeAttribute("id");
  return clone;
}

/** Gives each item its number, which then does not depend on the items before it. */
function numberItems(list: HTMLOListElement): void {
  const items = list.querySelectorAll<HTMLLIElement>(":scope > li");
  let number = list.reversed && !list.hasAttribute("start") ? items.length : list.start;
  for (const item of items) {
    if (!item.hasAttribute("value")) item.value = number;
    number = item.value + (list.reversed ? -1 : 1);
  }
}
