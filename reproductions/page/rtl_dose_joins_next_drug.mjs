// Promise L7: every digit and separator stays with its own value.
//
// In a right-to-left line, "Warfarin: 5 mg, Aspirin: 100 mg" is split into "Warfarin", "5 mg, Aspirin" and "100 mg".
// The second drug is drawn between the first one and its dose. The control has an Arabic comma between the drugs.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const COMMA = IS_CONTROL ? "\u060c" : ",";

await runCheck(() =>
  checkDrawnText([
    [`الأدوية Warfarin: 5 mg${COMMA} Aspirin: 100 mg`, "Aspirin :Warfarin"],
    [`תרופות Warfarin - 5 mg${COMMA} Aspirin - 100 mg`, "Aspirin - Warfarin"],
    [`ערכים LDL = 100 mg/dL${COMMA} HDL = 40 mg/dL`, "HDL = LDL"],
  ]),
);
