// F744, promises S4 and S6.
//
// The number after "0, " in a vaccine schedule is read as possible decimals, and no longer matches itself. Another
// schedule that has the number anywhere comes first, as exact. The control has a semicolon after the zero.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const SEPARATOR = IS_CONTROL ? ";" : ",";

await runCheck(async () => {
  const cluster = startSearchCluster({
    bite: `Rabies vaccine after a bite: days 0${SEPARATOR} 3, 7, 14`,
    travel: "Rabies vaccine before travel: 3 doses, days 0, 7, 21",
    standard: `Hepatitis B vaccine schedule 0${SEPARATOR} 1, 6 months`,
    teenagers: "Hepatitis B vaccine schedule: 1 dose at 0 and 6 months for teenagers",
  });
  return checkFirstHits(cluster, [
    ["rabies vaccine day 3", "bite"],
    ["hepatitis b vaccine schedule 0-1-6 months", "standard"],
    ["hepatitis b vaccine 0 1 6", "standard"],
  ]);
});
