// Promises S3 and S6: search lists the dose that was typed.
//
// "10 mg/ml" lists "10 mg/5 ml" first, and "2 мг" lists "1 мг 2 раза", both as exact matches. "50mcg" lists "50 mg"
// before "50 µg". The control has the notations that the unit rules know.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const [volume, milligram, dose] = IS_CONTROL ? ["1 ml", "mg", "50 mcg"] : ["ml", "мг", "50mcg"];
  const cluster = startSearchCluster({
    "morphine-other": "Morphine 10 mg/5 ml",
    "morphine-typed": `Morphine sulfate 10 mg/${volume} solution for injection`,
    "warfarin-other": `Варфарин 1 ${milligram} 2 раза`,
    "warfarin-typed": `Варфарин таблетки 2 ${milligram} инструкция по применению`,
    "fentanyl-other": "Fentanyl 50 mg",
    "fentanyl-typed": "Fentanyl 50 µg patch",
  });
  return checkFirstHits(cluster, [
    [`morphine 10 mg/${volume}`, "morphine-typed"],
    [`варфарин 2 ${milligram}`, "warfarin-typed"],
    [`fentanyl ${dose}`, "fentanyl-typed"],
  ]);
});
