// F706, promises S4 and S6.
//
// In the list "4℃、-20℃", the minus counts as the dash of a range, so the title is an exact match for 20℃. The control
// has the same temperatures in the other order.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const formatList = (...items) => (IS_CONTROL ? items.reverse() : items).join("、");

await runCheck(async () => {
  const cluster = startSearchCluster({
    "serum-frozen": `血清保存${formatList("4℃", "-20℃")}`,
    "serum-warm": "血清保存20℃ 使用说明和注意事项",
    "vaccine-frozen": `ワクチン保管${formatList("5度", "-25度")}`,
    "vaccine-warm": "ワクチン保管25度 使用説明と注意事項",
  });
  return checkFirstHits(cluster, [
    ["血清保存20℃", "serum-warm"],
    ["ワクチン保管25度", "vaccine-warm"],
  ]);
});
