// Keeps each line of a table's cell beside the same line of the other cells, as on a screen on which no line wraps. Authors
// write several medicines in one cell and their doses in the next, and a line that wraps would shift them.

import { INLINE_SELECTOR } from "./inline-text.js";

/** These are one line, whatever they contain. */
const WHOLE_SELECTOR = "img, hr, table, details, .omitted, .tpir-text, .columns, .spaced, .footnote-ref";

interface CellLines {
  cell: HTMLTableCellElement;
  /** The outermost first node of each line but the first. */
  starts: Node[];
  /** Whether an empty line precedes one with text. */
  hasEmptyLine: boolean;
}

/** Splits each row in which several cells have several lines into one row for each line. */
export function alignCellLines(table: HTMLTableElement): void {
  let spanningCells: { cell: HTMLTableCellElement; rowCount: number }[] = [];
  for (const row of [...table.rows].filter((row) => !row.hidden)) {
    if (!row.previousElementSibling) spanningCells = [];
    const cells = [...row.cells].filter((cell) => !cell.hidden);
    const cellLines = cells.map(listLines);
    const severalLines = cellLines.filter(({ starts }) => starts.length > 0);
    const rowCounts = cells.map((cell) => cell.rowSpan);
    let lastCells = cells;
    // An empty line may have made up for one that wrapped on the author's screen, and then no pairing is known.
    const hasEqualCounts = severalLines.every(({ starts }) => starts.length === severalLines[0]?.starts.length);
    if (!hasEqualCounts && severalLines.some(({ hasEmptyLine }) => hasEmptyLine)) {
      for (const { cell } of severalLines) cell.dataset.unstyled ??= "empty lines in a cell";
    } else if (severalLines.length > 1) {
      const addedRowCount = severalLines.reduce((count, { starts }) => Math.max(count, starts.length), 0);
      lastCells = splitRow(row, cellLines, addedRowCount);
      for (const { cell } of spanningCells) cell.rowSpan += addedRowCount;
    }
    for (const [index, cell] of lastCells.entries()) spanningCells.push({ cell, rowCount: rowCounts[index] ?? 1 });
    spanningCells = spanningCells.filter((spanningCell) => --spanningCell.rowCount > 0);
  }
}

function listLines(cell: HTMLTableCellElement): CellLines {
  const starts: Node[] = [];
  const filledLines = new Set<number>();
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
        if (element ? !element.matches("br") : node.textContent?.trim()) filledLines.add(starts.length);
        [state, firstElement] = [element?.matches("br") ? "ended" : "inLine", undefined];
      }
      if (isBlock && state === "inLine") state = "ended";
    }
  };
  visitChildren(cell);
  return { cell, starts, hasEmptyLine: [...filledLines].some((lineIndex, index) => lineIndex !== index) };
}

/** Returns the cell that has the last line of each of `cellLines`. */
function splitRow(row: HTMLTableRowElement, cellLines: CellLines[], addedRowCount: number): HTMLTableCellElement[] {
  const addedRows = Array.from({ length: addedRowCount }, () => cloneElement(row));
  const lastCells = cellLines.map(({ cell, starts }) => {
    for (const list of cell.querySelectorAll("ol")) numberItems(list);
    const { rowSpan } = cell;
    cell.removeAttribute("rowspan");
    const addedCells = [...starts].reverse().map((start) => extractLine(cell, start));
    for (const [lineIndex, addedCell] of addedCells.reverse().entries()) addedRows[lineIndex]?.append(addedCell);
    // A span of 0 reaches to the last row.
    const [lastCell, lastSpan] = [addedCells.at(-1) ?? cell, rowSpan && rowSpan + addedRowCount - starts.length];
    if (lastSpan !== 1) lastCell.rowSpan = lastSpan;
    return lastCell;
  });
  for (const addedRow of addedRows.reverse()) {
    addedRow.className = "continued";
    row.after(addedRow);
  }
  return lastCells;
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
