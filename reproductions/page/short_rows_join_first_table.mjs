// Promise L7: every column stays with its own value.
//
// A second table of two columns after its own heading, or a note with one tab, becomes a part of the table before it. The
// adults' maximum then stands below "Children", or has that label. The control has a space in place of that tab.

import { checkAdultDoses } from "./column_headings.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const NARROW_TABLE = "Drug\tChildren\tAdults\nParacetamol\t250 mg\t500 mg\n";
const WIDE_TABLE = "Medicine\tChildren\tAdults\tFrequency\nParacetamol\t250 mg\t500 mg\tevery 6 hours\n";
const DELIMITER = IS_CONTROL ? " " : "\t";

await runCheck(() =>
  checkAdultDoses(
    [
      `${NARROW_TABLE}## Daily limit\nParacetamol${DELIMITER}4000 mg\nAspirin${DELIMITER}3000 mg`,
      `${NARROW_TABLE}\nMaximum a day:${DELIMITER}4000 mg`,
      `${NARROW_TABLE}•${DELIMITER}Max 4000 mg a day`,
      `${WIDE_TABLE}•${DELIMITER}4000 mg a day at most`,
      `${WIDE_TABLE.replace("250", "up to 250")}•${DELIMITER}Max 4000 mg a day`,
    ],
    true,
  ),
);
