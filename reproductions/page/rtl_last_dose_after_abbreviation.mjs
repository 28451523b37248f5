// Promise L7: every digit and separator stays with its own value.
//
// In a right-to-left line, the last dose of a Latin list is drawn beside the first drug if a full stop or a comma precedes
// it, or if no earlier entry has a number. The control has an Arabic comma between the drugs.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const SEPARATOR = IS_CONTROL ? "\u060c" : ";";

await runCheck(() =>
  checkDrawnText([
    [`תרופות Warfarin tab. 5 mg${SEPARATOR} Aspirin tab. 100 mg`, "100 mg .Warfarin"],
    [`الأدوية Warfarin - 5 mg${SEPARATOR} Aspirin - max. 100 mg`, "100 mg .Warfarin"],
    [`תרופות Warfarin, 5 mg${SEPARATOR} Aspirin, 100 mg`, "100 mg ,Warfarin"],
    [`תרופות Warfarin - stop${SEPARATOR} Aspirin - 100 mg`, "100 mg - Warfarin"],
    [`תרופות 5-FU - 500 mg${SEPARATOR} MTX - 10 mg`, "MTX - 5-FU"],
  ]),
);
