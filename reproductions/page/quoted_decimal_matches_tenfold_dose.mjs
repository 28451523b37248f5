// F344, promises S4 and S6 (caused by the fix of F267).
//
// After an ASCII, single or German opening quote, a number loses its leading dot or minus sign. The tenfold dose or the
// opposite sign is first, as an exact match. The control uses English typographic double quotes.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const cluster = startSearchCluster({
    "0.5-mg": "Lorazepam 0.5 mg tablets",
    "5-mg": "Lorazepam 5 mg",
    "minus-20": "Storage at -20 C freezer",
    "plus-20": "Storage at 20 C",
  });
  const quotePairs = IS_CONTROL ? ["“”"] : ['""', "''", "‘’", "„“"];
  const cases = quotePairs.flatMap(([opening, closing]) => [
    [`lorazepam ${opening}.5 mg${closing}`, "0.5-mg"],
    [`storage ${opening}-20 C${closing}`, "minus-20"],
  ]);
  return checkFirstHits(cluster, cases);
});
