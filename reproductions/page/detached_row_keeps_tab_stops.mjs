// F568, promise L7.
//
// A row that is detached from its table is drawn with tab stops or spaces, and the adults' dose stands below "Children".
// In the control, each row directly follows its table, in that table's syntax.

import { checkAdultDoses } from "./column_headings.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const TABBED_TABLE = "Drug\tChildren\tAdults\nIbuprofen\t200 mg\t400 mg\nCodeine\t15 mg\t30 mg\n";
const SPACED_TABLE = "Drug        Children    Adults\nIbuprofen   200 mg      400 mg\nCodeine     15 mg       30 mg\n";
const MARKDOWN_TABLE = "| Drug | Children | Adults |\n|---|---|---|\n| Ibuprofen | 200 mg | 400 mg |\n";

await runCheck(() =>
  checkAdultDoses(
    [
      `${SPACED_TABLE}${IS_CONTROL ? "" : "\n## NSAIDs\n\nTake with food.\n\n"}Aspirin                 4000 mg`,
      `${TABBED_TABLE}${IS_CONTROL ? "" : "\n"}\t\t4000 mg`,
      MARKDOWN_TABLE + (IS_CONTROL ? "| Aspirin | | 4000 mg |" : "\nAspirin\t\t4000 mg"),
    ],
    false,
  ),
);
