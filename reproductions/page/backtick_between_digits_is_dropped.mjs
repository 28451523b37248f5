// Promise L7: signs, digits and units are never dropped.
//
// Two backticks that stand for apostrophes become a code span, so the Spanish decimal "2`5 ml" is drawn as "25 ml".
// The control uses U+0027.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const MARK = IS_CONTROL ? "'" : "`";

await runCheck(() =>
  checkDrawnText([
    [`Dosis: 1${MARK}5 ml por la mañana y 2${MARK}5 ml por la noche`, "25 ml"],
    [`Don${MARK}t take more than 2${MARK}5 mg`, "25 mg"],
    [`Height 5${MARK}1 to 6${MARK}2`, "51 to 62"],
  ]),
);
