// F571, promise S4.
//
// The numerals I, V and X match no digits unless a label precedes them, so only the other types are listed. The control has
// the label "type" in the titles.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const LABEL = IS_CONTROL ? "type " : "";

await runCheck(async () => {
  const cluster = startSearchCluster({
    "glycogenosis-5": `Glycogenosis ${LABEL}V in young children`,
    "glycogenosis-2": `Glycogenosis ${LABEL}II`,
    "chiari-1": `Chiari ${LABEL}I malformation`,
    "chiari-2": `Chiari ${LABEL}II malformation`,
    "mps-1": `MPS ${LABEL}I (Hurler syndrome)`,
    "mps-2": `MPS ${LABEL}II`,
  });
  return checkFirstHits(cluster, [
    ["glycogenosis 5", "glycogenosis-5"],
    ["chiari 1 malformation", "chiari-1"],
    ["mps 1", "mps-1"],
  ]);
});
