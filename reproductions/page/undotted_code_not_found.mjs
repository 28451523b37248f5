// Promise S4: a term matches split or joined words.
//
// An ICD-10 code typed without its dot, as claims print it, finds nothing, and the result is exhaustive. The client of
// 0.3.0 finds it. The control types the dot.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const titles = { "E11.9": "E11.9 Type 2 diabetes", "J45.909": "J45.909 Asthma", "F32.1": "F32.1 Depressive episode" };
  const cases = Object.keys(titles).map((code) => [IS_CONTROL ? code : code.replace(".", ""), code]);
  return checkFirstHits(startSearchCluster(titles), cases);
});
