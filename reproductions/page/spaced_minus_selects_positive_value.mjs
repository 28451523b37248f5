// F885, promises S4 and S6.
//
// A minus between spaces selects a negative number only beside a listed unit or directly after "score". Other terms list
// the positive number first. The control has no space after the minus.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const SPACE = IS_CONTROL ? "" : " ";

await runCheck(async () => {
  const cluster = startSearchCluster({
    osteoporosis: "T-score of -2.5: osteoporosis",
    denseBone: "T-score of 2.5",
    myopia: "Glasses for -6 diopters (myopia)",
    hyperopia: "Glasses for +6 diopters",
    frozen: "Conservar a -20 grados las vacunas",
    ambient: "Conservar a 20 grados",
  });
  return checkFirstHits(cluster, [
    [`T-score -${SPACE}2.5`, "osteoporosis"],
    [`glasses -${SPACE}6 diopters`, "myopia"],
    [`conservar -${SPACE}20 grados`, "frozen"],
  ]);
});
