// Promise L7: signs, digits and units are never reordered.
//
// "Adrenaline 1 : 1000" is still drawn "1000 : 1" if the next word merely starts like a unit, as the Hebrew "together"
// and the Arabic "suitable" do. The control has another word there.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(() =>
  checkDrawnText([
    [`יש לתת אדרנלין 1 : 1000 ${IS_CONTROL ? "" : "יחד "}עם חמצן`, "1000 : 1"],
    [`الأدرينالين 1 : 1000 ${IS_CONTROL ? "صالح" : "ملائم"} للحقن`, "1000 : 1"],
  ]),
);
