// Promises S3 and S4, and docs/client.md: a record with every typed number precedes those with another number.
//
// "2 500" with a no-break space, "2 500" with a space and "2500" are different numbers, and so are "1.000" and "1000".
// A reader who types a title as it is shown gets another dose first. The client of 0.3.0 lists the typed dose first.
// The control types each number with the title's separator.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const cluster = startSearchCluster({
    "fragmine-12500": "Fragmine 12\u00a0500 UI",
    "fragmine-2500": "Fragmine 2\u00a0500 UI seringue",
    "tinzaparin-4500": "Tinzaparin 4 500 IU",
    "tinzaparin-3500": "Tinzaparin 3 500 IU syringe",
    "colecalciferol-10000": "Colecalciferol 10.000 IE",
    "colecalciferol-1000": "Colecalciferol 1.000 IE Tabletten",
  });
  return checkFirstHits(cluster, [
    [`fragmine ${IS_CONTROL ? "2\u00a0500" : "2 500"} UI`, "fragmine-2500"],
    [`tinzaparin ${IS_CONTROL ? "3 500" : "3500"} IU`, "tinzaparin-3500"],
    [`colecalciferol ${IS_CONTROL ? "1.000" : "1000"} IE`, "colecalciferol-1000"],
  ]);
});
