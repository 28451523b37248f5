// F443, promises S4 and S6 (the fixes of F266 and F341 are incomplete; release 0.3.0 passes).
//
// After the colon of a ratio, a comma or a space separates no thousands. "1:10000" thus contradicts "1:10,000", and the
// tenfold strength is first. The control writes every ratio without a separator.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const [comma, space] = IS_CONTROL ? ["", ""] : [",", " "];
  const cluster = startSearchCluster({
    "adrenaline-1000": "Adrenaline 1:1000",
    "adrenaline-10000": `Adrenaline 1:10${comma}000`,
    "chlorhexidine-2000": "Chlorhexidine 1:2000",
    "chlorhexidine-20000": `Chlorhexidine 1:20${space}000`,
    "permanganate-5000": `Permanganate 1:5${comma}000`,
    "permanganate-50000": "Permanganate 1:50000",
  });
  return checkFirstHits(cluster, [
    ["adrenaline 1:10000", "adrenaline-10000"],
    ["chlorhexidine 1:20000", "chlorhexidine-20000"],
    [`permanganate 1:50${comma}000`, "permanganate-50000"],
  ]);
});
