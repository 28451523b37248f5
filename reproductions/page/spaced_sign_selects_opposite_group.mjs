// F564, promise S4.
//
// "B -ve", "Rh +ve" and "A - donor" list the opposite blood group first. The control has no space before a sign.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const SPACE = IS_CONTROL ? "" : " ";

await runCheck(async () => {
  const cluster = startSearchCluster({
    "b-negative": "Plasma B- donor advice",
    "b-positive": "Plasma B+ donor",
    "a-negative": "Platelets A- donor advice",
    "a-positive": "Platelets A+ donor",
    "rh-negative": `Pregnancy Rh${SPACE}-ve mother advice`,
    "rh-positive": `Pregnancy Rh${SPACE}+ve mother`,
  });
  return checkFirstHits(cluster, [
    [`plasma B${SPACE}-ve`, "b-negative"],
    [`platelets A${SPACE}- donor`, "a-negative"],
    ["pregnancy rh negative mother", "rh-negative"],
    ["pregnancy Rh- mother", "rh-negative"],
  ]);
});
