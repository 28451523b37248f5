// Promise L7: signs, digits and units are never reordered.
//
// After the Hebrew, Arabic or Persian words for "per day" or "per week", the page takes the first digit group for the
// number of the day. "1 500 mg" is drawn "500 mg 1", and "1 1/2" is drawn "1/2 1". Release 0.3.0 kept the order.
// The control has another word before each value.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

/** The text before the value, that of the control, the value, and the wrong drawing from left to right. */
const CASES = [
  ["המינון המרבי ליום:", "המינון המרבי:", "1 500 mg", "500 mg 1"],
  ["الجرعة القصوى في اليوم", "الجرعة القصوى", "2 400 ملغ", "400 2"],
  ["الجرعة في اليوم:", "الجرعة:", "1 1/2 قرص", "1/2 1"],
  ["המינון לשבוע", "המינון", "12 500 IU", "500 IU 12"],
  ["حداکثر در روز", "حداکثر", "1 500 mg", "500 mg 1"],
  ["לחץ דם ביום", "לחץ דם", "140 / 90", "90 / 140"],
];

await runCheck(() =>
  checkDrawnText(
    CASES.map(([label, controlLabel, value, wrongText]) => [
      `${IS_CONTROL ? controlLabel : label} ${value}`,
      wrongText,
    ]),
  ),
);
