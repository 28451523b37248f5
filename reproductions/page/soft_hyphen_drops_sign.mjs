// Promise L7: signs, digits and units are never dropped.
//
// Text from a PDF file can have U+00AD for every hyphen. The page draws it only directly beside a digit, so a blood
// group loses its sign, and "1 - 2 tablets" loses its dash. The control uses U+002D.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const HYPHEN = IS_CONTROL ? "-" : "\u00ad";

await runCheck(() =>
  checkDrawnText([
    [`Take 1 ${HYPHEN} 2 tablets`, "1 2 tablets"],
    [`Give blood of group O${HYPHEN} only`, "O only"],
    [`Base excess ${HYPHEN}.5`, "excess .5"],
    [`Store at ${HYPHEN} 20 °C`, "at 20"],
  ]),
);
