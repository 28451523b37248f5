// F975, promise L7.
//
// The dose of a drug with a right-to-left name moves to the next line, before the Latin drug of the next sentence:
// "Morphine / 5 mg. Paracetamol 1000 mg Oral". The control ends the first sentence with a semicolon.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const SEPARATOR = IS_CONTROL ? ";" : ".";

await runCheck(() =>
  checkDrawnText([
    [`المورفين 5 mg${SEPARATOR} Paracetamol 1000 mg Oral`, `/ 5 mg${SEPARATOR} Paracetamol`],
    [`אינסולין 10 units${SEPARATOR} Metformin 500 mg. Take with food`, `/ 10 units${SEPARATOR} Metformin`],
    [`الأنسولين 10 units${SEPARATOR} Lantus 20 units. Humalog 5 units`, `/ 10 units${SEPARATOR} Lantus`],
  ]),
);
