// F341, promises S3 and S4 (F266 is incomplete).
//
// A number with a dot before three digits does not match the same groups with spaces, so another dose
// precedes the typed one. The client of 0.3.0 lists the typed dose first. The control types each number
// with the title's separator.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const cluster = startSearchCluster({
    "fragmin-2500": "Fragmin 2.500 IE Spritze",
    "fragmin-5000": "Fragmin 5.000 IE",
    "innohep-3500": "Innohep 3 500 UI seringue",
    "innohep-4500": "Innohep 4 500 UI",
    "extencilline-2400000": "Extencilline 2 400 000 UI",
    "extencilline-600000": "Extencilline 600 000 UI",
  });
  return checkFirstHits(cluster, [
    [`fragmin ${IS_CONTROL ? "2.500" : "2 500"} IE`, "fragmin-2500"],
    [`innohep ${IS_CONTROL ? "3 500" : "3.500"} UI`, "innohep-3500"],
    [`extencilline ${IS_CONTROL ? "2 400 000" : "2.400.000"} UI`, "extencilline-2400000"],
  ]);
});
