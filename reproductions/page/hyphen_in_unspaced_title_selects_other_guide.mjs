// F702, promises S4 and S6.
//
// The hyphen of the age range "6个月-2岁" (6 months to 2 years), or of a name such as "白介素-6", counts as a minus sign.
// The guide for another age then comes first, as an exact match. The control has "~" or a space in the titles.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const [RANGE_DASH, HYPHEN] = IS_CONTROL ? ["~", " "] : ["-", "-"];

await runCheck(async () => {
  const cluster = startSearchCluster({
    infants: `布洛芬 6个月${RANGE_DASH}2岁 剂量`,
    children: "布洛芬 2岁-6岁 剂量",
    toddlers: "布洛芬 2岁6个月以上 剂量 注意事项",
    "interleukin-6": `白介素${HYPHEN}6检测`,
    "interleukin-2": "白介素-2检测 6岁儿童",
    vaccine: `วัคซีนโควิด${HYPHEN}19`,
    "vaccine-adults": "วัคซีนโควิด สำหรับอายุ 19 ปีขึ้นไป",
  });
  return checkFirstHits(cluster, [
    ["布洛芬 6个月~2岁", "infants"],
    ["白介素6检测", "interleukin-6"],
    ["วัคซีนโควิด 19", "vaccine"],
  ]);
});
