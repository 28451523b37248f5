// F343, promises S3 and S6 (caused by the fix of F266).
//
// A title's three-digit dose after a name that ends in a number, as in "Vitamin B-6 100 mg", counts as a group of
// thousands, and so as a mismatch. Another strength is first, as an exact match. The client of 0.3.0 lists the typed dose
// first. The control has doses of two digits.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const [vitaminDose, omegaDose] = IS_CONTROL ? [90, 50] : [100, 500];
  const cluster = startSearchCluster({
    "b6-typed": `Vitamin B-6 ${vitaminDose} mg`,
    "b6-other": `Vitamin B-6 25 mg, ${vitaminDose} tablets`,
    "omega-typed": `Omega-3 ${omegaDose} mg capsules`,
    "omega-other": `Omega-3 1000 mg, ${omegaDose} capsules`,
  });
  return checkFirstHits(cluster, [
    [`vitamin b6 ${vitaminDose}`, "b6-typed"],
    [`omega ${omegaDose}`, "omega-typed"],
  ]);
});
