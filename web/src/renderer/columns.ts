// The columns of fixed-width text. A tab advances to the next stop of an editor, or starts the next field of a
// spreadsheet's export, and a text does not declare which. Rows are aligned only where the stops already align them.

/** The East Asian characters and emoji that take two columns in a fixed-width font. */
const WIDE_PATTERN = /[\u1100-\u115f\u2e80-\ua4cf\uac00-\ud7a3\uf900-\ufaff\uff00-\uff60\u{1f300}-\u{3ffff}]/gu;
/** A bullet, or text that ends with a colon, may introduce its line. The tab after it then starts no column. */
const LINE_LABEL_PATTERN = /^[\p{Pd}*•·▪◦]$|[:：]$/u;
const TAB_STOP_DISTANCE = 8;

/** A tab advances to the next stop, without or with a symbol, or it starts a new line of its row. */
export type TabLayout = "stops" | "visible-stops" | "lines";

export function countColumns(text: string): number {
  return [...text.replace(/[\p{M}\p{Cf}]/gu, "").replace(WIDE_PATTERN, "..")].length;
}

export function findTabStop(column: number): number {
  return column + TAB_STOP_DISTANCE - (column % TAB_STOP_DISTANCE);
}

/** Returns the column at which each of the `fields` of a line starts. */
function listStartColumns(fields: string[]): number[] {
  let column = 0;
  return fields.map((field) => {
    const start = column;
    column = findTabStop(column + countColumns(field));
    return start;
  });
}

/** `hasSpaceColumns` says whether a line without tabs has columns. Only the width of a tab would align others with it. */
export function selectTabLayout(lines: string[], isCode: boolean, hasSpaceColumns: boolean): TabLayout {
  if (hasSpaceColumns) return isCode ? "visible-stops" : "lines";
  if (!lines.some((line) => line.trim().includes("\t"))) return "stops";
  const rows = lines.filter((line) => line.trimEnd().includes("\t")).map((line) => line.replace("\n", "").split("\t"));
  const fitsAllRows = (describeRow: (fields: string[]) => unknown): boolean =>
    rows.length > 1 && new Set(rows.map((fields) => String(describeRow(fields)))).size === 1;
  const haveOneKind = fitsAllRows(([first = ""]) => LINE_LABEL_PATTERN.test(first.trim()));
  if (haveOneKind && fitsAllRows(listStartColumns)) return "stops";
  const listFilledColumns = (fields: string[]): number[] =>
    listStartColumns(fields).filter((_, index) => fields[index]);
  // A code block declares that it is preformatted.
  return isCode || (haveOneKind && fitsAllRows(listFilledColumns)) ? "visible-stops" : "lines";
}
