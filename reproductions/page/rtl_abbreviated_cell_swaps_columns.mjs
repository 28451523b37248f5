// F751, promise L7.
//
// Two spaces after a dot do not end Latin text. Below the headings "drug, children, adults", the detached right-to-left
// row "aspirin, N.A., 500 mg" has 500 mg to the right of N.A., in the children's position. The control has N/A.

import { checkDrawnText } from "./drawn_text.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const TABLE = "תרופה  ילדים  מבוגרים\nאקמול  250 mg  1000 mg\n\n## נוספים\n\nיש ליטול עם אוכל.\n\n";
const CELL_TEXT = IS_CONTROL ? "N/A" : "N.A.";

await runCheck(() => checkDrawnText([[`${TABLE}אספירין  ${CELL_TEXT}  500 mg`, `${CELL_TEXT} 500 mg`]]));
