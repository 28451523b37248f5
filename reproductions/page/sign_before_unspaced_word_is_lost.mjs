// Promises S4 (signs) and S6: an opposite sign is never an exact match.
//
// Chinese and Korean attach "type" to a blood group. The minus sign is then taken for a hyphen, so "O-型血" lists
// "O+型血" first, as an exact match. The control has a space after each sign.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const [plus, minus] = IS_CONTROL ? ["+ ", "- "] : ["+", "-"];
  const cluster = startSearchCluster({
    "o-positive": `O${plus}型血`,
    "o-negative": `O${minus}型血的输血须知`,
    "rh-positive": `RH${plus}형 수혈`,
    "rh-negative": `RH${minus}형 수혈 주의 사항`,
  });
  return checkFirstHits(cluster, [
    [`O${minus}型血`, "o-negative"],
    [`RH${minus}형 수혈`, "rh-negative"],
  ]);
});
