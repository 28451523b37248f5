// F881, promises S4 and S6.
//
// A plus between spaces only breaks a tie, so "HIV + mother" lists a shorter title with "HIV negative" first. The control
// has no space before the plus.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const SPACE = IS_CONTROL ? "" : " ";

await runCheck(async () => {
  const cluster = startSearchCluster({
    hivPositive: "Breastfeeding for the HIV positive mother: risks and advice",
    hivNegative: "Breastfeeding for the HIV negative mother",
    covidPositive: "COVID positive: isolation at home",
    covidNegative: "COVID negative: isolation",
    gbsPositive: "GBS positive in labour: antibiotics",
    gbsNegative: "GBS negative in labour",
  });
  return checkFirstHits(cluster, [
    [`HIV${SPACE}+ mother breastfeeding`, "hivPositive"],
    [`covid${SPACE}+ isolation`, "covidPositive"],
    [`GBS${SPACE}+ labour`, "gbsPositive"],
  ]);
});
