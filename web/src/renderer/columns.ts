// The columns of fixed-width text. A tab either starts the next field, as in a spreadsheet's export, or advances to the
// next stop of an editor. The two differ in meaning if a tab follows a tab, which is an empty field or padding,
// and rows with different numbers of tabs do not show which field belongs to which.

/** The East Asian characters and emoji that take two columns in a fixed-width font. */
const WIDE_PATTERN = /[\u1100-\u115f\u2e80-\ua4cf\uac00-\ud7a3\uf900-\ufaff\uff00-\uff60\u{1f300}-\u{3ffff}]/gu;
/** A bullet, or text that ends with a colon, may introduce its line. The tab after it then starts no column. */
const LINE_LABEL_PATTERN = /^[\p{Pd}*•·▪◦]$|[:：]$/u;
const EDITOR_STOP_DISTANCE = 8;
const GAP_COLUMN_COUNT = 2;

export interface TabLayout {
  /** Returns the column after a tab that starts at `column`, and that `tabIndex` tabs of its line precede. */
  findStop: (column: number, tabIndex: number) => number;
  /** Whether each tab has a symbol, so that the reader can count them. */
  showsTabs: boolean;
}

export function countColumns(text: string): number {
  return [...text.replace(/[\p{M}\p{Cf}]/gu, "").replace(WIDE_PATTERN, "..")].length;
}

function findEditorStop(column: number): number {
  return column + EDITOR_STOP_DISTANCE - (column % EDITOR_STOP_DISTANCE);
}

/** Returns the columns at which an editor shows the non-empty `fields` of a line. */
function listEditorColumns(fields: string[]): number[] {
  let column = 0;
  return fields.flatMap((field) => {
    const start = column;
    column = findEditorStop(column + countColumns(field));
    return field ? [start] : [];
  });
}

/** Makes each column as wide as its widest field. */
function createFieldStops(rows: string[][]): TabLayout["findStop"] {
  const stops: number[] = [];
  for (const fields of rows) {
    for (const [index, field] of fields.slice(0, -1).entries()) {
      stops[index] = Math.max(stops[index] ?? 0, countColumns(field) + GAP_COLUMN_COUNT, 2 * GAP_COLUMN_COUNT);
    }
  }
  for (let index = 1; index < stops.length; index++) stops[index] = (stops[index - 1] ?? 0) + (stops[index] ?? 0);
  return (column, tabIndex) => stops[tabIndex] ?? column;
}

/** Aligns the tabs of `lines` only by a reading that fits several rows, and every one of them. */
export function selectTabLayout(lines: string[], isCode: boolean): TabLayout {
  if (!lines.some((line) => line.trim().includes("\t"))) return { findStop: findEditorStop, showsTabs: false };
  const rows = lines.filter((line) => line.trimEnd().includes("\t")).map((line) => line.replace("\n", "").split("\t"));
  const fitsAllRows = (describeRow: (fields: string[]) => unknown): boolean =>
    rows.length > 1 && new Set(rows.map((fields) => String(describeRow(fields)))).size === 1;
  const haveOneKind = fitsAllRows(([first = ""]) => LINE_LABEL_PATTERN.test(first.trim()));
  const areFields = haveOneKind && fitsAllRows((fields) => fields.length);
  const hasPadding = lines.some((line) => line.trimEnd().includes("\t\t"));
  if (areFields && !hasPadding) return { findStop: createFieldStops(rows), showsTabs: false };
  // A code block declares that it is preformatted.
  if (isCode || (haveOneKind && fitsAllRows(listEditorColumns))) return { findStop: findEditorStop, showsTabs: true };
  if (areFields) return { findStop: createFieldStops(rows), showsTabs: true };
  return { findStop: (column) => column + GAP_COLUMN_COUNT, showsTabs: true };
}
