// Seeded guides in which the context of a value or a cell suggests a reading that its source lacks.

import { createItemPicker } from "./random.js";

/** Words for "per day", "per week", "by age" and "maximum". */
const PRECEDING_WORDS = ["ליום", "ביום:", "לשבוע", "לפי גיל:", "في اليوم", "في الشهر:", "حسب العمر", "در روز", "מרבי"];
/** Words that start like a unit. */
const FOLLOWING_WORDS = ["יחד", "יחסית", "כדורגל", "ملائم", "مغلي", "وحده", "مجموع"];
const SPACED_VALUES = [
  "1 # mg",
  "12 # IU",
  "2 #",
  "1 # 000",
  "# 1/2",
  "# / 90",
  "2 x # mg",
  "2 × #",
  "# + 5",
  "# puffs",
  "2،#",
  "# 4673",
  "4# 5777",
  "1 # 50 70 60",
  "Warfarin: # mg, Aspirin: 100 mg",
  "warfarin - # mg and aspirin 100 mg",
  "Na = # mmol/L, K = 4",
];
const HYPHENATED_VALUES = ["1 - #", "- # °C", "-.#", "-#", "5-#", "# O-", "# (Rh-)", "# +/-"];
const PROSE_WORDS = ["take", "one", "tablet", "with", "water", "before", "breakfast", "and", "never", "two"];
export interface GeneratedContext {
  /** Each line has one value, which must be drawn as `expectedValue`, from left to right and then downwards. */
  lines: { text: string; expectedValue: string }[];
  /** Each row has one empty cell, and a last cell without a heading. */
  schedule: { text: string; rows: string[][] };
  /** Lines with stray white space. */
  prose: string;
}

export function generateContext(seed: number): GeneratedContext {
  const pickItem = createItemPicker(`context/${seed}`);
  let numberCount = 0;
  const generateValue = (forms: string[]): string => pickItem(forms).replace("#", String(311 + numberCount++));

  const lines = Array.from({ length: 6 }).flatMap(() => {
    const spaced = generateValue(SPACED_VALUES);
    const ratio = generateValue(["1 : #", "# : 2"]);
    const hyphenated = generateValue(HYPHENATED_VALUES);
    return [
      { text: `${pickItem(PRECEDING_WORDS)} ${spaced} ${pickItem(FOLLOWING_WORDS)}`, expectedValue: spaced },
      { text: `אדרנלין ${ratio} ${pickItem(FOLLOWING_WORDS)}`, expectedValue: ratio },
      {
        text: `Give ${hyphenated.replaceAll("-", "\u00ad")} only`,
        expectedValue: hyphenated.replace(/(\d)-(?=\d)/, "$1\ufffd"),
      },
    ];
  });

  const header = [pickItem(["Drug", "Medication"]), "Morning", "Evening"];
  const bodyRows = [pickItem(["Simvastatin", "ASA"]), pickItem(["Ramipril", "Iron"])].map((drug, index) => {
    const doses = [generateValue(["# mg"]), ""];
    return [drug, ...(index === 0 ? doses.toReversed() : doses), index === 0 ? "with food" : "fasting"];
  });
  const rows = [header, ...bodyRows];
  const columnWidth = pickItem([13, 20, 30]);
  const formatRow = (row: string[]): string =>
    seed % 2 === 0 ? row.join("\t") : row.map((cell) => cell.padEnd(columnWidth)).join("");

  const gap = ["  ", "   ", "\t"][seed % 3] ?? "";
  const generateClause = (): string =>
    Array.from({ length: pickItem([3, 5, 7]) }, () => pickItem(PROSE_WORDS)).join(" ");
  const proseLines = [2, 3].map((clauseCount) => Array.from({ length: clauseCount }, generateClause).join(`,${gap}`));

  return {
    lines,
    schedule: { text: rows.map(formatRow).join("\n"), rows },
    prose: proseLines.join("\n"),
  };
}
