// Promise L7: every column stays with its own value.
//
// After a blank line and a subheading, a table's last row is a paragraph with tab stops, so the adults' dose stands below
// "Children". The control has no blank lines.

import { checkAdultDoses } from "./column_headings.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const TABLE = "Drug\tChildren\tAdults\nParacetamol\t250 mg\t500 mg\n";
const BLANK_LINE = IS_CONTROL ? "" : "\n";
const SUBHEADINGS = [`## NSAIDs\n${BLANK_LINE}`, "NSAIDs\n"];

await runCheck(() =>
  checkAdultDoses(
    SUBHEADINGS.map((subheading) => `${TABLE}${BLANK_LINE}${subheading}Aspirin\t\t4000 mg`),
    false,
  ),
);
