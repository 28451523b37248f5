// Shows lines with columns as a table. If the column of a cell is in doubt, each cell stays where the source has it.

import { createElement } from "../dom.js";
import { isRightToLeft } from "./direction.js";
import { linkPhoneNumbers } from "./phone.js";
import { MAX_REPEATED_HEADER_LENGTH, renderTable } from "./table.js";

const TAB_WIDTH = 8;
/** A line that only draws a border. */
const RULE_PATTERN = /^(?=.*(?:[-=_]{4}|-\s?\||\|\s?:?--))(?=.*[-=_]{3})[-=_+|:\s]+$/;
const GAP_PATTERN = /\s{2,}|\t/;
/** Words with single spaces between them. */
const CELL_PATTERN = /\S+(?:\s\S+)*/g;

/** `position` is the number of the table in its text. */
export function renderColumns(allLines: string[], position: number): HTMLElement {
  const lines = allLines.filter((line) => !RULE_PATTERN.test(line));
  const rows = splitCells(lines);
  const [header = [], ...bodyRows] = rows ?? [];
  if (
    !rows ||
    bodyRows.length === 0 ||
    (header.join().length + header.length) * rows.length > MAX_REPEATED_HEADER_LENGTH
  ) {
    return renderAlignedSource(allLines);
  }
  const cells = rows.map((row) =>
    row.map((text) => ({ alignment: "", renderContent: () => linkPhoneNumbers(text, "") })),
  );
  // A first row with numbers may be data, which must not label the other rows.
  return renderTable(cells, position, header[0] === "" || !/\p{N}/u.test(header.join()));
}

/** Returns `undefined` unless the column of each cell is certain. */
function splitCells(lines: string[]): string[][] | undefined {
  const splitLines = (texts: string[], separator: string | RegExp): string[][] =>
    texts.map((line) => line.split(separator).map((cell) => cell.trim()));
  const isRectangular = (rows: string[][]): boolean => rows.every((row) => row.length === rows[0]?.length);
  if (lines.every((line) => line.includes("|"))) {
    const hasBorder = lines.every((line) => /^\s*\|/.test(line));
    const rows = splitLines(hasBorder ? lines.map((line) => line.trim().replace(/^\||\|$/g, "")) : lines, "|");
    return isRectangular(rows) ? rows : undefined;
  }
  const tabbedRows = splitLines(lines, "\t");
  const columnCount = tabbedRows[0]?.length ?? 0;
  if (columnCount > 1 && isRectangular(tabbedRows)) return tabbedRows;
  const indentation = lines.reduce((least, line) => Math.min(least, line.search(/\S/)), Number.POSITIVE_INFINITY);
  const spacedRows = splitLines(
    lines.map((line) => line.slice(indentation).trimEnd()),
    GAP_PATTERN,
  );
  if (isRectangular(spacedRows)) return spacedRows;
  // Some programs omit the empty cells at the end of a row. Repeated tabs in the first row are alignment instead.
  const isSpreadsheet =
    columnCount > 1 && !lines[0]?.includes("\t\t") && tabbedRows.every((row) => row.length <= columnCount);
  return isSpreadsheet ? tabbedRows : undefined;
}

/** Gives each cell the offset that it has in a fixed-width font, whatever its script, and scales the lines to fit. */
function renderAlignedSource(sourceLines: string[]): HTMLElement {
  const lines = sourceLines.map(expandTabs);
  const rows = lines.map((line) => {
    let previousEnd = 0;
    const cells = Array.from(line.matchAll(CELL_PATTERN), ({ 0: text, index }) => {
      const cell = createElement("p", {}, [text]);
      Object.assign(cell.style, { marginInlineStart: `${index - previousEnd}ch`, minWidth: `${text.length}ch` });
      previousEnd = index + text.length;
      return cell;
    });
    return createElement("div", {}, cells);
  });
  const block = createElement("div", { className: "aligned", dir: isRightToLeft(lines.join()) ? "rtl" : "ltr" }, rows);
  block.style.setProperty("--line-length", String(lines.reduce((most, line) => Math.max(most, line.length), 1)));
  return block;
}

/** Each tab becomes at least two spaces, so that it still ends a cell. */
function expandTabs(line: string): string {
  const addCell = (expanded: string, cell: string): string =>
    expanded.padEnd(Math.ceil((expanded.length + 2) / TAB_WIDTH) * TAB_WIDTH) + cell;
  return line.trimEnd().split("\t").reduce(addCell);
}
