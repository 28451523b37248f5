// Promise S6: a different number is never an exact match.
//
// The Spanish decimal "2'5" is the number 25, in a term and in a title. The control has a decimal comma.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const [straight, curly] = IS_CONTROL ? [",", ","] : ["'", "’"];
  const cluster = startSearchCluster({
    "metotrexato-25": "Metotrexato 25 mg",
    "metotrexato-2.5": "Metotrexato 2,5 mg",
    "prednisona-2.5": `Prednisona 2${straight}5 mg`,
    "prednisona-25": "Prednisona 25 mg comprimidos",
  });
  return checkFirstHits(cluster, [
    [`metotrexato 2${straight}5 mg`, "metotrexato-2.5"],
    [`metotrexato 2${curly}5 mg`, "metotrexato-2.5"],
    ["prednisona 25 mg", "prednisona-25"],
  ]);
});
