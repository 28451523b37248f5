// F888, promise L7.
//
// After narrower rows, later rows of the table become a grid of their own, without letters or gap symbols. The adults'
// dose stands below "Children". The control has no narrower rows.

import { IS_CONTROL, runCheck } from "./support.mjs";
import { checkOffsets, isNearerToChildren } from "./text_offsets.mjs";

const TABLE = "Drug         Children   Adults\nParacetamol  250 mg     1 g";
const NARROWER_ROWS = "Shortest time between doses   4 h\nLongest time without advice   3 days";
const LATER_ROWS = "Aspirin                 4000 mg\nIbuprofen    100 mg     400 mg";
const NOTE = "\n\nTake with food.\nNever crush.\n\n";

await runCheck(() =>
  checkOffsets(
    [TABLE, ...(IS_CONTROL ? [] : [NARROWER_ROWS]), LATER_ROWS].join(NOTE),
    ["4000", "Children", "Adults"],
    isNearerToChildren,
  ),
);
