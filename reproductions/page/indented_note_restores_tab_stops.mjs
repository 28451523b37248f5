// F974, promise L7.
//
// An indented list in a code fence disables the gap symbols of its rows. The adults' dose keeps its tab stops, and stands
// below "Children". The control's list has no indentation.

import { IS_CONTROL, runCheck } from "./support.mjs";
import { checkOffsets } from "./text_offsets.mjs";

const TABLE = "Drug\t\tChildren\tAdults\nParacetamol\t250 mg\t\t1000 mg\n\nTake with food.\nRead the leaflet.";
const FENCED_TEXT = `Aspirin\t\t\t\t600 mg\n\nNotes:\n${IS_CONTROL ? "" : "    "}- after meals`;

await runCheck(() =>
  checkOffsets(
    `${TABLE}\n\n\`\`\`\n${FENCED_TEXT}\n\`\`\``,
    ["600 mg", "Children", "Adults"],
    ([dose, children, adults]) => dose >= children && dose < (children + adults) / 2,
  ),
);
