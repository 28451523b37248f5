// F895, promise L7.
//
// F975 remains if a colon follows the right-to-left drug name: "Morphine: / 5 mg. Paracetamol 1000 mg Oral".
// The control ends the first sentence with a semicolon.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const SEPARATOR = IS_CONTROL ? ";" : ".";

await runCheck(() =>
  checkDrawnText([[`المورفين: 5 mg${SEPARATOR} Paracetamol 1000 mg Oral`, `/ 5 mg${SEPARATOR} Paracetamol`]]),
);
