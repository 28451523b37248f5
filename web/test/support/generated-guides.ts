// Seeded guides that put values of many forms in many contexts.

import { createItemPicker } from "./random.js";

export interface GeneratedGuide {
  key: string;
  value: string;
  format: "json" | "markdown";
  /** Each must be drawn whole and from left to right. */
  expectedValues: string[];
}

/** A detached dash or plus is not part of a value. `page-layout.test.ts` checks its position. */
const SIGNS = ["", "", "", "-", "+", "−", "±", "<", "> ", "≥", "~"];
const NUMBER_FORMS = ["#", "#.5", "0.#", "# 000", "#,000", "#-900", "#–900", "2 x #", "#/80", "1:#", "0800-#-456"];
const UNITS = ["", " mg", "mg", " mg/5 mL", " °C", "°", "%", " %", " µg/kg", " IU (2 mL)", " mg*3", " mg (*)", "+"];
const VALUE_COUNT = 24;

/** `@` stands for a value. */
const LINE_TEMPLATES = [
  "@",
  "@ daily",
  "@ يوميا.",
  "Give @ daily, or @ weekly.",
  "خذ @ يوميا.",
  "الجرعة: @.",
  "الجرعة (@) أو @، فقط",
  "الجرعة @. @ للأطفال",
  "יש לקחת @ ביום",
  "\u200fPanadol دواء @",
  "Give الباراسيتامول @ daily",
  "Give باراسيتامول @ or ايبوبروفين @",
  "هذا سطر طويل يلتف قرب حافة الشاشة عند @ ثم يستمر",
];
const BLOCK_TEMPLATES = [
  "$",
  "$",
  "First line\n$",
  "سطر أول\n$",
  "## $",
  "- $\n- other",
  "* item\n  * $",
  "1. $",
  "| Dose |\n|---|\n| $ |",
  "| Age group | Weight | Morning | Midday | Evening | Maximum |\n|-|-|-|-|-|-|\n| Adult | 70 kg | none | none | $ | $ |",
  "| العمر | الجرعة |\n|---|---|\n| بالغ | $ |",
];

function escapeMarkdown(text: string): string {
  return text.replaceAll(/[*>~]/g, "\\$&");
}

export function generateGuide(seed: number): GeneratedGuide {
  const pickItem = createItemPicker(String(seed));
  const expectedValues: string[] = [];
  const generateValue = (): string => {
    // The counter makes each value unique in its guide.
    let number = pickItem(NUMBER_FORMS).replace("#", String(311 + expectedValues.length));
    const zero = pickItem([0x30, 0x30, 0x30, 0x660, 0x6f0]);
    number = number.replaceAll(/\d/g, (digit) => String.fromCharCode(zero + Number(digit)));
    const [sign, unit] = [pickItem(SIGNS), pickItem(UNITS)];
    expectedValues.push(sign + number + unit);
    const isStrong =
      unit.startsWith(" ") && !unit.includes("*") && pickItem([true, false, false]) && /^(|.+ )$/.test(sign);
    if (isJson) return sign + number + unit;
    return escapeMarkdown(sign) + (isStrong ? `**${number}**` : number) + escapeMarkdown(unit);
  };
  const generateLine = (): string => pickItem(LINE_TEMPLATES).replaceAll("@", generateValue);
  const isJson = seed % 6 === 0;
  const blocks: string[] = [];
  while (expectedValues.length < VALUE_COUNT) {
    blocks.push(isJson ? generateLine() : pickItem(BLOCK_TEMPLATES).replaceAll("$", generateLine));
  }
  const value = isJson ? JSON.stringify({ doses: blocks }) : blocks.join("\n\nNext\n\n");
  return { key: `generated/${seed}`, value, format: isJson ? "json" : "markdown", expectedValues };
}
