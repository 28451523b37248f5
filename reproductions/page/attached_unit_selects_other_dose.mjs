// F342, promises S3 and S4.
//
// With an attached unit, "3.125mg" does not match "3,125 mg", nor "2 500IU" "2,500 IU". Another dose is first. The client
// of 0.3.0 lists the typed dose first. The control types each number with the title's separator.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const cluster = startSearchCluster({
    "carvedilol-3.125": "Carvedilol 3,125 mg Tabletten",
    "carvedilol-25": "Carvedilol 25 mg",
    "coreg-3.125": "Coreg 3.125mg tablets",
    "coreg-25": "Coreg 25 mg",
    "dalteparin-2500": "Dalteparin 2,500 IU syringe",
    "dalteparin-500": "Dalteparin 500 IU",
  });
  return checkFirstHits(cluster, [
    [`carvedilol ${IS_CONTROL ? "3,125" : "3.125"}mg`, "carvedilol-3.125"],
    [`coreg ${IS_CONTROL ? "3.125" : "3,125"} mg`, "coreg-3.125"],
    [`dalteparin ${IS_CONTROL ? "2,500" : "2 500"}IU`, "dalteparin-2500"],
  ]);
});
