// F707, promise S4.
//
// "O Rh negative" lists the title "O+" before "O-", and "AB-" lists "AB RhD positive" before "AB RhD negative". The
// control types each group as its title has it.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const cluster = startSearchCluster({
    "donors-negative": "Blood group O- donors in hospital",
    "donors-positive": "Blood group O+ donors",
    "plasma-negative": "Plasma AB RhD negative for older people",
    "plasma-positive": "Plasma AB RhD positive",
  });
  return checkFirstHits(cluster, [
    [IS_CONTROL ? "blood group O negative" : "blood group O Rh negative", "donors-negative"],
    [IS_CONTROL ? "O-VE donors" : "O Rh-VE donors", "donors-negative"],
    [IS_CONTROL ? "plasma AB RhD negative" : "plasma AB-", "plasma-negative"],
  ]);
});
