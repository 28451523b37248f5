// F712, promise L7.
//
// A Latin phrase with at most one number does not wrap, even if it spans two sentences. "For children: Acamol 250 mg.
// Aspirin is forbidden" is drawn with Aspirin beside "for children", and Acamol 250 mg beside "forbidden". The control
// starts the second sentence with a right-to-left word.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const createCase = (label, dose, conjunction, otherDrug, predicate) => [
  `${label} ${dose} ${IS_CONTROL ? `${conjunction} ` : ""}${otherDrug} ${predicate}`,
  // The drawn text is read from the left, so the letters of `label` are reversed.
  `${otherDrug} ${[...label].reverse().join("")}`,
];

await runCheck(() =>
  checkDrawnText([
    createCase("לילדים:", "Acamol 250 mg.", "אבל", "Aspirin", "אסור"),
    createCase("בבוקר", "Humalog 10 units,", "ואילו", "Lantus", "בערב"),
    createCase("جرعة الطفل", "Paracetamol 250 mg.", "لكن", "Aspirin", "ممنوع"),
  ]),
);
