// Rows whose cells have several lines. Authors write several medicines in one cell and their doses in the next, so each
// line must stay beside the lines that are beside it on a desktop. The page never pairs lines itself: it keeps them from
// wrapping, or gives the table its desktop width, and lets the table scroll.

import { INLINE_SELECTOR } from "./inline-text.js";
import { PAGE_COLUMN_COUNT } from "./text.js";

const BLOCK_SELECTOR = `:not(${INLINE_SELECTOR}, br, img, .omitted, .footnote-ref)`;
/** These have another height on the page than in the browser's own drawing. */
const REDRAWN_SELECTOR = "img, details, .omitted, .tpir-text, .columns, .line-separator, .tpir-break";
/** A larger vertical shift puts a line beside another one. */
const MAX_SHIFT_PX = 4;
/** Allows for borders and rounding. */
const MAX_CELL_OVERFLOW_PX = 1;

/** Two quantities, between which a narrow column may wrap a line. */
const QUANTITY_PAIR_PATTERN = /\p{N}\s?\p{L}\P{N}*\s\p{N}/u;

/** The cells without a forced line break whose quantities the author may have put on separate lines by a width. */
const wrappingCells = new WeakSet<Element>();
/** The notices of content that has no box in the browser's own drawing. */
export const boxlessNotices = new WeakSet<Element>();

/**
 * Gives the class `paired` to each row of `table` whose lines a wrapped line could shift against each other, and
 * `continued` to the further rows that one of its cells with several lines spans.
 */
export function markPairedRows(table: HTMLTableElement): void {
  let remainingRowCount = 0;
  const hasWidths = table.matches("[data-width]") || !!table.querySelector("[data-width]");
  for (const row of [...table.rows].filter((row) => !row.hidden)) {
    if (!row.previousElementSibling) remainingRowCount = 0;
    const cells = [...row.cells].filter(
      (cell) => !cell.hidden && (cell.textContent?.trim() || cell.querySelector("img")),
    );
    const lineLengths = cells.map(listLineLengths);
    const multilineCells = cells.filter((_, index) => (lineLengths[index]?.length ?? 0) > 1);
    // A span of 0 reaches to the last row.
    const spannedRowCount = multilineCells.reduce((count, cell) => Math.max(count, cell.rowSpan || Infinity), 0);
    const isProse = lineLengths.some((lengths) => lengths.some((length) => length > PAGE_COLUMN_COUNT));
    const startsLevel = cells.every(isAlignedAtTop) && new Set(cells.map(describeTopOffset)).size === 1;
    for (const [index, cell] of hasWidths && !isProse ? cells.entries() : []) {
      if (lineLengths[index]?.length === 1 && QUANTITY_PAIR_PATTERN.test(cell.textContent ?? ""))
        wrappingCells.add(cell);
    }
    const hasPosition = !startsLevel || cells.some((cell) => wrappingCells.has(cell));
    const hasPositionedCell = multilineCells.length === 1 && cells.length > 1 && !isProse && hasPosition;
    if (remainingRowCount > 0) row.classList.add("paired", "continued");
    else if (multilineCells.length > 1 || spannedRowCount > 1 || hasPositionedCell) row.classList.add("paired");
    remainingRowCount = Math.max(remainingRowCount, spannedRowCount) - 1;
    if (!row.matches(".paired")) continue;
    for (const notice of row.querySelectorAll(".omitted")) {
      if (!boxlessNotices.has(notice)) continue;
      // In the cell, the notice would be a further line.
      if (table.nextElementSibling?.matches(".omitted")) notice.remove();
      else table.after(notice);
    }
  }
}

/** Returns the number of characters in each line of `cell`, if no line wraps. */
function listLineLengths(cell: HTMLTableCellElement): number[] {
  const lengths: number[] = [];
  let length = 0;
  const endLine = (isForced = false): void => {
    if (length > 0 || isForced) lengths.push(length);
    length = 0;
  };
  const visitChildren = (parent: Element): void => {
    for (const node of parent.childNodes) {
      if (node instanceof Text) {
        const lines = parent.closest("pre") ? node.data.split("\n") : [node.data];
        for (const [index, line] of lines.entries()) {
          if (index > 0) endLine(true);
          if (/[^ \t\n]/.test(line)) length += line.replace(/[ \t\n]+/g, " ").length;
        }
      } else if (!(node instanceof HTMLElement) || node.hidden || boxlessNotices.has(node)) continue;
      else if (node.matches("br")) endLine(true);
      else if (node.matches("img, .omitted")) length++;
      else if (node.matches(BLOCK_SELECTOR)) {
        endLine();
        const lineCount = lengths.length;
        visitChildren(node);
        // Google Docs exports a blank line as an empty paragraph with a height.
        endLine(lengths.length === lineCount && node.style.minHeight !== "");
      } else visitChildren(node);
    }
  };
  visitChildren(cell);
  endLine();
  return lengths;
}

function isAlignedAtTop(cell: HTMLElement): boolean {
  const parts = [cell, cell.parentElement, cell.parentElement?.parentElement];
  const alignment = parts.map((part) => part?.style.verticalAlign).find((value) => value && value !== "inherit");
  return alignment === "top" || alignment === "baseline";
}

/** Returns the declared margins and paddings above the first line of `cell`. */
function describeTopOffset(cell: HTMLElement): string {
  let description = "";
  for (let element: Element | null = cell; element instanceof HTMLElement; element = element.firstElementChild) {
    const lengths = [element.style.marginTop, element.style.paddingTop];
    description += lengths.filter((length) => /[1-9]/.test(length)).join();
  }
  return description;
}

/**
 * Selects the layout of each of `tables` that is displayed and has paired rows, once. The class `desktop` gives it the
 * author's widths. The class `compact` only keeps paired rows from wrapping, and is selected if that moves no line and is
 * no wider, or if text would overflow a cell of the author's width. A row gets a frame if the selected layout moves a
 * line, or if its pairing depends on what the page lacks: the author's font, and line breaks inside numbers.
 */
export function selectTableLayouts(tables: HTMLTableElement[]): void {
  const pendingTables = tables.filter(
    (table) => !table.matches(".desktop, .compact") && table.querySelector(".paired") && table.offsetWidth > 0,
  );
  const rowGroups = pendingTables.map(listRowGroups);
  // All tables change before any is measured, so that the browser computes each layout once.
  const measureLayout = (className: string): { width: number; lineOffsets: number[][]; hasOverflow: boolean }[] => {
    for (const table of pendingTables) table.classList.add(...className.split(" "));
    const layouts = pendingTables.map((table, index) => ({
      width: table.offsetWidth,
      lineOffsets: rowGroups[index]?.map(measureLineOffsets) ?? [],
      hasOverflow: className === "desktop" && [...table.querySelectorAll("td, th")].some(isCellOverflowing),
    }));
    for (const table of pendingTables) table.classList.remove(...className.split(" "));
    return layouts;
  };
  const layouts = ["desktop", "compact", "desktop narrow-font", "desktop wide-font", "desktop broken-numbers"].map(
    measureLayout,
  );
  const screenWidths = pendingTables.map((table) => table.parentElement?.clientWidth ?? 0);
  const classNames = screenWidths.map((screenWidth, tableIndex) => {
    const [desktop, compact, ...variants] = layouts.map((layout) => layout[tableIndex]);
    let isCompact = (compact?.width ?? 0) <= Math.max(desktop?.width ?? 0, screenWidth);
    for (const [index, cells] of rowGroups[tableIndex]?.entries() ?? []) {
      const isShifted = (layout: typeof desktop): boolean =>
        !!layout?.lineOffsets[index]?.some(
          (offset, lineIndex) => Math.abs(offset - (desktop?.lineOffsets[index]?.[lineIndex] ?? 0)) > MAX_SHIFT_PX,
        );
      isCompact &&= !isShifted(compact);
      const isUncertain = variants.some(isShifted) || (desktop?.hasOverflow && isShifted(compact));
      if (!isUncertain && !cells.some((cell) => cell.querySelector(REDRAWN_SELECTOR))) continue;
      for (const cell of cells) cell.dataset.unstyled ??= "the lines of these cells may be paired differently";
    }
    return isCompact || desktop?.hasOverflow ? "compact" : "desktop";
  });
  for (const [index, className] of classNames.entries()) pendingTables[index]?.classList.add(className);
}

function isCellOverflowing(cell: Element): boolean {
  const range = new Range();
  range.selectNodeContents(cell);
  const [content, box] = [range.getBoundingClientRect(), cell.getBoundingClientRect()];
  return content.width > 0 && Math.max(box.left - content.left, content.right - box.right) > MAX_CELL_OVERFLOW_PX;
}

/** Returns the cells with content of each paired row, together with those of the rows that continue it. */
function listRowGroups(table: HTMLTableElement): HTMLTableCellElement[][] {
  const groups: HTMLTableCellElement[][] = [];
  const lastGroups = new Map<Node | null, HTMLTableCellElement[]>();
  for (const row of table.querySelectorAll<HTMLTableRowElement>("tr.paired")) {
    if (!row.matches(".continued")) lastGroups.set(row.parentNode, groups[groups.push([]) - 1] ?? []);
    for (const cell of row.cells)
      if (!cell.hidden && cell.textContent?.trim()) lastGroups.get(row.parentNode)?.push(cell);
  }
  return groups;
}

/** Returns the distance of each cell's content, line break and block, and of a wrapping cell's end, from the first of them. */
function measureLineOffsets(cells: HTMLTableCellElement[]): number[] {
  const range = new Range();
  const tops = cells.flatMap((cell) => {
    range.selectNodeContents(cell);
    const parts = [range, ...cell.querySelectorAll(`br:not(.tpir-break), ${BLOCK_SELECTOR}:not([hidden], [hidden] *)`)];
    const partTops = parts.map((part) => part.getBoundingClientRect().top);
    return wrappingCells.has(cell) ? [...partTops, range.getBoundingClientRect().bottom] : partTops;
  });
  return tops.map((top) => top - (tops[0] ?? 0));
}
