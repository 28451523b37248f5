// F972, promise S4.
//
// After a typed dash, any title with an attached dash before that number precedes all others, unless the unit is a known
// dose unit or an English time unit. "insulin - 10 units" lists the decrease first. The control types no dash.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const DASH = IS_CONTROL ? "" : "- ";

await runCheck(async () => {
  const cluster = startSearchCluster({
    insulin: "Insulin: 10 units at bedtime",
    insulinDecrease: "Insulin correction -10 units after a hypo",
    paracetamol: "Paracetamol 2 tablets",
    codeine: "Paracetamol and codeine -2 tablets",
    child: "Ibuprofeno desde 6 años",
    infant: "Ibuprofeno 3 meses -6 años",
  });
  return checkFirstHits(cluster, [
    [`insulin ${DASH}10 units`, "insulin"],
    [`paracetamol ${DASH}2 tablets`, "paracetamol"],
    [`ibuprofeno ${DASH}6 años`, "child"],
  ]);
});
