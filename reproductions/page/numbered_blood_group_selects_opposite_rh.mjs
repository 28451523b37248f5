// F746, promise S4.
//
// A blood group does not take the sign of the Rh factor if its numeral stands between them, as in the Russian "A(II)
// Rh-". The term "A-" lists Rh+ first. The control omits the numerals.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const formatTitle = (group, numeral, suffix) => `Группа крови ${group}${IS_CONTROL ? "" : `(${numeral})`} ${suffix}`;
  const cluster = startSearchCluster({
    "a-negative": formatTitle("A", "II", "Rh- у беременных"),
    "a-positive": formatTitle("A", "II", "Rh+"),
    "b-negative": formatTitle("B", "III", "Rh- у беременных"),
    "b-positive": formatTitle("B", "III", "Rh+"),
  });
  return checkFirstHits(cluster, [
    ["группа крови A-", "a-negative"],
    ["группа крови B-", "b-negative"],
  ]);
});
