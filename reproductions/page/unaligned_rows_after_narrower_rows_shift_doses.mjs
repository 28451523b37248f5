// F977, promise L7.
//
// F888 remains if a long name shifts the cells of one later row. The rows become a grid of their own, and the adults'
// dose stands below "Children". The control's name fits its column.

import { IS_CONTROL, runCheck } from "./support.mjs";
import { checkOffsets, isNearerToChildren } from "./text_offsets.mjs";

const TABLE = "Drug         Children   Adults\nParacetamol  250 mg     1 g";
const NARROWER_ROWS = "Shortest time between doses   4 h\nLongest time without advice   3 days";
const LATER_ROWS = `Aspirin                 600 mg\n${IS_CONTROL ? "Ibuprofen  " : "Ibuprofen syrup"}  100 mg     400 mg`;
const NOTE = "\n\nTake with food.\nNever crush.\n\n";

await runCheck(() =>
  checkOffsets([TABLE, NARROWER_ROWS, LATER_ROWS].join(NOTE), ["600 mg", "Children", "Adults"], isNearerToChildren),
);
