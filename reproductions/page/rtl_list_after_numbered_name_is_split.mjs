// F623, promise L7.
//
// In a right-to-left line, a Latin list whose first item starts with a digit is drawn with the first dose beside the second
// drug. The control starts each list with a letter.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const CASES = [
  ["5% Dextrose", "Dextrose 5%", " - 500 ml, Insulin - 10 units", "10 units - 500 ml, Insulin"],
  ["0.9% NaCl", "NaCl 0.9%", ": 500 ml, KCl: 20 ml", "20 ml :500 ml, KCl"],
  ["6MP", "Mercaptopurine", " - 50 mg, MTX - 20 mg", "20 mg - 50 mg, MTX"],
];

await runCheck(() =>
  checkDrawnText(
    CASES.map(([name, controlName, remainder, wrongText]) => [
      `תרופות: ${IS_CONTROL ? controlName : name}${remainder}`,
      wrongText,
    ]),
  ),
);
