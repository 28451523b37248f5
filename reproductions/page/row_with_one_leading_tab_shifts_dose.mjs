// F892, promise L7.
//
// A detached row of a table with two columns is prose if its first cell is empty. The adults' dose stands below "Children",
// without a gap symbol. The control keeps the row in its table.

import { IS_CONTROL, runCheck } from "./support.mjs";
import { checkOffsets, isNearerToChildren } from "./text_offsets.mjs";

const SEPARATOR = IS_CONTROL ? "\n" : "\n\nTake with food.\nDaily limit:\n\n";

await runCheck(() =>
  checkOffsets(
    `Children\tAdults\n250 mg\t1000 mg${SEPARATOR}\t4000 mg`,
    ["4000", "Children", "Adults"],
    isNearerToChildren,
  ),
);
