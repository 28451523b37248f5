// F572, promise S4.
//
// "1/10000" and "1 in 10000" list the strength 1:1000 first. The control has a colon in the terms.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const SEPARATORS = IS_CONTROL ? [":"] : ["/", " in ", "\u2236"];

await runCheck(async () => {
  const cluster = startSearchCluster({
    "adrenaline-10000": "Adrenaline 1:10,000 prefilled syringe for cardiac arrest",
    "adrenaline-1000": "Adrenaline 1:1000",
  });
  return checkFirstHits(cluster, [
    ...SEPARATORS.map((separator) => [`adrenaline 1${separator}10000`, "adrenaline-10000"]),
  ]);
});
