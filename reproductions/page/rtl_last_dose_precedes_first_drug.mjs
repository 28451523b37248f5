// Promise L7: every digit and separator stays with its own value.
//
// In a right-to-left line, the last dose of a Latin list is drawn before the first drug if its own name ends with a digit
// or a bracket, or if it is the upper limit of a range. The control has an Arabic comma between the drugs.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const COMMA = IS_CONTROL ? "\u060c" : ",";

await runCheck(() =>
  checkDrawnText([
    [`תרופות Warfarin - 5 mg${COMMA} Vitamin B6 - 100 mg`, "100 mg - Warfarin"],
    [`الأدوية Warfarin - 5 mg${COMMA} Aspirin (Bayer) - 100 mg`, "100 mg - Warfarin"],
    [`תרופות Warfarin: 5 mg${COMMA} Aspirin: 75 - 100 mg`, "100 mg - Warfarin"],
    [`ערכים TSH = 2.5${COMMA} T4 = 12`, "12 = TSH"],
    [`ערכים Ca - 9.5 mg/dL${COMMA} Mg - 2 mg/dL`, "Mg - Ca"],
  ]),
);
