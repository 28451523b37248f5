// Promise L7: signs, digits and units are never dropped.
//
// Text that is extracted from PDF files often has U+00AD for every hyphen. The page draws nothing for it, so
// "1-2 tablets" becomes "12 tablets", and "-20 °C" becomes "20 °C". The control uses U+002D.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const HYPHEN = IS_CONTROL ? "-" : "\u00ad";

await runCheck(() =>
  checkDrawnText([
    [`Take 1${HYPHEN}2 tablets every 4${HYPHEN}6 hours`, "12 tablets"],
    [`Store at ${HYPHEN}20 °C`, "at 20"],
    [JSON.stringify({ dose: `5${HYPHEN}10 mg` }), "510 mg"],
  ]),
);
