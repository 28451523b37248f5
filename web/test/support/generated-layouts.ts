// Seeded lines and tables, in both directions and in every format, with the positions that their source implies.

import { createItemPicker } from "./random.js";

export type Direction = "ltr" | "rtl";

export interface Part {
  text: string;
  /** A value is drawn from left to right in any line. */
  isValue: boolean;
}

export interface GeneratedLayout {
  key: string;
  title: string;
  value: string;
  direction: Direction;
  /** The parts of each follow each other in `direction`, and each starts below the previous one. */
  lines: Part[][];
  titleParts: Part[];
  /** The first row is the header. An empty string is an empty cell. */
  table: string[][];
  format: "text" | "markdown" | "json";
  /** Whether tabs separate the cells of the table. Only then may its rows be stacked. */
  hasTabs: boolean;
}

const WORDS = {
  latin: ["Give", "adults", "children", "daily", "Maximum"],
  arabic: ["الجرعة", "للبالغين", "للأطفال", "يوميا", "الأقصى"],
  hebrew: ["מינון", "למבוגרים", "לילדים", "בבוקר", "מרבי"],
};
/** `#` stands for a number that is unique in its guide. */
const NUMBER_FORMS = [
  "#",
  "#.5",
  "0,#",
  ",#",
  ".#",
  "# 000",
  "#-900",
  "#–900",
  "2 x #",
  "2×#",
  "#/80",
  "1:#",
  "‑#",
  "−#",
  "<#",
  "≥ #",
];
const UNITS = ["", "", " mg", "mg", " mg/5 mL", " °C", "%", " IU", "+", "⁺"];
const OTHER_VALUES = ["1:#", "adrenaline 1:#", "B#–", "K#⁻", "+972 3 # 4567", "# 1/2"];
const SEPARATORS = [" – ", " - ", " — ", " = ", "=", " | ", "|", "\t", "  ", ": ", ", ", "; ", "\u00a0– ", " • "];
const LINE_SEPARATORS = ["\n", "\r\n", "\r", "\v", "\f", "\u0085", "\u2028", "\u2029"];
const LINE_PREFIXES = ["## ", "* ", "1. "];
const LINE_COUNT = 8;
const COLUMN_WIDTH = 24;

const padCells = (row: string[]): string => row.map((cell) => cell.padEnd(COLUMN_WIDTH)).join("");
/** Only the last is Markdown syntax. In Markdown, the others are in a code fence. */
const TABLE_FORMATS: ((rows: string[][]) => string[])[] = [
  (rows) => rows.map((row) => row.join("\t")),
  (rows) => rows.map(padCells),
  (rows) => rows.map((row) => `    ${padCells(row)}`),
  (rows) => rows.flatMap((row) => [padCells(row), ""]),
  (rows) => rows.map((row) => `| ${row.map((cell) => cell.padEnd(COLUMN_WIDTH)).join(" | ")} |`),
  (rows) => rows.map((row, index) => `| ${row.join(" | ")} |${index === 0 ? "\n|---|---|---|" : ""}`),
];

export function generateLayout(seed: number): GeneratedLayout {
  const pickItem = createItemPicker(`layout/${seed}`);
  let numberCount = 0;
  const script = (["latin", "arabic", "hebrew", "arabic"] as const)[seed % 4] ?? "latin";
  const words = WORDS[script];
  const generateValue = (forms: string[]): string => {
    const zero = script === "arabic" ? pickItem([0x30, 0x660, 0x6f0]) : 0x30;
    const text = pickItem(forms).replace("#", String(311 + numberCount++));
    return text.replaceAll(/\d/g, (digit) => String.fromCharCode(zero + Number(digit)));
  };
  const generateQuantity = (): string => generateValue(NUMBER_FORMS) + pickItem(UNITS);
  const generateLine = (separators: string[]): Part[] => {
    const generateWord = (): Part => ({ text: ` ${pickItem(words)} `, isValue: false });
    const generatePart = (): Part => ({ text: generateQuantity(), isValue: true });
    const separator = pickItem(separators);
    // An attached `=` follows a number.
    const first = separator === "=" ? { text: generateValue(["#"]), isValue: true } : generatePart();
    const values = pickItem([true, true, true, false])
      ? [first, { text: separator, isValue: false }, generatePart()]
      : [{ text: generateValue(OTHER_VALUES), isValue: true }];
    return [generateWord(), ...values, generateWord()];
  };
  const joinParts = (parts: Part[]): string =>
    parts
      .map(({ text }) => text)
      .join("")
      .trim();

  const format = (["text", "markdown", "json"] as const)[seed % 3] ?? "text";
  // Such separators give the lines of a text a fixed width, at which they need not fit the screen.
  const lineSeparators = format === "text" ? SEPARATORS.filter((text) => !/[|\t]| {2}/.test(text)) : SEPARATORS;
  const lines = Array.from({ length: LINE_COUNT }, () => generateLine(lineSeparators));
  const table = [[pickItem(["", words[0] ?? ""]), ...words.slice(1, 3)]];
  for (const label of [words[3] ?? "", "Panadol", pickItem(["", words[4] ?? ""])]) {
    const emptyIndex = label ? pickItem([0, 1, 2, 2]) : 2;
    table.push([label, ...[0, 1].map((index) => (index === emptyIndex ? "" : generateQuantity()))]);
  }
  const formatIndex = Math.floor(seed / 4) % (TABLE_FORMATS.length - Number(format !== "markdown"));
  const isFenced = format === "markdown" && formatIndex < TABLE_FORMATS.length - 1;
  // In a code fence, a tab advances to the next stop of an editor.
  const tableLines = TABLE_FORMATS[isFenced ? Math.max(1, formatIndex) : formatIndex]?.(table) ?? [];
  const tableText = tableLines.join(format === "markdown" && !isFenced ? "\n" : pickItem(LINE_SEPARATORS));
  const texts = lines.map(joinParts);
  const formatText = (): string => {
    if (format === "json") return JSON.stringify({ lines: texts, table: tableText });
    const addLine = (text: string): string =>
      format === "text" ? text + pickItem(LINE_SEPARATORS) : `${pickItem(LINE_PREFIXES)}${text}\n\nNext\n\n`;
    return `${texts.map(addLine).join("")}\n\nTable\n\n${isFenced ? `~~~\n${tableText}\n~~~` : tableText}`;
  };
  const titleParts = generateLine(SEPARATORS);
  const direction = script === "latin" ? "ltr" : "rtl";
  return {
    key: `layout/${seed}`,
    title: joinParts(titleParts),
    value: formatText(),
    hasTabs: tableText.includes("\t"),
    direction,
    lines,
    titleParts,
    table,
    format,
  };
}
