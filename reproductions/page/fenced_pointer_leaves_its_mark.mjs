// F894, promise L7.
//
// In a code fence that also has a table, one level of wide indentation collapses to a symbol. A pointer below a scale then
// stands below another mark. The control has no table.

import { IS_CONTROL, runCheck } from "./support.mjs";
import { checkOffsets } from "./text_offsets.mjs";

const TABLE =
  "Drug          Children    Adults\nParacetamol   250 mg      500 mg\nIbuprofen     100 mg      200 mg\n\n";
const SCALE = `0ml--1ml--2ml--3ml--4ml--5ml\n${" ".repeat(20)}^ fill to here`;

await runCheck(() =>
  checkOffsets(
    `\`\`\`\n${IS_CONTROL ? "" : TABLE}${SCALE}\n\`\`\``,
    ["^ fill", "3ml"],
    ([pointer, previousMark]) => pointer <= previousMark,
  ),
);
