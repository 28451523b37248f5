// F569, promise L7.
//
// In a right-to-left line, two spaces after a colon, or a slash before a name, put the first drug's dose beside the second
// drug. The control has single spaces and a semicolon.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const [SPACE, SEPARATOR] = IS_CONTROL ? [" ", "; "] : ["  ", "/"];

await runCheck(() =>
  checkDrawnText([
    [`תרופות Digoxin:${SPACE}0.25 mg, Atenolol:${SPACE}50 mg`, "0.25 mg, Atenolol :Digoxin"],
    [`الأدوية Amlodipine - 5 mg${SEPARATOR}Valsartan - 160 mg`, "Valsartan - Amlodipine"],
  ]),
);
