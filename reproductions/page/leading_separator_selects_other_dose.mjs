// F626, promises S4 and S6.
//
// A dose that starts with an Arabic comma lists the tenfold dose as an exact match, and the title "2 .5 mg" is an exact
// match for 0.5 mg. The control has the ASCII comma, and the space after the dot.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const cluster = startSearchCluster({
    "warfarin-0.5": "Warfarin 0.5 mg for older people with warnings",
    "warfarin-5": "Warfarin 5 mg tablets",
    "lorazepam-0.5": "Lorazepam 0.5 mg for older people with warnings",
    "lorazepam-2.5": `Lorazepam ${IS_CONTROL ? "2. 5" : "2 .5"} mg tablets`,
  });
  return checkFirstHits(cluster, [
    [`warfarin ${IS_CONTROL ? "," : "\u060c"}5 mg`, "warfarin-0.5"],
    ["lorazepam 0.5 mg", "lorazepam-0.5"],
  ]);
});
