// F625, promise S4.
//
// "B-VE" and "B-Ve" list the blood group B+ first. The control writes "ve" in lower case.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const selectCase = (text) => (IS_CONTROL ? text.replace(/V[Ee]\b/, "ve") : text);

await runCheck(async () => {
  const cluster = startSearchCluster({
    "plasma-negative": "Plasma B- for older people with warnings",
    "plasma-positive": "Plasma B+ care",
    "platelets-negative": selectCase("Platelets O -VE for older people with warnings"),
    "platelets-positive": selectCase("Platelets O +VE care"),
    "mother-negative": selectCase("Mother Rh-VE in a second pregnancy with warnings"),
    "mother-positive": selectCase("Mother Rh+VE care"),
  });
  return checkFirstHits(cluster, [
    [selectCase("PLASMA B-VE"), "plasma-negative"],
    [selectCase("plasma B-Ve"), "plasma-negative"],
    [selectCase("platelets O -VE"), "platelets-negative"],
    ["mother rh-ve", "mother-negative"],
  ]);
});
