// Promises S3 and S6, and docs/client.md: a record with every typed word precedes those with only something similar.
//
// "A" and "I" count only after one of 13 English words. "haemophilia A treatment" lists haemophilia B first, as an exact
// match, and "diabetes tipo I" lists tipo II. The control uses "C" and "III" for them.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const [letter, numeral] = IS_CONTROL ? ["C", "III"] : ["A", "I"];
  const cluster = startSearchCluster({
    "haemophilia-other": "Haemophilia B treatment",
    "haemophilia-typed": `Haemophilia ${letter}: treatment and home care`,
    "vitamina-other": "Vitamina D dosis",
    "vitamina-typed": `Vitamina ${letter}: dosis diaria recomendada`,
    "diabetes-other": "Diabetes tipo II",
    "diabetes-typed": `Diabetes tipo ${numeral} en niños pequeños`,
  });
  return checkFirstHits(cluster, [
    [`haemophilia ${letter} treatment`, "haemophilia-typed"],
    [`vitamina ${letter} dosis`, "vitamina-typed"],
    [`diabetes tipo ${numeral}`, "diabetes-typed"],
  ]);
});
