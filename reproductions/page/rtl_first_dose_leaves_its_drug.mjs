// F887, promise L7.
//
// In a right-to-left line, a dose with an abbreviated unit is cut from the Latin name after it. That name starts the next
// line, beside the next drug's dose: "Adrenaline, 2 amp. Atropine". The control has no dots.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const DOT = IS_CONTROL ? "" : ".";

await runCheck(() =>
  checkDrawnText([
    [`תרופות: 1 amp${DOT} Adrenaline, 2 amp${DOT} Atropine`, "/ Adrenaline, 2 amp"],
    [`خذ 2 tabs${DOT} Panadol, 1 tab${DOT} Aspirin يوميا`, "/ Panadol, 1 tab"],
  ]),
);
