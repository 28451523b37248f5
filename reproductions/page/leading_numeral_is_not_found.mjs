// F704, promise S4.
//
// The numeral I is no number at the start of a title, where Chinese, Japanese and Russian put it. So "type 1 diabetes"
// lists type II first. The control has the digit in the titles.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const selectNumeral = (numeral) => (IS_CONTROL ? "1" : numeral);

await runCheck(async () => {
  const cluster = startSearchCluster({
    "diabetes-1": `${selectNumeral("I")}型糖尿病的饮食和治疗`,
    "diabetes-2": "II型糖尿病",
    "burn-1": `${selectNumeral("Ⅰ")}度熱傷の応急処置`,
    "burn-2": "Ⅱ度熱傷",
    "trimester-1": `${selectNumeral("I")} триместр беременности: обследования`,
    "trimester-2": "II триместр беременности",
  });
  return checkFirstHits(cluster, [
    ["1型糖尿病", "diabetes-1"],
    ["1度熱傷", "burn-1"],
    ["1 триместр беременности", "trimester-1"],
  ]);
});
