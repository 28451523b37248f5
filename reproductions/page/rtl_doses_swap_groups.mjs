// F561, promise L7.
//
// In a right-to-left line, "children 5 cc, 10 cc for adults" is drawn with 10 cc beside "children" and 5 cc beside
// "for adults". The control has the unit ml in each dose.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const selectUnit = (unit) => (IS_CONTROL ? "ml" : unit);
const createCase = (firstLabel, unit, separator, secondLabel) => {
  const doses = `5 ${selectUnit(unit)}${separator} 10 ${selectUnit(unit)}`;
  return [`${firstLabel} ${doses} ${secondLabel}`, doses];
};

await runCheck(() =>
  checkDrawnText([
    createCase("ילדים", "cc", ",", "למבוגרים"),
    createCase("ילדים", "mg PO", ";", "למבוגרים"),
    createCase("للأطفال", "mg IV", ".", "للبالغين"),
    createCase("בבוקר", "drops", ",", "בערב"),
    createCase("کودکان", "cc", " -", "برای بزرگسالان"),
  ]),
);
