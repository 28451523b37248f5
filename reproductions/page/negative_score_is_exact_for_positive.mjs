// F752, promises S4 and S6.
//
// After a script without spaces, a minus is a sign only before degrees. The guide for a T-score of -2.5 is the exact
// first hit for 2.5, and that for a height of -2 SD for 2 SD. The control has a space before each minus.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const GAP = IS_CONTROL ? " " : "";

await runCheck(async () => {
  const cluster = startSearchCluster({
    "density-low": `骨密度T值${GAP}-2.5`,
    "density-high": "骨密度T值2.5以上",
    "height-low": `身長${GAP}−2SD`,
    "height-high": "身長+2SD以上",
  });
  return checkFirstHits(cluster, [
    ["骨密度T值2.5", "density-high"],
    ["骨密度T值+2.5", "density-high"],
    ["身長 +2SD", "height-high"],
  ]);
});
