// Promise L7: signs, digits and units are never reordered.
//
// The Arabic comma (U+060C) ends a value even between two digits, where it is the decimal or thousands separator that
// Arabic and Persian keyboards have. 2.5 mg is drawn as 5.2 mg. The control has an ASCII comma.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const COMMA = IS_CONTROL ? "," : "\u060c";
/** The text before the number, its two digit groups, and its unit. */
const CASES = [
  ["الجرعة", "2", "5", "ملغ"],
  ["الجرعة", "٠", "٢٥", "ملغ"],
  ["الجرعة القصوى", "1", "500", "ملغ"],
  ["ویتامین د", "۵۰", "۰۰۰", "واحد"],
];

await runCheck(() =>
  checkDrawnText(
    CASES.map(([label, first, second, unit]) => [`${label} ${first}${COMMA}${second} ${unit}`, second + COMMA + first]),
  ),
);
