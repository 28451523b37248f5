// F711, promise L7.
//
// A run of spaces no longer ends Latin text. Below the headings "drug, children, adults", the detached right-to-left row
// "aspirin, N/A, 500 mg" is drawn with 500 mg second and N/A third. The control has a Hebrew word in place of N/A.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const TABLE = "תרופה        ילדים      מבוגרים\nאקמול        250 mg     1000 mg\n\n## נוספים\n\nיש ליטול עם אוכל.\n\n";
const DRUG_NAME = "אספירין";

const createCase = (gap) => [
  TABLE + [DRUG_NAME, IS_CONTROL ? "אסור" : "N/A", "500 mg"].join(gap),
  // The drawn text is read from the left, so the letters of the name are reversed.
  `500 mg ${[...DRUG_NAME].reverse().join("")}`,
];

await runCheck(() => checkDrawnText([createCase("  "), createCase("    ")]));
