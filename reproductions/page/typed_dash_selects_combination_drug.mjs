// F741, promise S4.
//
// A dash before a dose prefers every title with a dash there, even to the exact title. "paracetamol - 500 mg" lists
// paracetamol with codeine first. The control types no dash.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const DASH = IS_CONTROL ? "" : "-";

await runCheck(async () => {
  const cluster = startSearchCluster({
    paracetamol: "Paracetamol 500 mg",
    codeine: "Paracetamol and codeine - 500 mg",
    child: "Ibuprofen dose from 6 years",
    infant: "Ibuprofen dose 3 months - 6 years",
    ibuprofen: "布洛芬200mg",
    pseudoephedrine: "布洛芬伪麻黄碱-200mg",
  });
  return checkFirstHits(cluster, [
    [`paracetamol ${DASH} 500 mg`, "paracetamol"],
    [`ibuprofen dose ${DASH} 6 years`, "child"],
    [`布洛芬${DASH}200mg`, "ibuprofen"],
  ]);
});
