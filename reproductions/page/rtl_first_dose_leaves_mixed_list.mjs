// F976, promise L7.
//
// F887 remains if the next drug has a lowercase name, a formula or a dose by weight. The first drug starts a line beside
// the second dose: "Adrenaline, 500 ml saline". The control has no dots.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const DOT = IS_CONTROL ? "" : ".";

await runCheck(() =>
  checkDrawnText(
    ["500 ml saline", "40 mmol KCl", "0.02 mg/kg Atropine"].map((item) => [
      `תרופות: 1 amp${DOT} Adrenaline, ${item}`,
      `/ Adrenaline, ${item}`,
    ]),
  ),
);
