// The columns of fixed-width text. A tab either starts the next field, as in a spreadsheet's export, or advances to the
// next stop of an editor. The two differ in meaning if a tab follows a tab, which is an empty field or padding.

/** The East Asian characters and emoji that take two columns in a fixed-width font. */
const WIDE_PATTERN = /[\u1100-\u115f\u2e80-\ua4cf\uac00-\ud7a3\uf900-\ufaff\uff00-\uff60\u{1f300}-\u{3ffff}]/gu;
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

/** Aligns the tabs of `lines` only by a reading that fits every one of them. Code always has an editor's stops. */
export function selectTabLayout(lines: string[], isCode: boolean): TabLayout {
  const rows = lines.filter((line) => line.trimEnd().includes("\t")).map((line) => line.replace("\n", "").split("\t"));
  const isEqualInAllRows = (describeRow: (fields: string[]) => unknown): boolean =>
    new Set(rows.map((fields) => String(describeRow(fields)))).size === 1;
  if (!lines.some((line) => /\t\t/.test(line.trimEnd()))) return { findStop: createFieldStops(rows), showsTabs: false };
  if (!lines.some((line) => /\t/.test(line.trim()))) return { findStop: findEditorStop, showsTabs: false };
  if (isCode || isEqualInAllRows(listEditorColumns)) return { findStop: findEditorStop, showsTabs: true };
  if (isEqualInAllRows((fields) => fields.length)) return { findStop: createFieldStops(rows), showsTabs: true };
  return { findStop: (column) => column + GAP_COLUMN_COUNT, showsTabs: true };
}
