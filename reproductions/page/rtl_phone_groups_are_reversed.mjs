// Promise L7: signs, digits and units are never reordered.
//
// In a right-to-left line, the digit groups of an unlinked phone number are reversed unless it has one of a few shapes:
// "800 4673" is drawn "4673 800". The control has hyphens between the groups.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const SEPARATOR = IS_CONTROL ? "-" : " ";
/** The text before the number, the number, and the text after it. */
const CASES = [
  ["اتصل على", "800 4673", " للدعم النفسي"],
  ["الخط الساخن:", "4439 5777", ""],
  ["هاتف:", "2462 1730", " للطوارئ"],
  ["با شماره", "13 11 14", " تماس بگیرید"],
  ["התקשרו", "1 700 50 70 60", " עכשיו"],
];

await runCheck(() =>
  checkDrawnText(
    CASES.map(([before, number, after]) => {
      const groups = number.split(" ");
      return [`${before} ${groups.join(SEPARATOR)}${after}`, groups.slice(-2).reverse().join(SEPARATOR)];
    }),
  ),
);
