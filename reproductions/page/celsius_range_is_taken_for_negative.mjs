// F745, promises S4 and S6.
//
// The end of the range "2摄氏度-8摄氏度" (2 to 8 degrees Celsius) is read as -8, because its unit has several characters. The
// guide for 25 degrees comes first, as exact. The control has a tilde in the title.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const cluster = startSearchCluster({
    refrigerator: `胰岛素保存2摄氏度${IS_CONTROL ? "~" : "-"}8摄氏度`,
    room: "胰岛素开封后保存25摄氏度 2至8周",
  });
  return checkFirstHits(cluster, [
    ["胰岛素保存2-8摄氏度", "refrigerator"],
    ["胰岛素保存2~8摄氏度", "refrigerator"],
  ]);
});
