// F980, promises S4 and S6.
//
// The minus of a score is dropped if an acronym precedes the name of the scale without a space, as in "BMIz值-2".
// The control has that space.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const SPACE = IS_CONTROL ? " " : "";

await runCheck(async () => {
  const cluster = startSearchCluster({
    wasting: `BMI${SPACE}z值-2 消瘦的处理方法`,
    obesity: `BMI${SPACE}z值2`,
    normal: `DXA${SPACE}T值2.5 正常范围的说明`,
    osteoporosis: `DXA${SPACE}T值-2.5`,
  });
  return checkFirstHits(cluster, [
    [`BMI${SPACE}z值-2`, "wasting"],
    [`DXA${SPACE}T值2.5`, "normal"],
  ]);
});
