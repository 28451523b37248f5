// F705, promises S4 and S7.
//
// With a synonym, "2 .5 mg" lists 0.5 mg first, and "0。5 mg" lists 5 mg. The control types the synonym's meaning.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const DRUG_NAME = IS_CONTROL ? "warfarin" : "coumadin";

await runCheck(async () => {
  const cluster = startSearchCluster(
    { "0.5-mg": "Warfarin 0.5 mg tablets", "2.5-mg": "Warfarin 2.5 mg tablets", "5-mg": "Warfarin 5 mg tablets" },
    '[[synonyms]]\nmeaning = "warfarin"\nphrases = ["coumadin"]\n',
  );
  return checkFirstHits(cluster, [
    [`${DRUG_NAME} 2 .5 mg`, "2.5-mg"],
    [`${DRUG_NAME} 0。5 mg`, "0.5-mg"],
  ]);
});
