// Splits lines into the cells of a table. Equal numbers of nonempty cells prove nothing, because a run of white space
// can hide an empty cell. A cell's column comes from the delimiters before it, or from the heading above it.

/** The offsets are those of a fixed-width font. */
export interface PositionedCell {
  text: string;
  start: number;
  end: number;
}

const TAB_WIDTH = 8;
/** Each cell is compared with each heading, so this limit keeps the time linear. */
const MAX_HEADER_LENGTH = 2000;
/** A line that only draws a border, unless it has a cell of signs. */
const RULE_PATTERN = /^(?=.*(?:[-=_]{4}|-\s?\||\|\s?:?--))(?=.*[-=_]{3})[-=_+|:\s]+$/;
/** A result such as `+++`, `+-` or `-`. */
const SIGNS_PATTERN = /^(?!.*---)[-+]+$/;
/** A list item, or a row of two cells that starts with a sign or a number. */
const TABBED_ITEM_PATTERN = /^(?:[^\p{L}\p{N}\s#]|\d{1,9}[.)])\t[^\t]*$/u;
/** A label with a colon, and one value. */
const LABELLED_VALUE_PATTERN = /^[^\t]*[:：] *\t+[^\t]+$/;
/** Words with single spaces between them, or one white space character. */
const TOKEN_PATTERN = /\S+(?:[^\S\t]\S+)*|\s/g;
const VISIBLE_CHARACTER_PATTERN = /[^\p{Mn}\p{Cf}]/gu;
const WIDE_CHARACTER_PATTERN = /[\u2e80-\ua4cf\uac00-\ud7a3\uff01-\uff60]/g;

/** Returns `undefined` unless the column of each cell is certain. */
export function splitCells(allLines: string[]): string[][] | undefined {
  const hasSigns = (line: string): boolean => line.split(/[\s|]/).some((cell) => SIGNS_PATTERN.test(cell));
  const lines = allLines.filter((line) => !RULE_PATTERN.test(line) || hasSigns(line));
  if (lines.length < 2 || (lines[0]?.length ?? 0) > MAX_HEADER_LENGTH) return undefined;
  if (lines.every((line) => line.includes("|"))) return splitAtBars(lines);
  return hasInnerTab(lines) ? splitAtTabs(lines) : (splitAtEqualGaps(lines) ?? splitAtHeadings(lines));
}

export function hasInnerTab(lines: string[]): boolean {
  return lines.some((line) => line.trim().includes("\t"));
}

/** The tabs of such a line may only separate the value from its label, and give it no column. */
export function isLabelledValue(line: string): boolean {
  return LABELLED_VALUE_PATTERN.test(line);
}

export function listPositionedCells(line: string): PositionedCell[] {
  let end = 0;
  return (line.match(TOKEN_PATTERN) ?? []).flatMap((text) => {
    const start = end;
    end += text === "\t" ? TAB_WIDTH - (start % TAB_WIDTH) : measureWidth(text);
    return text.trim() ? [{ text, start, end }] : [];
  });
}

function measureWidth(text: string): number {
  return (text.match(VISIBLE_CHARACTER_PATTERN)?.length ?? 1) + (text.match(WIDE_CHARACTER_PATTERN)?.length ?? 0);
}

function splitAtBars(lines: string[]): string[][] | undefined {
  const hasBorder = lines.every((line) => /^\s*\|/.test(line));
  const rows = splitLines(hasBorder ? lines.map((line) => line.trim().replace(/^\||\|$/g, "")) : lines, "|");
  return isRectangular(rows) ? rows : undefined;
}

/**
 * Repeated tabs are either empty cells or alignment. Returns `undefined` unless exactly one result fits the headings,
 * and has every cell of every row. A row with fewer cells may be a note or belong to another table.
 */
function splitAtTabs(lines: string[]): string[][] | undefined {
  const [rows, alignedRows] = [splitLines(lines, "\t"), splitAtHeadings(lines)];
  const [header = [], ...bodyRows] = rows;
  const itemCount = lines.filter((line) => TABBED_ITEM_PATTERN.test(line)).length;
  if (itemCount > 0 && itemCount < bodyRows.length) return undefined;
  const lacksColon = (row: string[]): boolean => row.length > 1 && !/[:：]$/.test(row[0] ?? "");
  if (lines.slice(1).some(isLabelledValue) && bodyRows.some(lacksColon)) return undefined;
  const completeRows = isRectangular(rows.filter((row) => row.length > 1)) ? rows : undefined;
  const isComplete = (row: string[]): boolean =>
    row.length === 1 || (row.length === alignedRows?.[0]?.length && row.slice(1).every(Boolean));
  const completeAlignedRows = alignedRows?.every(isComplete) ? alignedRows : undefined;
  if (lines.some((line) => !line.includes("\t") && /\s\s\S/.test(line))) return completeAlignedRows;
  if (!lines.some((line) => /\t *\t/.test(line.trimEnd()))) return completeRows;
  const hasAllHeadings = bodyRows.every((row) => row.every((text, index) => !text || index === 0 || header[index]));
  const usesAllHeadings = header.every((text, index) => !text || bodyRows.some((row) => row[index]));
  if (!hasAllHeadings && !(usesAllHeadings && isRectangular(bodyRows))) return completeAlignedRows;
  const differs = alignedRows?.some((row, rowIndex) =>
    row.some((text, index) => text && text !== rows[rowIndex]?.[index]),
  );
  return differs ? undefined : completeRows;
}

/** A run of spaces is a delimiter if all runs are equal. One in each line is more likely a typing error in prose. */
function splitAtEqualGaps(lines: string[]): string[][] | undefined {
  const texts = lines.map((line) => line.trimEnd());
  const gaps = new Set(texts.flatMap((text) => text.match(/\s{2,}/g) ?? []));
  const rows = splitLines(texts, /\s{2,}/);
  return gaps.size === 1 && isRectangular(rows) && rows.some((row) => row[0] && row.length > 2) ? rows : undefined;
}

/** Returns `undefined` unless each cell overlaps exactly one cell of the first line, and no other of its line does. */
function splitAtHeadings(lines: string[]): string[][] | undefined {
  const [header = [], ...bodyRows] = lines.map(listPositionedCells);
  const headerStart = header[0]?.start ?? 0;
  const hasEmptyCorner = bodyRows.some(([first]) => first && first.end <= headerStart);
  const headings = hasEmptyCorner ? [{ text: "", start: 0, end: headerStart }, ...header] : header;
  const rows = [headings.map(({ text }) => text)];
  for (const cells of bodyRows) {
    const row: string[] = [];
    for (const { text, start, end } of cells) {
      const overlaps = (heading?: PositionedCell): boolean => !!heading && heading.start < end && start < heading.end;
      const index = headings.findIndex(overlaps);
      if (index < row.length || overlaps(headings[index + 1])) return undefined;
      while (row.length < index) row.push("");
      row.push(text);
    }
    rows.push(row);
  }
  return rows;
}

export function splitLines(lines: string[], delimiter: string | RegExp): string[][] {
  return lines.map((line) => line.split(delimiter).map((cell) => cell.trim()));
}

function isRectangular(rows: string[][]): boolean {
  return rows.every((row) => row.length === rows[0]?.length);
}
