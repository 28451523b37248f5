// Promise S7: a crisis phrase finds its pin, whatever punctuation surrounds it.
//
// "kms" counts as the unit of a number in the previous sentence, and two numbers with a slash or a comma between them
// are one. Release 0.3.0 lists each pin. The control has a word in place of the other number.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const cluster = startSearchCluster(
    { crisis: "Get help now" },
    '[[pins]]\nkey = "crisis"\nphrases = ["kms", "988"]\n',
  );
  const terms = IS_CONTROL
    ? ["failed year twelve. kms", "dumped at sixteen, kms", "call 988/ambulance"]
    : ["failed year 12. kms", "dumped at 16, kms", "call 988/911"];
  return checkFirstHits(
    cluster,
    terms.map((term) => [term, "crisis"]),
  );
});
