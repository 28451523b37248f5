// F491, promises S4 and S6.
//
// A space inside a number, or before a sign, lists another dose or blood group first. The control has no such space.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const space = IS_CONTROL ? "" : " ";
  const cluster = startSearchCluster({
    "lorazepam-0.5": "Lorazepam 0.5 mg tablets",
    "lorazepam-5": "Lorazepam 5 mg",
    "adrenaline-1000": `Adrenaline 1${space}:${space}1000 injection`,
    "adrenaline-10000": "Adrenaline 1:10000",
    negative: "Blood O- donor advice",
    positive: "Blood O+ donor",
  });
  return checkFirstHits(cluster, [
    [`lorazepam 0.${space}5 mg`, "lorazepam-0.5"],
    ["adrenaline 1:1000", "adrenaline-1000"],
    [`blood O${space}- donor`, "negative"],
  ]);
});
