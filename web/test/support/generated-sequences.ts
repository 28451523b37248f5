// Seeded lines with words, names and numbers in any order, and seeded rows that are detached from their table.

import type { Direction } from "./generated-layouts.js";
import { createItemPicker } from "./random.js";

export interface Item {
  /** A `word` is right-to-left, and a `name` is Latin. */
  kind: "word" | "name" | "number";
  text: string;
  /** The text between this item and the next. */
  separator: string;
}

/** `#` stands for a number. */
const ITEM_FORMS = {
  word: ["ילדים", "למבוגרים", "الأدوية", "للبالغين", "کودکان"],
  name: ["Digoxin", "aspirin", "Vitamin D", "T4", "MTX", "Mg", "Losartan (Cozaar)", "stop"],
  number: [
    "#",
    "#.5",
    "# mg",
    "#mg",
    "# cc",
    "# mg PO",
    "# drops",
    "# mg/kg/day",
    "#%",
    "#-90 mg",
    "<# ml",
    "#% Dextrose",
    "#MP",
  ],
};
const SPACED_SEPARATORS = [", ", "; ", ". ", ": ", ":  ", "  ", " - ", " – ", " = ", "، ", " | ", "\t", " • "];
/** Between digits, these make one value: a ratio, a sum or digit groups. */
const JOINING_SEPARATORS = [" ", " ", "/", " / ", " + ", ";", " & ", " → "];

export function generateSequence(seed: number, direction: Direction): Item[] {
  const pickItem = createItemPicker(`sequence/${seed}`);
  const kinds: Item["kind"][] = [
    direction === "rtl" ? "word" : "name",
    ...Array.from({ length: pickItem([3, 4, 5, 7]) }, () =>
      pickItem<Item["kind"]>(["word", direction === "rtl" ? "name" : "word", "name", "number", "number"]),
    ),
  ];
  return kinds.map((kind, index) => {
    const text = pickItem(ITEM_FORMS[kind]).replace("#", String(11 + index));
    const precedesDigits = /\d$/.test(text) && kinds[index + 1] === "number";
    // A slash makes one quantity of two, such as `120 mg/5 ml`.
    const joiners = JOINING_SEPARATORS.filter(
      (text) => text !== "/" || kind !== "number" || kinds[index + 1] !== "number",
    );
    const separator = pickItem(precedesDigits ? SPACED_SEPARATORS : [...SPACED_SEPARATORS, ...joiners]);
    return { kind, text, separator: index + 1 < kinds.length ? separator : "" };
  });
}

const ROW_FORMATS: ((row: string[]) => string)[] = [
  (row) => row.join("\t"),
  (row) => row.map((cell) => cell.padEnd(12)).join(""),
  (row) => `| ${row.map((cell) => cell.padEnd(9)).join(" | ")} |`,
  (row) => row.map((cell) => cell.padEnd(40)).join(""),
];
const INTERRUPTIONS = ["\n\n", "\n\n## Other\n\nTake with food.\n\n", "\n\nTake with food.\nNever crush.\n"];

/** Returns a text in each format, with rows after each interruption. Only "Adults" has "4000 mg". */
export function listDetachedRowGuides(): string[] {
  const table = [
    ["Drug", "Children", "Adults"],
    ["Ibuprofen", "200 mg", "600 mg"],
  ];
  const detachedTables = [
    [["Aspirin", "", "4000 mg"]],
    [["", "", "4000 mg"]],
    [
      ["Aspirin", "", "4000 mg"],
      ["Naproxen", "250 mg", "750 mg"],
    ],
  ];
  return ROW_FORMATS.flatMap((formatRow) =>
    INTERRUPTIONS.flatMap((interruption) =>
      detachedTables.map((rows) => table.map(formatRow).join("\n") + interruption + rows.map(formatRow).join("\n")),
    ),
  );
}
