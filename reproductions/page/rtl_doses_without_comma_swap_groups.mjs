// F624, promise L7.
//
// In a right-to-left line, "children 5 ml / 10 ml for adults" is drawn with 10 ml beside "children" and 5 ml beside
// "for adults". The control separates the doses with a comma and a space.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const createCase = (unit, separator) => {
  const doses = `5 ${unit}${IS_CONTROL ? ", " : separator}10 ${unit}`;
  // The drawn text is read from the left, so the letters of "children" are reversed.
  return [`ילדים ${doses} למבוגרים`, `10 ${unit} ${[..."ילדים"].reverse().join("")}`];
};

await runCheck(() =>
  checkDrawnText([createCase("ml", " / "), createCase("cc", " "), createCase("mg PO", " "), createCase("cc", ",")]),
);
