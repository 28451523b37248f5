// F749, promise L7.
//
// A number with a right-to-left unit joins the Latin name before it, even across a sentence's end, and the line wraps
// before the unit. "Do not take Aspirin. 2 tablets of Acamol" has the line "Aspirin. 2". The control has a word before
// the number.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const createCase = (warning, drugName, word, number, remainder) => [
  `${warning} ${drugName} ${IS_CONTROL ? `${word} ` : ""}${number} ${remainder}`,
  `/ ${drugName} ${number} /`,
];

await runCheck(() =>
  checkDrawnText([
    createCase("לא ליטול", "Aspirin.", "רק", "2", "כדורים של אקמול מספיקים"),
    createCase("لا تعط الطفل", "Ibuprofen.", "فقط", "250", "ملغ من الباراسيتامول تكفي"),
    createCase("به جای", "Diclofenac,", "فقط", "500", "میلی‌گرم استامینوفن مصرف کنید"),
  ]),
);
