// F882, promises S4 and S6.
//
// "Positive" anywhere in the term cancels the dash after a blood group or a receptor, even if it describes another
// word. The control has no space before the dash.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const SPACE = IS_CONTROL ? "" : " ";

await runCheck(async () => {
  const cluster = startSearchCluster({
    rhNegative: "Rh negative mother with an Rh positive baby: anti-D",
    rhPositive: "Rh positive mother and baby",
    her2Negative: "ER positive, HER2 negative tumour: hormone therapy",
    her2Positive: "ER positive, HER2 positive tumour",
  });
  return checkFirstHits(cluster, [
    [`Rh${SPACE}- mother with Rh positive baby`, "rhNegative"],
    [`ER positive HER2${SPACE}- tumour`, "her2Negative"],
  ]);
});
