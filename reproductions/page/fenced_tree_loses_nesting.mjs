// F886, promise L7.
//
// After any table, a step of nine or more spaces in a code fence collapses to one symbol. The inner branches of a decision
// tree are then drawn as the outer ones: "Fever? No -> Paracetamol". The control has no table.

import { IS_CONTROL, runCheck } from "./support.mjs";
import { checkOffsets } from "./text_offsets.mjs";

const TABLE = "| Drug | Dose |\n|---|---|\n| Paracetamol | 250 mg |\n\n";
const TREE = `Fever?
    Yes -> Under 3 months?
               Yes -> Call 112
               No -> Paracetamol
    No -> Rest`;

await runCheck(() =>
  checkOffsets(
    `${IS_CONTROL ? "" : TABLE}\`\`\`\n${TREE}\n\`\`\``,
    ["No -> Paracetamol", "No -> Rest"],
    ([inner, outer]) => inner <= outer,
  ),
);
