// F971, promise S4.
//
// A title with three typed numbers in a row precedes every title that writes "and" or a unit between them, whatever else
// it says. "rabies 0,3,7" lists the schedule of five doses first. The control's title has no "and".

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const AND = IS_CONTROL ? "," : " and";

await runCheck(async () => {
  const cluster = startSearchCluster({
    vaccines: `Vaccines at 2, 4${AND} 6 months`,
    premature: "Vaccines for premature babies at 2, 4, 6, 12 months",
    rabies: `Rabies: days 0, 3${AND} 7`,
    immunosuppression: "Rabies with immunosuppression: days 0, 3, 7, 14 and 28",
    hepatitis: `Hepatitis B at 0, 1${AND} 2 months`,
    dialysis: "Hepatitis B on dialysis: double dose at 0, 1, 2 and 6 months",
  });
  return checkFirstHits(cluster, [
    ["vaccines 2, 4, 6 months", "vaccines"],
    ["rabies 0,3,7", "rabies"],
    ["hepatitis B 0 1 2 months", "hepatitis"],
  ]);
});
